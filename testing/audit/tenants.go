package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// Users that come and go, and prefixes that may be evicted.

const never = time.Duration(math.MaxInt64)

// A tenant is a user that has been acknowledged. Its revocation stretches from the first attempt to the acknowledgement.
type tenant struct {
	name    string
	revoked stretch
}

// A visit is a tenant's read of one of its keys and of a foreign one, perhaps on a connection that it has opened earlier.
type visit struct {
	stretch
	user                *tenant
	addr                string
	isServing           bool // that process had served the key to the default user just before
	login, own, foreign reply
}

func (v visit) problem() string {
	switch {
	case !v.foreign.isError():
		return "read a foreign key"
	case v.from > v.user.revoked.to && !v.own.isError():
		return fmt.Sprintf("read a key, though it was revoked at %.3f", v.user.revoked.to.Seconds())
	case v.to < v.user.revoked.from && v.isServing && (v.login.isError("WRONGPASS") || v.own.isError("NOPERM", "NOAUTH", "WRONGPASS")):
		return fmt.Sprintf("was turned away with %q and %q", v.login.text, v.own.text)
	}
	return ""
}

func (s *scene) startUsers() (judge func()) {
	var mu sync.Mutex
	var users []*tenant
	var visits []visit
	anywhere := func(c *client, slot int) string {
		return append(slices.Clip(s.traders.proxies), s.ownerOf(slot), s.ownerOf(slot), s.earlierOwners.Load()[slot])[c.rng.IntN(6)].clientAddr
	}
	s.worker(direct, 300*time.Millisecond, func(c *client) {
		user := &tenant{c.unique(), stretch{never, never}}
		if c.raw(anywhere(c, c.rng.IntN(slotCount)), "ACL", "SETUSER", user.name, "on", ">pass"+user.name, "~tenant*", "+@all", "-@admin").text != "OK" {
			return // it is not sent again, since the first attempt could land after the revocation
		}
		mu.Lock()
		users = append(users, user)
		mu.Unlock()
		if n := len(users) - 4; n >= 0 && n%8 > 0 {
			for users[n].revoked.from = now(); users[n].revoked.to == never && !s.stopped.Load(); time.Sleep(50 * time.Millisecond) {
				if !c.raw(anywhere(c, c.rng.IntN(slotCount)), "ACL", "DELUSER", users[n].name).isError() {
					users[n].revoked.to = now()
				}
			}
		}
	})
	for i := range 6 {
		s.worker(direct, 40*time.Millisecond, func(c *client) {
			mu.Lock()
			choice := users[max(0, len(users)-6)*count(i > 0):]
			mu.Unlock()
			key, slot := c.otherKey("visited")
			if len(choice) == 0 {
				return
			}
			v := visit{user: choice[c.rng.IntN(len(choice))], addr: anywhere(c, slot)}
			cn, err := dial(v.addr, time.Second)
			if err != nil {
				return
			}
			defer cn.Close()
			call := func(args ...string) (r reply) {
				if err == nil && !v.login.isError() {
					if r, err = cn.call(2*time.Second, args...); err == nil {
						return r
					}
				}
				return reply{kind: '-', text: "NOANSWER"}
			}
			v.isServing = !call("GET", key).isError()
			v.login = call("AUTH", v.user.name, "pass"+v.user.name)
			for n := 0; n <= 50*count(i >= 3) && !v.own.isError(); n++ {
				v.from = now()
				v.own, v.foreign = call("GET", "tenant"+key), call("GET", key)
				v.to = now()
				mu.Lock()
				visits = append(visits, v)
				mu.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	return func() {
		var served, barred []visit
		for _, v := range visits {
			s.expect(v.problem() == "", "P144", "from %.3f to %.3f at %s, the user %s %s", v.from.Seconds(), v.to.Seconds(), v.addr, v.user.name, v.problem())
			if v.isServing && v.to < v.user.revoked.from && !v.own.isError() {
				served = append(served, v)
			} else if v.from > v.user.revoked.to {
				barred = append(barred, v)
			}
		}
		if s.say("%d users were served %d times, and tried %d times after their revocation", len(users), len(served), len(barred)); served == nil || barred == nil {
			s.abort("too few users came and went")
		}
		lost, revived, unbound := served[0], barred[0], served[0]
		lost.login, revived.own, unbound.foreign = reply{kind: '-', text: "WRONGPASS"}, lost.own, lost.own
		s.mustCatch("a lost user", lost.problem() != "")
		s.mustCatch("a lost revocation", revived.problem() != "")
		s.mustCatch("a user without bounds", unbound.problem() != "")
	}
}

// evictUnderFaults floods a cache that only the memory limits. The histories show whether any other key suffers.
func (s *scene) evictUnderFaults() {
	s.order("QUOTA", "SET", "cache", "100GB", "EVICT")
	s.order("QUOTA", "SET", "cache-kept", "100GB")
	for range 4 {
		var written []string
		s.worker(proxied, 10*time.Millisecond, func(c *client) {
			key, _ := c.otherKey("")
			if c.raw(c.fixed, "SET", "cache"+key, padded(c.unique(), 32<<10)).text == "OK" {
				written = append(written, key)
			}
			why := fmt.Sprintf("so it was at %.3f", now().Seconds())
			switch c.rng.IntN(20) {
			case 0:
				if c.raw(c.fixed, "SET", "cache-kept"+key, "x").text == "OK" {
					s.riders.expectAtEnd(lastValue{"cache-kept" + key, "x", "P145", why})
				}
			case 1:
				if c.raw(c.fixed, "SET", "cache-left"+key, "x"); c.raw(c.fixed, "RENAME", "cache-left"+key, key).text == "OK" {
					s.riders.expectAtEnd(lastValue{key, "x", "P145", why})
				}
			case 2, 3:
				if len(written) == 0 {
					return
				}
				if key = "cache" + written[c.rng.IntN(len(written))]; c.raw(c.fixed, "EXISTS", key).text == "0" {
					s.riders.meet("evicted keys")
					s.riders.expectAtEnd(lastValue{key, "", "P146", why})
				}
			}
		})
	}
	s.sleep(2000, 2000)
	s.quietly(func() {
		parallel(s.size, s.nodes, func(int, []*proc) {
			c := s.newClient(proxied)
			defer c.close()
			for range s.memory << 10 / 32 {
				key, _ := c.otherKey("")
				c.raw(c.fixed, "SET", "cache"+key, padded(c.unique(), 32<<10))
			}
		})
	})
	s.interruptEachTrade()
	s.riders.mustHave(s, "evicted keys")
}
