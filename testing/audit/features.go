package main

import (
	"slices"
	"time"
)

// Listeners are the clients of feed.go, caches.go and tenants.go, and workers that wait on lists of several slots.

// order sends a proxy an admin's command.
func (s *scene) order(args ...string) {
	if r := ask(s.proxies[0].clientAddr, patience, args...); r.isError() {
		s.abort("%v got %s", args, r.text)
	}
}

// mustCatch is told whether a check has noticed a forged record.
func (s *scene) mustCatch(forgery string, isCaught bool) {
	if !isCaught {
		s.abort("the checker did not notice %s", forgery)
	}
	s.say("caught %s", forgery)
	s.result.Forgeries++
}

func (s *scene) startListeners() {
	s.order("FEED", "ON")
	atNodes, atProxy := s.readFeed("", false), s.readFeed(s.traders.proxies[0].clientAddr, s.name == "listeners-behind")
	s.judges = append(s.judges, func() { s.judgeFeeds(atNodes, atProxy) }, s.startCaches().judge, s.startEvents(), s.startUsers())
	s.startJobs()
}

func (s *scene) startJobs() {
	jobs := &family{kind: "jobs", promises: "P143"}
	for range 6 {
		s.spreadOut(s.newGroup(jobs, s.busySlot(), 0))
	}
	push, pop := oneOf("RPUSH a u", "RPUSH b u", "LPUSH b u"), oneOf("BLPOP a b 0.3", "BLPOP a b 0.3", "BLPOP b a 0.02", "BRPOP a b 0.1")
	for _, g := range jobs.groups {
		s.newWorker(proxied, 80*time.Millisecond, func(c *client) {
			o := g.op(push(c, g)...)
			if c.rng.IntN(3) == 0 { // a pop that passes over its first list then has no place in the order
				o.form, o.cmds = multi, [][]string{c.fill(g, "RPUSH b u"), c.fill(g, "RPUSH a u")}
			}
			c.do(o)
		})
		for range 3 {
			s.worker(proxied, 20*time.Millisecond, func(c *client) { c.do(g.op(pop(c, g)...)) })
		}
	}
}

// interruptEachTrade makes each fault of the scenario trades once, in any order. Under load, the balancer can take a minute to come to rest.
func (s *scene) interruptEachTrade(between ...func()) {
	for _, kind := range s.rng.Perm(10) {
		if kind == 1 { // it wipes two disks
			s.quietly(s.settle)
		}
		if s.interruptTrade(kind); slices.Contains([]int{0, 1, 7}, kind) {
			s.quietly(s.settle)
		}
		for _, do := range between {
			do()
		}
	}
	s.quietly(s.settle)
}

// upgradeToListeners turns the features on in a cluster that has begun as the last release.
func (s *scene) upgradeToListeners() {
	s.upgradeToTrades()
	s.startListeners()
	s.sleep(3000, 3000)
	s.interruptEachTrade()
}
