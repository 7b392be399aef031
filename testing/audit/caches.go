package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// Caches in clients, and keyspace notifications. Their keys are counters, so a copy's value says which writes it lacks.

const cachedPrefix = "other-cached"

// A cachedCopy was kept from its read until at least the end of its stretch.
type cachedCopy struct {
	stretch
	key, holder string
	value       int
}

type caches struct {
	*scene
	keys  []string
	slots []int

	lock         sync.Mutex
	acknowledged map[string]map[int]time.Duration // when each value of each key was
	copies       []*cachedCopy
}

func (s *scene) startCaches() *caches {
	t := &caches{scene: s, acknowledged: map[string]map[int]time.Duration{}}
	for i := range 64 {
		t.slots = append(t.slots, s.busySlot())
		t.keys = append(t.keys, fmt.Sprint(cachedPrefix, tags[t.slots[i]], i))
		t.acknowledged[t.keys[i]] = map[int]time.Duration{}
	}
	for i := range 6 { // each key rests for about two seconds, so that its next write does not make up for a lost invalidation
		s.worker([]mode{direct, proxied}[i%2], 250*time.Millisecond, t.write)
	}
	for i := range 12 {
		s.worker([]mode{direct, proxied}[i%2], 50*time.Millisecond, func(c *client) { t.cache(c, i >= 8) })
	}
	return t
}

func (t *caches) write(c *client) {
	i := c.rng.IntN(len(t.keys))
	keys := []string{t.keys[i], t.keys[(i+1)%len(t.keys)]}
	cmd := []string{"INCR", keys[0]}
	if c.mode == proxied && c.rng.IntN(2) == 0 {
		cmd = []string{"EVAL", "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}", "2", keys[0], keys[1]}
	}
	if r := c.raw(c.addrOf(t.slots[i]), cmd...); !r.isError() {
		t.lock.Lock()
		defer t.lock.Unlock()
		for j, value := range r.words(nil) {
			t.acknowledged[keys[j]][atoi(value)] = now()
		}
	}
}

// cache keeps copies for as long as one connection lasts. As the manual asks, it pings, and gives up on a process that is silent.
func (t *caches) cache(c *client, broadcast bool) {
	const silence = 300 * time.Millisecond
	addr := c.addrOf(t.slots[c.rng.IntN(len(t.slots))])
	cn, err := dial(addr, time.Second)
	if err != nil {
		return
	}
	defer cn.Close()
	held := map[string]*cachedCopy{}
	call := func(timeout time.Duration, args ...string) (r reply) {
		for r, err = cn.call(timeout, args...); err == nil && r.kind == '>'; r, err = cn.read() {
			if r.items[1].kind == '_' {
				clear(held)
			}
			for _, key := range r.items[1].items {
				delete(held, key.text)
			}
		}
		return r
	}
	on := []string{"CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", cachedPrefix}[:3+3*count(broadcast)]
	if call(time.Second, "HELLO", "3"); err != nil || call(time.Second, on...).text != "OK" {
		return
	}
	for owned := 1; owned > 0 && !t.stopped.Load(); time.Sleep(30 * time.Millisecond) {
		owned = 0
		for i, key := range t.keys {
			isHere := c.addrOf(t.slots[i]) == addr
			if owned += count(isHere || held[key] != nil); !isHere || held[key] != nil || c.rng.IntN(10) > 0 {
				continue
			}
			if r := call(3*time.Second, "GET", key); err != nil {
				return
			} else if !r.isError() {
				held[key] = &cachedCopy{stretch{now(), now()}, key, fmt.Sprint(addr, " after ", on), r.number()}
				t.lock.Lock()
				t.copies = append(t.copies, held[key])
				t.lock.Unlock()
			}
		}
		// What was sent before a ping arrives before its answer. The second one lets a process that has just woken catch up.
		asked := now()
		for range 2 {
			if call(silence, "PING"); err != nil {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
		for _, kept := range held {
			kept.to = asked
		}
	}
}

// staleFor says for how long after a newer value was acknowledged a copy was still kept.
func (t *caches) staleFor(kept cachedCopy) (longest time.Duration) {
	for value, at := range t.acknowledged[kept.key] {
		if value > kept.value {
			longest = max(longest, kept.to-max(at, kept.from))
		}
	}
	return longest
}

func (t *caches) judge() {
	var longest, forged time.Duration
	for _, kept := range t.copies {
		stale := t.staleFor(*kept)
		t.expect(stale <= time.Second, "P141", "a client of %s kept %s as %d from %.3f to %.3f, which is %v after a newer value was acknowledged",
			kept.holder, kept.key, kept.value, kept.from.Seconds(), kept.to.Seconds(), stale)
		forever := *kept
		forever.to = now()
		longest, forged = max(longest, stale), max(forged, t.staleFor(forever))
	}
	t.say("of %d cached copies, the stalest was kept for %v", len(t.copies), longest)
	t.mustCatch("a lost invalidation", forged > time.Second)
}

// startEvents writes each of many keys once. An event must come at most once, and its key must then be there for good.
func (s *scene) startEvents() (judge func()) {
	const channel = "__keyspace@0__:"
	s.order("CONFIG", "SET", "notify-keyspace-events", "K$")
	for _, m := range []mode{direct, proxied} {
		s.worker(m, 20*time.Millisecond, func(c *client) {
			key, slot := c.otherKey("")
			partner, _ := c.otherKey("")
			c.raw(c.addrOf(slot), []string{"MSET", "noted" + key, "x", "noted" + partner, "x"}[:3+2*count(m == proxied)*c.rng.IntN(2)]...)
		})
	}
	var heard []string
	s.worker(proxied, 0, func(c *client) {
		cn, err := dial(s.traders.steady.clientAddr, time.Second)
		if err != nil {
			return
		}
		defer cn.Close()
		for r, err := cn.call(5*time.Second, "PSUBSCRIBE", channel+"noted*"); err == nil; r, err = cn.read() {
			if len(r.items) == 4 {
				key := strings.TrimPrefix(r.items[2].text, channel)
				heard = append(heard, key)
				s.riders.expectAtEnd(lastValue{key, "x", "P142", fmt.Sprintf("its event came at %.3f", now().Seconds())})
			}
			cn.SetDeadline(time.Now().Add(3 * time.Second))
		}
	})
	return func() {
		if s.say("%d events were heard", len(heard)); len(heard) == 0 {
			s.broke("P142", "no event was heard")
			return
		}
		s.expect(repeated(heard) == "", "P142", "%s was written once, and had two events", repeated(heard))
		s.mustCatch("an event that came twice", repeated(append(heard, heard[0])) != "")
	}
}

func repeated(words []string) string {
	seen := map[string]bool{}
	for _, word := range words {
		if seen[word] {
			return word
		}
		seen[word] = true
	}
	return ""
}
