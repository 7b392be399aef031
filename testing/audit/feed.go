package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The feed of changes. What its readers get is compared with what the load's clients were told.

// No value comes twice in these keys, since they are never copied and the counters only grow.
var judgedInFeed = regexp.MustCompile(`\}(wide|register|counter|probe):\d+:a$`)

// A change is one from the feed. Only its commands on the keys that are judged are kept.
type change struct {
	ms       int
	commands [][]string
	isGap    bool // the reader was told that it is behind
	arrived  time.Duration
}

// A feedReader reads all slots, at one proxy or at the nodes.
type feedReader struct {
	*scene
	proxy          string
	naps           bool // for long enough to fall behind
	begun, reading sync.WaitGroup
	from           time.Duration // by then, every cursor had begun
	until          atomic.Int64  // the complete time at which it ends

	lock    sync.Mutex
	changes map[int][]change
}

func (s *scene) readFeed(proxy string, naps bool) *feedReader {
	f := &feedReader{scene: s, proxy: proxy, naps: naps, changes: map[int][]change{}}
	f.follow(ask(s.proxies[0].clientAddr, patience, "FEED", "CURSOR").text, proxy, true, 0)
	f.begun.Wait()
	f.from = now()
	return f
}

// follow reads a cursor until it splits. After any failure it reads the same cursor again.
func (f *feedReader) follow(cursor, addr string, isNew bool, complete int) {
	f.begun.Add(count(isNew))
	f.reading.Add(1)
	go func() {
		c, answeredAt := f.newClient(direct), now()
		defer func() { c.close(); f.begun.Add(-count(isNew)); f.reading.Done() }()
		for ; ; time.Sleep(time.Duration(c.rng.IntN(200)) * time.Millisecond) {
			if addr == "" {
				addr = f.nodes[c.rng.IntN(len(f.nodes))].clientAddr
			}
			for f.naps && !isNew && now()%time.Minute > 25*time.Second && !f.stopped.Load() {
				time.Sleep(100 * time.Millisecond)
				answeredAt = now()
			}
			until := int(f.until.Load())
			r := c.raw(addr, "FEEDREAD", cursor, "COUNT", fmt.Sprint(1+c.rng.IntN(4000)), "BLOCK", "500")
			if len(r.items) != 3 {
				if !r.isError("MOVED", "TRYAGAIN", "NOANSWER", "UNAVAILABLE") || now()-answeredAt > 2*patience {
					f.broke("P138", "a reader of the feed, last answered at %.3f, got %q from %s", answeredAt.Seconds(), r.text, addr)
					return
				}
				if addr = f.proxy; addr == "" && r.isError("MOVED") {
					addr = r.text[strings.LastIndexByte(r.text, ' ')+1:]
				}
				continue
			}
			answeredAt = now()
			if !isNew && c.rng.IntN(20) == 0 { // as if the reply were lost
				continue
			}
			f.keep(r.items[2].items, complete)
			complete = max(complete, r.items[1].number())
			if next := r.items[0].items; len(next) != 1 {
				for _, part := range next {
					f.follow(part.text, addr, isNew, complete)
				}
				return
			}
			f.begun.Add(-count(isNew))
			if cursor, isNew = r.items[0].items[0].text, false; until > 0 && complete >= until {
				return
			} else if until > 0 && unixMilli(now()-patience) > until {
				f.broke("P140", "long after the load has ended, %s says that the feed is complete only up to %d", addr, complete)
				return
			}
		}
	}()
}

func (f *feedReader) keep(items []reply, complete int) {
	f.lock.Lock()
	defer f.lock.Unlock()
	for _, item := range items {
		slot, ch := item.items[0].number(), change{ms: item.items[2].number(), isGap: item.items[3].kind == '_', arrived: now()}
		for _, command := range item.items[3].items {
			if words := command.words(nil); judgedInFeed.MatchString(words[1]) {
				ch.commands = append(ch.commands, words)
			}
		}
		// A hidden pause makes the nodes' times differ by more than the second that the manual assumes.
		if !ch.isGap && ch.ms <= complete && !f.hidesPauses {
			f.broke("P140", "at %.3f, slot %d had a change of time %d, after the feed was complete up to %d", now().Seconds(), slot, ch.ms, complete)
		}
		if ch.isGap || ch.commands != nil {
			f.changes[slot] = append(f.changes[slot], ch)
		}
	}
}

// fedValue returns what a single command has left in its key, if that is known and no other write leaves the same.
func (o *op) fedValue() string {
	switch cmd := o.cmds[0]; {
	case len(o.cmds) > 1 || !judgedInFeed.MatchString(cmd[1]):
	case cmd[0] == "INCRBY" && o.outcome == answered:
		return o.replies[0]
	case cmd[0] == "SET" && (o.outcome != answered || o.replies[0] == "OK" || cmd[len(cmd)-1] == "GET"):
		return cmd[2]
	}
	return ""
}

type keyAndValue [2]string

// A fedSlot is what clients know of a slot: its writes, and what its keys held at the end.
type fedSlot struct {
	writes map[keyAndValue]*op
	last   map[string]string
}

