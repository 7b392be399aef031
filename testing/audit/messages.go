package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// Publishers, subscribers, and what each was told.

type messages struct {
	subscribers sync.WaitGroup

	mu        sync.Mutex
	confirmed []publication
	closes    []string            // of the proxy's subscribers
	gaps      map[[2]*proc]string // between a publisher's node and a subscriber's
}

type publication struct {
	stretch
	text      string
	isSharded bool
}

// A subscriber that has missed a message must be closed before it has had this many answers to PING, which it sends 0.1 s apart.
// Counting those, and not seconds, leaves out the time for which its server stood still.
const pingsUntilClosed = 50

var channels = strings.Fields("a b c d e f g h i j k l m n o p")

const news = "{other0}news"

// startMessages puts a publisher and a subscriber on each node and proxy, and another pair of proxies' on sharded channels.
// A message is "connection number time". Two more clients announce each new value of a counter, from a script that increments it.
func (s *scene) startMessages() {
	for _, m := range []mode{direct, proxied} {
		s.worker(m, 20*time.Millisecond, func(c *client) {
			from := now()
			if r := c.raw(c.addrOf(slotOf("other0")), "EVAL", "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'news', n) return n", "1", news); r.kind == ':' {
				s.confirm(publication{stretch{from, now()}, r.text, false}, s.proxies...)
			}
		})
	}
	for _, p := range slices.Concat(s.nodes[:min(len(s.nodes), 9)], s.proxies[:1]) {
		s.publish(p, 10*time.Millisecond, false)
		s.keepSubscribed(p, false)
	}
	s.publish(s.proxies[1], 10*time.Millisecond, true)
	s.keepSubscribed(s.proxies[0], true)
	if s.tells {
		s.worker(proxied, 30*time.Millisecond, (*client).publishAcrossSlots)
	}
}

func (c *client) publishAcrossSlots() {
	const body = "redis.call('SET', KEYS[1], 1, 'PX', 500) redis.call('SET', KEYS[2], 1, 'PX', 500) redis.call('SPUBLISH', ARGV[1], ARGV[2]) return 1"
	first, _ := c.otherKey("sharded")
	second, _ := c.otherKey("sharded")
	from, text := now(), fmt.Sprint("p/", c.unique(), " 0 ", unixMilli(now()))
	r := c.raw(c.fixed, "EVAL", body, "2", first, second, channels[c.rng.IntN(len(channels))], text)
	if c.expect(!r.isError("ERR", "CROSSSLOT"), "P161", "a script across slots could not SPUBLISH: %s", r.text); r.kind == ':' {
		c.confirm(publication{stretch{from, now()}, text, true}, c.proxies...)
	}
}

// confirm notes a message that every subscriber must get, unless the last release has had a part in it.
func (s *scene) confirm(m publication, doors ...*proc) {
	if int64(m.from) < s.lowLevelUntil.Load() || slices.ContainsFunc(doors, func(p *proc) bool { return p.bin != s.bin }) {
		return
	}
	s.messages.mu.Lock()
	defer s.messages.mu.Unlock()
	s.messages.confirmed = append(s.messages.confirmed, m)
}

func (s *scene) publish(p *proc, rest time.Duration, isSharded bool) {
	id, n := "", 0
	s.worker(direct, rest, func(c *client) {
		cn, err := c.connect(p.clientAddr)
		if id == "" {
			id = fmt.Sprint(p.name, "/", c.unique())
		}
		from, texts := now(), [3]string{}
		for i := 0; i < 3 && err == nil; i++ { // through the proxy, only each channel keeps its order
			texts[i] = fmt.Sprint(id, " ", n+i, " ", unixMilli(now()))
			cn.send([]string{"PUBLISH", "SPUBLISH"}[count(isSharded)], channels[(n+i)%len(channels)*count(p.is('n') || isSharded)], texts[i])
		}
		var r reply
		if n += 3; err == nil {
			cn.SetDeadline(time.Now().Add(c.timeout))
			cn.out.Flush()
		}
		for i := 0; i < 3 && err == nil && !r.isError(); i++ {
			if r, err = cn.read(); err == nil && r.kind == ':' {
				s.confirm(publication{stretch{from, now()}, texts[i], isSharded}, p)
			}
		}
		if err != nil || r.isError() {
			id = ""
			c.close()
		}
	})
}

