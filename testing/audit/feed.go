package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A feedReader reads the feed of all slots, and keeps the changes to the keys of changes.go.
type feedReader struct {
	name    string
	queue   chan cursor
	open    sync.WaitGroup // the cursors that have yet to reach the end
	unbegun atomic.Int32
	endMs   atomic.Int64

	mu        sync.Mutex
	changes   []change
	gaps      map[int]time.Duration // when each slot's last one was read
	all       int
	lastError string
	isWhole   bool
}

type cursor struct {
	text, addr string
	complete   int
}

// A change is the part of one of the feed's that bears on one key.
type change struct {
	key          string
	slot         int
	cmds         [][]string
	ms, complete int // its time, and the complete time that its cursor had been given before
	read         time.Duration
}

func (s *scene) readFeed(m mode) *feedReader {
	r := &feedReader{name: map[mode]string{direct: "the direct reader of the feed", proxied: "the proxy's reader of the feed"}[m], queue: make(chan cursor, 2*slotCount), gaps: map[int]time.Duration{}}
	first := ask(s.proxies[0].clientAddr, patience, "FEED", "CURSOR")
	if first.isError() {
		s.abort("FEED CURSOR got %s", first.text)
	}
	r.add(cursor{text: first.text})
	for range 6 {
		c := s.newClient(m)
		c.timeout = 2 * time.Second
		go func() {
			for at := range r.queue {
				r.step(c, at)
			}
		}()
	}
	if !s.within(30*time.Second, func() bool { return r.unbegun.Load() == 0 }) {
		s.abort("%s could not begin: %s", r.name, r.lastError)
	}
	return r
}

func (r *feedReader) add(at cursor) {
	r.open.Add(1)
	r.unbegun.Add(int32(count(strings.HasSuffix(at.text, "$"))))
	r.queue <- at
}

func (r *feedReader) step(c *client, at cursor) {
	defer r.open.Done()
	defer r.unbegun.Add(-int32(count(strings.HasSuffix(at.text, "$"))))
	if at.addr == "" {
		at.addr = c.addrOf(c.rng.IntN(slotCount))
	}
	got := c.raw(at.addr, "FEEDREAD", at.text, "COUNT", []string{"20", "1000", "1000", "5000"}[c.rng.IntN(4)])
	if len(got.items) != 3 {
		if at.addr = ""; got.isError("MOVED") {
			at.addr = strings.Fields(got.text)[2]
		} else if !got.isError("NOANSWER", "TRYAGAIN", "UNAVAILABLE") {
			c.broke(feedPromise, "at %.3f, %s got %q for %s", now().Seconds(), r.name, got.text, at.text)
			return
		}
		r.mu.Lock()
		r.lastError = fmt.Sprintf("%s got %s at %.3f", at.text, got.text, now().Seconds())
		r.mu.Unlock()
		time.Sleep(5 * time.Millisecond)
		r.add(at)
		return
	}
	r.keep(got.items[2].items, at.complete)
	complete := max(at.complete, got.items[1].number())
	if end := r.endMs.Load(); end != 0 && int64(complete) >= end {
		return
	}
	if len(got.items[2].items) < 20 && len(r.queue) < 50 {
		time.Sleep(15 * time.Millisecond)
	}
	for _, next := range got.items[0].items {
		r.add(cursor{next.text, at.addr, complete})
	}
}

func (r *feedReader) keep(changes []reply, complete int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, each := range changes {
		slot, from := each.items[0].number(), len(r.changes)
		if r.all++; each.items[3].kind == '_' {
			r.gaps[slot] = now()
		}
		for _, item := range each.items[3].items {
			if cmd := item.words(nil); strings.Contains(cmd[1], "}told:") {
				at := slices.IndexFunc(r.changes[from:], func(c change) bool { return c.key == cmd[1] })
				if at < 0 {
					at, r.changes = len(r.changes)-from, append(r.changes, change{cmd[1], slot, nil, each.items[2].number(), complete, now()})
				}
				r.changes[from+at].cmds = append(r.changes[from+at].cmds, cmd)
			}
		}
	}
}

// endChanges waits for the subscribers, and until the readers have all that was written up to now.
func (s *scene) endChanges() {
	for _, r := range s.changes.readers {
		r.endMs.Store(int64(unixMilli(now())))
	}
	for _, r := range s.changes.readers {
		done := make(chan bool)
		go func() { r.open.Wait(); close(done) }()
		select {
		case <-done:
			r.isWhole = s.result.Broken[feedPromise] == nil
		case <-time.After(patience):
			s.broke(completePromise, "%s has not reached the end of the load after %v; it has %d cursors left, and its last error is: %s", r.name, patience, len(r.queue), r.lastError)
		}
	}
	s.changes.listeners.Wait()
}

