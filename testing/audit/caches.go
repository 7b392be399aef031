package main

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"
)

// Clients that keep what they have read of some counters until they are told to drop it, while others increment those.

const cachesPromise = "P240"

type caches struct {
	mu         sync.Mutex
	increments map[string][]increment // in the order of their replies
	lives      []*cacheLife
}

type increment struct {
	value    int
	answered time.Duration
}

// A cacheLife is one connection.
type cacheLife struct {
	at     *proc
	pings  []time.Duration // when those were sent that have been answered
	copies []*cached
}

// A cached value was kept from the answer to one PING until that to another. The second is 0 if it was never dropped.
type cached struct {
	key                string
	value, from, until int
}

func (s *scene) startCaches() {
	var keys []string
	for i := range 120 {
		keys = append(keys, fmt.Sprint(tags[s.busySlot()], "other-cached", 100+i))
	}
	s.caches.increments = map[string][]increment{}
	for _, m := range []mode{direct, proxied} {
		s.worker(m, 20*time.Millisecond, func(c *client) {
			key := keys[c.rng.IntN(len(keys))]
			cmd := []string{"INCR", key}
			if m == proxied && c.rng.IntN(2) == 0 {
				cmd = []string{"EVAL", "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])", "2", key, keys[c.rng.IntN(len(keys))]}
			}
			if r := c.raw(c.addrOf(slotOfKey(key)), cmd...); r.kind == ':' {
				s.caches.mu.Lock()
				defer s.caches.mu.Unlock()
				s.caches.increments[key] = append(s.caches.increments[key], increment{r.number(), now()})
			}
		})
	}
	for i, p := range slices.Concat(s.proxies, s.nodes[:4]) {
		s.worker(direct, 50*time.Millisecond, func(*client) {
			if cn, err := dial(p.clientAddr, time.Second); err == nil {
				defer cn.Close()
				s.keepCopiesAt(p, cn, keys, i == 0)
			}
		})
	}
}

func (s *scene) keepCopiesAt(p *proc, cn *conn, keys []string, broadcasts bool) {
	on := []string{"CLIENT", "TRACKING", "ON"}
	if broadcasts {
		on = append(on, "BCAST")
		for _, key := range keys {
			on = append(on, "PREFIX", key)
		}
	}
	cn.call(patience, "HELLO", "3")
	if r, _ := cn.call(patience, on...); r.text != "OK" {
		return
	}
	life, held := &cacheLife{at: p}, map[string]*cached{}
	defer func() { s.caches.mu.Lock(); s.caches.lives = append(s.caches.lives, life); s.caches.mu.Unlock() }()
	for ; !s.stopped.Load(); time.Sleep(100 * time.Millisecond) {
		asked := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return held[key] != nil || p.is('n') && s.ownerOf(slotOfKey(key)) != p })
		for _, key := range asked {
			cn.send("GET", key)
		}
		sent := now()
		r, err := cn.call(patience, "PING")
		for ; err == nil && r.text != "PONG"; r, err = cn.read() {
			if r.kind == '>' {
				for key, kept := range held {
					if r.items[1].kind == '_' || slices.Contains(r.items[1].words(nil), key) {
						kept.until = max(1, len(life.pings))
						delete(held, key)
					}
				}
				continue
			} else if len(asked) == 0 {
				return
			} else if !r.isError() {
				held[asked[0]] = &cached{key: asked[0], value: r.number(), from: len(life.pings)}
				life.copies = append(life.copies, held[asked[0]])
			}
			asked = asked[1:]
		}
		if err != nil {
			return
		}
		life.pings = append(life.pings, sent)
	}
}

// staleness is the number of PINGs that were sent after a copy was outdated, and answered before it was dropped.
func (c *caches) staleness(life *cacheLife, kept cached) int {
	at := slices.IndexFunc(c.increments[kept.key], func(i increment) bool { return i.value > kept.value })
	if at < 0 {
		return 0
	}
	pings := life.pings[:min(len(life.pings), kept.until+len(life.pings)*count(kept.until == 0))]
	return len(pings) - max(kept.from, sort.Search(len(pings), func(i int) bool { return pings[i] > c.increments[kept.key][at].answered }))
}

func (c *caches) wrongIn(life *cacheLife, kept cached) string {
	if n := c.staleness(life, kept); n >= pingsUntilClosed {
		return fmt.Sprintf("a cache at %v read %s as %d at about %.3f, and was not told of a higher value for %d PINGs", life.at, kept.key, kept.value, life.pings[kept.from].Seconds(), n)
	}
	return ""
}

func (s *scene) judgeCaches() {
	if !s.tells {
		return
	}
	copies, worst, forgery := 0, 0, ""
	for _, life := range s.caches.lives {
		for _, kept := range life.copies {
			wrong := s.caches.wrongIn(life, *kept)
			s.expect(wrong == "", cachesPromise, "%s", wrong)
			copies, worst = copies+1, max(worst, s.caches.staleness(life, *kept))
			if forged := *kept; forgery == "" && kept.until != 0 {
				forged.until = 0
				forgery = s.caches.wrongIn(life, forged)
			}
		}
	}
	s.say("%d caches kept %d copies, none outdated for over %d PINGs", len(s.caches.lives), copies, worst)
	if forgery == "" {
		s.lacks(cachesPromise, "the loss of no cache's invalidation would have been noticed")
	} else {
		s.mustCatch("a lost invalidation", forgery)
	}
}