// A subscription lasts as long as its connection.
type subscription struct {
	*client
	at        *proc
	isSharded bool
	confirmed time.Duration
	pings     []time.Duration // when those were sent that have been answered
	last      map[string]int
	seen      map[string]bool
}

func (s *scene) keepSubscribed(p *proc, isSharded bool) {
	c := s.newClient(direct)
	s.messages.subscribers.Add(1)
	go func() {
		defer s.messages.subscribers.Done()
		defer c.close()
		for ; !s.stopped.Load(); time.Sleep(50 * time.Millisecond) {
			if cn, err := dial(p.clientAddr, time.Second); err == nil {
				sub := subscription{client: c, at: p, isSharded: isSharded, confirmed: math.MaxInt64, last: map[string]int{}, seen: map[string]bool{}}
				isOld := p.bin != s.bin
				err = sub.listen(cn)
				if cn.Close(); !isOld {
					sub.judge(err)
				}
			}
		}
	}()
}

// listen reads until the connection ends, or until the load has been off for long enough to judge its last message.
func (sub *subscription) listen(cn *conn) error {
	awaited := len(channels)
	if sub.isSharded {
		for _, channel := range channels {
			cn.send("SSUBSCRIBE", channel)
		}
	} else {
		cn.send(append([]string{"SUBSCRIBE", "news"}, channels...)...)
		awaited++
	}
	cn.SetDeadline(time.Now().Add(patience))
	cn.out.Flush()
	for pingsLeft := pingsUntilClosed + 5; pingsLeft > 0 && !sub.abandoned.Load(); {
		cn.SetDeadline(time.Now().Add(patience))
		r, err := cn.read()
		if err != nil {
			return err
		} else if len(r.items) < 2 {
			return fmt.Errorf("it got %q", r.text)
		}
		switch kind := r.items[0].text; kind {
		case "message", "smessage":
			sub.hear(r.items[1].text, r.items[2].text)
			continue
		case "subscribe", "ssubscribe":
			if awaited--; awaited > 0 {
				continue
			}
			sub.confirmed = now()
		case "pong":
			sub.pings = append(sub.pings, time.Duration(atoi(r.items[1].text)))
			pingsLeft -= count(sub.stopped.Load())
		default:
			return fmt.Errorf("it got %q", kind)
		}
		time.AfterFunc(100*time.Millisecond, func() { cn.send("PING", fmt.Sprint(int64(now()))); cn.out.Flush() })
	}
	return nil
}

func (sub *subscription) hear(channel, message string) {
	s, p, isRepeated := sub.scene, sub.at, sub.seen[message]
	sub.seen[message] = true
	id, number, _ := strings.Cut(message, " ")
	number, published, _ := strings.Cut(number, " ")
	if s.lossExpected.Load() || number != "" && (sub.confirmed == math.MaxInt64 || atoi(published) <= unixMilli(sub.confirmed)) {
		return
	}
	if p.is('p') && number != "" {
		id += " " + channel
	}
	before, known := sub.last[id]
	direct := p.is('n') && id[0] == 'n'
	s.expect(!isRepeated, []string{"P31", "P31 P41"}[count(id[0] == 'p')], "at %.3f, a subscriber at %v got %q on channel %s twice", now().Seconds(), p, message, channel)
	if number == "" {
		if s.stopped.Load() {
			return
		}
		if got := sub.raw(sub.addrOf(slotOf("other0")), "GET", news); !got.isError() {
			s.expect(got.number() >= atoi(message), "P32", "at %.3f, a subscriber at %v heard that the counter is %s, and then read %q", now().Seconds(), p, message, got.text)
		}
		return
	}
	if sub.last[id] = max(before, atoi(number)); known && (direct || s.calm) {
		s.expect(atoi(number) > before, []string{"P41", "P31"}[count(direct)], "at %.3f, a subscriber at %v got %q after number %d", now().Seconds(), p, message, before)
	}
	if known && s.apart && p.is('p') {
		s.expect(atoi(number) > before, "P97", "at %.3f, a subscriber at %v got %q on channel %s after number %d", now().Seconds(), p, message, channel, before)
	}
	if publisher, _, _ := strings.Cut(id, "/"); known && direct && atoi(number) > before+1 {
		s.messages.mu.Lock()
		defer s.messages.mu.Unlock()
		s.messages.gaps[[2]*proc{s.nodes[atoi(publisher[1:])], p}] = fmt.Sprintf("at %.3f, a subscriber at %v got %q right after number %d", now().Seconds(), p, message, before)
	}
}

