package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// witnessedReads is how many reads the master must leave to witnesses while the reader makes as many.
const witnessedReads = 20

// witnessPauses gives one reader a proxy of its own, since only a proxy with little to do asks witnesses.
func (s *scene) witnessPauses() {
	proxy := s.newProxy(9)
	for round, met := 0, 0; round < 24 && met < 3; round++ {
		met += count(s.readWitnessedAfterHiddenPause(proxy))
		s.settle()
		s.restartProxies(func(*proc) {}, proxy) // so that it does not rest from asking
	}
	s.riders.mustHave(s, "witnessed reads at a deposed master")
}

// readWitnessedAfterHiddenPause overwrites a key while its master and the proxy hide a pause. The master wakes cut off,
// and leaves the next read to its witnesses, so only the proxy can keep the old value from the client.
func (s *scene) readWitnessedAfterHiddenPause(proxy *proc) (isMet bool) {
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
	s.deafenExceptTo(proxy, m)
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
	s.say("%v has left %d more reads to witnesses", m, after-before)
	if isMet = isOverwritten && after > before; isMet {
		s.riders.meet("witnessed reads at a deposed master")
	}
	s.mend(still...)
	<-done
	step()
	return isMet
}

// deafenExceptTo drops what other nodes send on the proxy's present connections, so that it gets no new map. Datagrams still pass.
func (s *scene) deafenExceptTo(proxy, m *proc) {
	sockets, err := exec.Command("ss", "-Htnp").Output()
	s.must(err)
	for line := range strings.Lines(string(sockets)) {
		it := strings.Fields(line)
		if strings.Contains(line, fmt.Sprintf("pid=%d,", proxy.pid.Load())) && it[3] != proxy.clientAddr && it[4] != m.clientAddr {
			_, own, _ := strings.Cut(it[3], ":")
			_, other, _ := strings.Cut(it[4], ":")
			s.rules[proxy] = append(s.rules[proxy], "tcp sport "+other+" tcp dport "+own)
		}
	}
	s.applyRules()
}