func slotOfKey(key string) int { return slotOf(key[1:strings.Index(key, "}")]) }

// owes says whether the reader must have a deed if that was saved. Only a gap that it was told of afterwards excuses one.
func (r *feedReader) owes(d *deed) bool {
	return r.isWhole && d.event != "expired" && d.call > r.gaps[slotOfKey(d.key)]
}

// wrongInFeed applies a reader's changes to the model. Each must take its key to what the next deed has left.
// It returns the first thing that is wrong.
func (l ledger) wrongInFeed(r *feedReader, found func(*deed, time.Duration)) string {
	states, next, latest, times := map[string]state{}, map[string]int{}, map[int]*deed{}, map[*op]int{}
	isOwed := func(key string) bool { return len(l[key]) == 0 || l[key][0].call > r.gaps[slotOfKey(key)] }
	for _, c := range r.changes {
		if !isOwed(c.key) {
			continue
		}
		st, what := states[c.key], fmt.Sprintf("%s got %v at %.4f", r.name, c.cmds, c.read.Seconds())
		for _, cmd := range c.cmds {
			st.apply(cmd)
		}
		if next[c.key] == len(l[c.key]) {
			return fmt.Sprintf("%s, after all of the key's writes: %v", what, l[c.key])
		}
		d := l[c.key][next[c.key]]
		switch before := latest[c.slot]; {
		case st.get(c.key).hash != d.leaves || d.outcome == refused || c.read < d.notBefore || c.slot != slotOfKey(c.key):
			return fmt.Sprintf("%s, where the key's next write is %v", what, d)
		case before != nil && d.outcome == answered && d.event != "expired" && d.ret < before.call:
			return fmt.Sprintf("%s for %v, behind the later %v", what, d, before)
		case times[d.op] != 0 && times[d.op] != c.ms:
			return fmt.Sprintf("%s with the time %d, and another part of its request has %d: %v", what, c.ms, times[d.op], d)
		case before == nil || d.call > before.call:
			latest[c.slot] = d
		}
		states[c.key], next[c.key], times[d.op] = st, next[c.key]+1, c.ms
		found(d, c.read)
	}
	for key, deeds := range l {
		if i := next[key]; i < len(deeds) && isOwed(key) && deeds[i].outcome == answered && r.owes(deeds[i]) {
			return fmt.Sprintf("%s missed %v", r.name, deeds[i])
		}
	}
	return ""
}

func wrongInTimes(changes []change) string {
	if at := slices.IndexFunc(changes, func(c change) bool { return c.ms <= c.complete }); at >= 0 {
		c := changes[at]
		return fmt.Sprintf("%v came at %.4f with the time %d, after the complete time %d", c.cmds, c.read.Seconds(), c.ms, c.complete)
	}
	return ""
}

func (s *scene) judgeFeed(l ledger, r *feedReader) {
	changes, matched := r.changes, 0
	wrong := l.wrongInFeed(r, func(d *deed, _ time.Duration) { matched++ })
	s.say("%s got %d changes and gaps in %d slots; %d of %d to its own keys were matched with their writes", r.name, r.all, len(r.gaps), matched, len(changes))
	late := wrongInTimes(changes)
	if s.expect(late == "", completePromise, "%s: %s", r.name, late); !s.expect(wrong == "", feedPromise, "%s", wrong) || !r.isWhole {
		return
	}
	first, second := twoOfOneKey(changes, func(c change) (string, bool) {
		return c.key, l[c.key][0].call > r.gaps[c.slot] && c.cmds[0][0] != "DEL"
	})
	if second == 0 {
		s.lacks(feedPromise, r.name+" has only gaps")
		return
	}
	judge := func() string { return l.wrongInFeed(r, func(*deed, time.Duration) {}) }
	for name, forged := range forgedSequences(changes, first, second) {
		r.changes = forged
		s.mustCatch("a change "+name, judge())
	}
	r.changes = changes
	l[changes[first].key][0].asIfRefused(func() { s.mustCatch("a change of a refused write", judge()) })
	// Each key keeps its order, but the slot's last key comes first.
	last := ""
	for _, c := range changes {
		if c.slot == changes[first].slot && l[c.key][0].call > l[changes[first].key][0].ret && l[c.key][0].outcome == answered {
			last = c.key
		}
	}
	if last != "" {
		r.changes = slices.SortedStableFunc(slices.Values(changes), func(a, b change) int { return count(b.key == last) - count(a.key == last) })
		s.mustCatch("a slot's changes out of order", judge())
		r.changes = changes
	}
	forged := changes[len(changes)-1]
	forged.ms = forged.complete
	s.mustCatch("a change behind its complete time", wrongInTimes([]change{forged}))
}