// judge expects every message that was sent after the subscription's confirmation, and confirmed well before its end.
func (sub *subscription) judge(end error) {
	m := &sub.messages
	m.mu.Lock()
	defer m.mu.Unlock()
	if end != nil && sub.confirmed != math.MaxInt64 {
		text := fmt.Sprintf("at %.3f, a subscriber at %v (sharded: %v) was closed: %v", now().Seconds(), sub.at, sub.isSharded, end)
		if sub.say("%s", text); sub.at.is('p') {
			m.closes = append(m.closes, text)
		}
	}
	if len(sub.pings) < pingsUntilClosed {
		return
	}
	owed := slices.DeleteFunc(slices.Clone(m.confirmed), func(p publication) bool {
		return p.isSharded != sub.isSharded || p.from <= sub.confirmed || p.to >= sub.pings[len(sub.pings)-pingsUntilClosed]
	})
	promises, all := []string{"P33", "P33 P41"}[count(sub.at.is('p'))], len(owed)
	if missed := slices.DeleteFunc(owed, func(p publication) bool { return sub.seen[p.text] }); len(missed) > 0 {
		sub.broke(promises, "a subscriber at %v (sharded: %v) from %.3f to %.3f missed %d of %d confirmed messages, the first being %q of %.3f to %.3f",
			sub.at, sub.isSharded, sub.confirmed.Seconds(), sub.pings[len(sub.pings)-1].Seconds(), len(missed), all, missed[0].text, missed[0].from.Seconds(), missed[0].to.Seconds())
	} else if all > 0 {
		sub.say("a subscriber at %v got all %d messages that it was owed", sub.at, all)
		sub.kept(promises)
	}
}

// judgeGaps also holds below feature level 9, and if the subscriber is closed afterwards. It forgives a lost message only if its
// publisher's or subscriber's node was ever hit by a fault or declared dead.
func (s *scene) judgeGaps() {
	excused := func(p *proc) bool { return p.ever.Load() || s.deaths(p) > 0 }
	for pair, text := range s.messages.gaps {
		s.expect(excused(pair[0]) || excused(pair[1]), "P33", "%s", text)
	}
}

// spareSubscribers has one node at a time crash, restart or give up its slots. None of that may close a proxy's subscriber.
func (s *scene) spareSubscribers() {
	for _, p := range s.proxies {
		cn, err := dial(p.clientAddr, time.Second)
		s.must(err)
		defer cn.Close()
		_, err = cn.call(patience, "SUBSCRIBE", "counted")
		s.must(err)
	}
	closes := func() []string {
		s.messages.mu.Lock()
		defer s.messages.mu.Unlock()
		return slices.Clone(s.messages.closes)
	}
	for round, m := range s.some(s.size, s.nodes) {
		otherDeaths := func() (n int) {
			for _, p := range without(s.nodes, m) {
				n += s.deaths(p)
			}
			return n
		}
		closed, deaths := len(closes()), otherDeaths()
		[]func(...*proc){s.crash, s.terminate, s.unplug, func(ps ...*proc) { s.drain(ps[0]) }}[round%4](m)
		s.sleep(100, 2500)
		s.undrain(m)
		s.revive(m)
		s.sleep(3000, 3000)
		fresh, heard := closes()[closed:], ask(s.proxies[round%2].clientAddr, patience, "PUBLISH", "counted", "x")
		if otherDeaths() > deaths && (len(fresh) > 0 || heard.text != "2") {
			s.unsure("P41", "another node was declared dead beside %v, and then: %v; PUBLISH answers %q", m, fresh, heard.text)
			return
		}
		s.expect(len(fresh) == 0, "P41", "after a fault of only %v: %v", m, fresh)
		s.expect(heard.text == "2", "P160", "after a fault of %v, PUBLISH answers %q for one subscriber at each of two proxies", m, heard.text)
	}
}
