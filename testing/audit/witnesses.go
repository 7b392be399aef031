package main

import (
	"slices"
	"time"
)

// witnessedReads is so many in a row that the load's busy proxies, which hardly ever ask witnesses, cannot explain them.
const witnessedReads = 20

// witnessPauses gives one reader a proxy of its own, since only a proxy with little to do asks witnesses.
func (s *scene) witnessPauses() {
	proxy := s.newProxy(9)
	for range 8 {
		s.readWitnessedAfterHiddenPause(proxy)
		s.settle()
		s.restartProxies(func(*proc) {}, proxy) // so that it does not rest from asking
	}
	s.riders.mustHave(s, "witnessed reads at a deposed master")
}

// readWitnessedAfterHiddenPause overwrites a key while its master and the proxy hide a pause. The master wakes cut off,
// and leaves the next read to its witnesses, so only the proxy can keep the old value from the client.
func (s *scene) readWitnessedAfterHiddenPause(proxy *proc) {
	m, c := s.master(), s.newClient(proxied)
	defer c.close()
	at := slices.IndexFunc(s.wide.groups, func(g *group) bool { return s.ownerOf(g.slot) == m })
	if at < 0 {
		return
	}
	g, witnessed := s.wide.groups[at], func() int { return atoi(m.info("reads_witnessed")) }
	read := func() { c.do(g.op(c.fill(g, "GET a")...)) }
	c.fixed = proxy.clientAddr
	before := 0
	if !s.within(10*time.Second, func() bool {
		earlier := witnessed()
		for range witnessedReads {
			read()
		}
		before = witnessed()
		return before-earlier >= witnessedReads
	}) {
		s.say("the proxy does not ask the witnesses of %v", m)
		return
	}
	still, done, isOverwritten := []*proc{m, proxy}, make(chan bool), false
	step := s.hiddenPause(still, func() {
		s.cut("both", []*proc{m})
		isOverwritten = len(s.each([]*group{g}, 8*time.Second, func(c *client, g *group) *op {
			c.timeout = 300 * time.Millisecond
			return g.op(c.fill(g, "SET a v")...)
		})) == 0
		go func() { read(); close(done) }()
		s.sleep(100, 100)
	})
	s.sleep(700, 700)
	after := witnessed()
	if s.say("%v has left %d more reads to witnesses", m, after-before); isOverwritten && after > before {
		s.riders.meet("witnessed reads at a deposed master")
	}
	s.mend(still...)
	<-done
	step()
}