// problem says what is wrong with a slot's changes, and counts the acknowledged writes that they have and that fell into gaps.
func (known fedSlot) problem(changes []change, from time.Duration) (text string, found, skipped int) {
	var latestCall time.Duration
	var gaps []stretch // a write can be in a gap only if it overlaps one of these
	seen, last := map[keyAndValue]bool{}, map[string]string{}
	for _, ch := range changes {
		if ch.isGap {
			gaps = append(gaps, stretch{latestCall, ch.arrived})
			clear(last)
		}
		for _, cmd := range ch.commands {
			if last[cmd[1]] = ""; cmd[0] != "SET" {
				continue
			}
			write := keyAndValue{cmd[1], cmd[2]}
			switch o := known.writes[write]; {
			case seen[write]:
				return fmt.Sprintf("%v came twice", cmd), 0, 0
			case o == nil:
			case o.outcome == refused:
				return fmt.Sprintf("it has the refused %v", o), 0, 0
			case o.outcome == answered && o.ret < latestCall:
				return fmt.Sprintf("%v came after a write that was sent at %.4f", o, latestCall.Seconds()), 0, 0
			default:
				latestCall = max(latestCall, o.call)
			}
			seen[write], last[cmd[1]] = true, cmd[2]
		}
	}
	for write, o := range known.writes {
		switch {
		case o.outcome != answered || o.call < from:
		case seen[write]:
			found++
		case slices.ContainsFunc(gaps, func(gap stretch) bool { return gap.from <= o.ret && o.call <= gap.to }):
			skipped++
		default:
			return fmt.Sprintf("it lacks %v, and did not say so", o), 0, 0
		}
	}
	for key, value := range last {
		if held, isRead := known.last[key]; isRead && held != value {
			return fmt.Sprintf("it leaves %s as %q, but that is %q", key, value, held), 0, 0
		}
	}
	return "", found, skipped
}

func (s *scene) fedSlots() map[int]fedSlot {
	slots, c := map[int]fedSlot{}, s.newClient(proxied)
	defer c.close()
	groups := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool { return !judgedInFeed.MatchString(g.key("a")) })
	for _, g := range groups {
		if slots[g.slot].writes == nil {
			slots[g.slot] = fedSlot{map[keyAndValue]*op{}, map[string]string{}}
		}
		for _, o := range g.ops {
			if value := o.fedValue(); value != "" {
				slots[g.slot].writes[keyAndValue{g.key("a"), value}] = o
			}
		}
	}
	for batch := range slices.Chunk(groups, 100) {
		cmd := []string{"MGET"}
		for _, g := range batch {
			cmd = append(cmd, g.key("a"))
		}
		r := c.raw(c.fixed, cmd...)
		s.expect(len(r.items) == len(batch), s.scenario.promises, "keys cannot be read at the end: %s", r.text)
		for i, value := range r.items {
			slots[batch[i].slot].last[cmd[i+1]] = value.text
		}
	}
	return slots
}

// judgeFeeds needs the load to have ended.
func (s *scene) judgeFeeds(readers ...*feedReader) {
	slots := s.fedSlots()
	for _, f := range readers {
		f.until.Store(int64(unixMilli(now())))
	}
	for _, f := range readers {
		f.reading.Wait()
		found, skipped, times := 0, 0, map[string]int{}
		for slot, known := range slots {
			text, n, m := known.problem(f.changes[slot], f.from)
			found, skipped = found+n, skipped+m
			s.expect(text == "", "P138 P139", "the feed of slot %d, read at %q: %s", slot, f.proxy, text)
			for _, ch := range f.changes[slot] {
				if o := known.writeOf(ch); o != nil && strings.Contains(o.client, "part of MSET") {
					request := fmt.Sprint(o.client, o.call)
					s.expect(times[request] == 0 || times[request] == ch.ms, "P140", "%v has the time %d in the feed, and another part has %d", o, ch.ms, times[request])
					times[request] = ch.ms
				}
			}
		}
		if s.say("the feed at %q had %d acknowledged writes, and %d fell into gaps", f.proxy, found, skipped); f.naps && skipped == 0 {
			s.abort("the reader that naps has not fallen behind")
		} else if !f.naps && found <= skipped {
			s.unsure("P138", "a reader was behind for %d of %d writes", skipped, found+skipped)
		}
		f.forge(slots)
	}
}

func (known fedSlot) writeOf(ch change) *op {
	if len(ch.commands) == 0 || ch.commands[0][0] != "SET" {
		return nil
	}
	return known.writes[keyAndValue(ch.commands[0][1:3])]
}

// forge spoils copies of a slot's changes, at two acknowledged writes in a row.
func (f *feedReader) forge(slots map[int]fedSlot) {
	for _, slot := range slices.Sorted(maps.Keys(slots)) {
		known, changes := slots[slot], f.changes[slot]
		for i := 0; i+1 < len(changes) && !changes[i].isGap; i++ {
			first, second := known.writeOf(changes[i]), known.writeOf(changes[i+1])
			if first == nil || second == nil || first.outcome != answered || first.call < f.from || first.ret >= second.call {
				continue
			}
			a, b := changes[i], changes[i+1]
			for name, middle := range map[string][]change{"a change that is missing": {b}, "a change that came twice": {a, a, b},
				"changes out of order": {b, a}, "a gap in the wrong place": {b, {isGap: true, arrived: now()}}} {
				text, _, _ := known.problem(slices.Concat(changes[:i], middle, changes[i+2:]), f.from)
				f.mustCatch(name, text != "")
			}
			return
		}
	}
	f.abort("no slot's changes could be forged")
}
