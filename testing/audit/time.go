package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Pauses, stalls and wrong clocks.

// A machine that wakes from a hidden pause is behind by its length until it has heard from the others.
const longestHiddenPauses = 15 * time.Second

func (s *scene) isAtLowLevel() bool { return int64(now()) < s.lowLevelUntil.Load() }

// excuseClocks lets keys expire so many milliseconds early or late, but only below feature level 9.
func (s *scene) excuseClocks(ms int) {
	if s.isAtLowLevel() {
		s.clockError = clockError{max(s.clockError.early, ms), max(s.clockError.late, ms)}
	}
}

// holdLock gives a key a short lifetime, and reads it until it is gone. From feature level 9 on, no wall clock may shorten that.
func (s *scene) holdLock(c *client) {
	key, _ := c.otherKey("lock")
	lifetime, from := time.Duration(200+c.rng.IntN(2800))*time.Millisecond, now()
	if s.isAtLowLevel() || c.raw(c.fixed, "SET", key, "x", "PX", fmt.Sprint(lifetime.Milliseconds())).text != "OK" {
		return
	}
	for set := now(); !s.stopped.Load(); time.Sleep(5 * time.Millisecond) {
		asked := now()
		r := c.raw(c.fixed, "GET", key)
		if r.isError() || s.lossExpected.Load() || s.sharedPause.Load() {
			return
		} else if r.kind == '_' {
			s.expect(now()-from >= lifetime-lifetime/1000-5*time.Millisecond, "P23 P183", "%s was given %v from %.4f to %.4f, and was gone at %.4f", key, lifetime, from.Seconds(), set.Seconds(), now().Seconds())
			return
		} else if asked-set > lifetime+lifetime/1000+5*time.Millisecond {
			s.broke("P23", "%s was given %v from %.4f to %.4f, and was there at %.4f", key, lifetime, from.Seconds(), set.Seconds(), asked.Seconds())
			return
		}
	}
}

// stepClocks makes any clocks jump either way, and has an operator vouch for each step.
func (s *scene) stepClocks() {
	for _, jump := range []int{3, -3, 100, -100, -700, -700, -86400, 700, 86400} {
		m, jumpers := s.master(), s.some(1+s.rng.IntN(len(s.all)), s.all)
		if jump == -700 { // a retry then meets another clock than the first attempt did
			jumpers = without(s.nodes, m)
		}
		s.setClock(jump, jumpers...)
		s.acceptTime(jumpers[0])
		s.sleep(300, 1000)
		s.kill(m)
		s.sleep(300, 1000)
		s.setClock(0, jumpers...)
		s.start(m)
		s.sleep(500, 1000)
		s.acceptTime(jumpers[0])
	}
	s.settle()
}

// hiddenPause stops processes while something happens, and takes that time off all their clocks.
// It returns the function that steps their wall clocks to the right time again, as NTP would.
func (s *scene) hiddenPause(ps []*proc, meanwhile func()) (stepClocks func()) {
	s.excuseClocks(int(longestHiddenPauses.Milliseconds()))
	if len(without(ps, slices.Concat(s.proxies, s.coordinators)...)) > 1 { // a master's jurors may share the pause
		s.clockError.late = max(s.clockError.late, int(longestHiddenPauses.Milliseconds()))
		s.sharedPause.Store(true)
	}
	signal(syscall.SIGSTOP, ps...)
	s.fault("hidden pause", ps...)
	for slices.ContainsFunc(ps, (*proc).hasRunningThread) { // its clock would go back
		time.Sleep(time.Millisecond)
	}
	from := now()
	meanwhile()
	hidden := now() - from
	for _, p := range ps {
		p.control.hidden += int64(hidden)
	}
	signal(syscall.SIGCONT, ps...)
	s.say("%v of the pause were hidden", hidden)
	return func() {
		for _, p := range ps {
			p.control.stepped += int64(hidden)
		}
	}
}

func (p *proc) hasRunningThread() bool {
	stats, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.pid.Load()))
	return slices.ContainsFunc(stats, func(stat string) bool {
		text, _ := os.ReadFile(stat)
		return bytes.Contains(text, []byte(") R ")) || bytes.Contains(text, []byte(") S "))
	})
}

func (s *scene) blockUDP(blocked bool) {
	if delete(s.rules, nil); blocked {
		s.fault("block UDP")
		s.rules[nil] = []string{"meta l4proto udp"}
	}
	s.applyRules()
}

// restartProxies starts proxies again under load, which closes their clients' connections.
func (s *scene) restartProxies(between func(*proc), ps ...*proc) {
	s.proxiesDownUntil.Store(int64(now() + time.Hour))
	for _, p := range ps {
		s.terminate(p)
		between(p)
		s.launchProxy(p)
	}
	s.proxiesDownUntil.Store(int64(now() + 5*time.Second)) // a client finds out at its next request
}

func (s *scene) proxiesRestart() bool { return int64(now()) < s.proxiesDownUntil.Load() }

// readAfterHiddenPause overwrites a paused master's keys at their new owners. It then reads them over old connections: at that master,
// at a proxy on its machine, and at one elsewhere that has slept through the recovery with its clocks running.
// If the master wakes cut off, nothing tells it of its death. With together, two backups and the other proxy hide the pause too.
func (s *scene) readAfterHiddenPause(wakesCutOff, together bool) {
	m, near, far := s.master(), s.proxies[0], s.proxies[1]
	s.restartProxies(func(p *proc) { s.sh("cp %s.boot %s.boot", m.dir, p.dir) }, near)
	if s.sleep(1000, 1000); !slices.Contains(s.owners.Load()[:], m) {
		return
	}
	groups := slices.DeleteFunc(slices.Clone(s.wide.groups), func(g *group) bool { return s.ownerOf(g.slot) != m })
	groups = groups[:min(len(groups), 24)]
	var readers []*client
	for i, g := range groups {
		c := s.newClient([]mode{stale, proxied, proxied}[i%3])
		c.fixed, readers = []*proc{m, near, far}[i%3].clientAddr, append(readers, c)
		c.do(g.whole(c))
		defer c.close()
	}
	servers := []*proc{m}
	still := []*proc{m, near}
	if together {
		servers = append(s.headBackups(m)[:2:2], m)
		still = append(slices.Clone(servers), near, far)
	}
	var wg sync.WaitGroup
	if !together {
		s.pause(far)
	}
	step := s.hiddenPause(still, func() {
		if wakesCutOff {
			s.cut("both", servers)
		}
		missed := s.each(groups, 8*time.Second, func(c *client, g *group) *op {
			c.timeout = 300 * time.Millisecond
			return g.op(c.fill(g, "SET a v")...)
		})
		s.say("%d keys of %v were overwritten", len(groups)-len(missed), m)
		if len(missed) < len(groups) {
			s.riders.meet("reads after a hidden pause")
		}
		for i, c := range readers {
			wg.Add(1)
			go func() { defer wg.Done(); c.do(groups[i].whole(c)); c.do(groups[i].whole(c)) }()
		}
		s.sleep(100, 100)
	})
	s.resume(far)
	s.sleep(700, 700)
	s.mend(still...)
	wg.Wait()
	step()
	s.riders.mustHave(s, "reads after a hidden pause")
}

// stall holds up a master or a proxy for about as long as impatient clients wait, or a little longer than the failure timeout.
func (s *scene) stall(kind int) {
	m := s.master()
	hit := []*proc{m}
	switch kind % 8 {
	case 0, 1:
		s.pause(m)
	case 2:
		s.isolate(m)
	case 3:
		hit = s.some(1, s.proxies)
		s.pause(hit...)
	case 4:
		hit = append(hit, s.riders.proxy)
		s.pause(hit...)
	case 5:
		hit = s.living()
		s.harm(hung, hit...)
	case 6:
		s.crash(m)
	case 7:
		s.pause(m)
		s.sleep(20, 150)
		s.riders.proxy.mayExit.Store(true)
		s.fault("SIGTERM", s.riders.proxy)
		signal(syscall.SIGTERM, s.riders.proxy)
	}
	s.sleep(60, []int{250, 700}[s.rng.IntN(2)])
	s.resume(hit...)
	if s.start(hit...); kind%8 == 7 {
		s.terminate(s.riders.proxy)
		s.launchProxy(s.riders.proxy)
	}
	s.sleep(800, 1200)
}

func (s *scene) stutter() {
	ps, end := slices.Concat(s.nodes, s.proxies, []*proc{s.riders.proxy}, s.traders.proxies), now()+30*time.Second
	for range 24 {
		s.worker(direct, 8*time.Millisecond, s.impatientClient(false))
	}
	s.fault("stutter", ps...)
	go func() {
		for i := 0; now() < end-2*time.Second; i++ {
			name := s.nodes[i%s.size].name
			s.tool(1500*time.Millisecond, "drain", name)
			s.tool(5*time.Second, "drain", "--cancel", name)
		}
	}()
	parallel(len(ps), ps, func(i int, p []*proc) {
		for rng := rand.New(rand.NewPCG(s.seed, uint64(i))); now() < end; {
			time.Sleep(time.Duration(rng.IntN(300_000)) * time.Microsecond)
			signal(syscall.SIGSTOP, p...)
			time.Sleep(time.Duration(15+rng.IntN(60)) * time.Millisecond)
			signal(syscall.SIGCONT, p...)
		}
	})
	s.revive(ps...)
	s.riders.mustHave(s, "clients that gave up", "clients that closed at once")
}

// wrongMinority sets some nodes' clocks wrong, and the coordinators' too. Unlike setClock, it excuses no answer.
func (s *scene) wrongMinority(seconds, nodes int) (wrong []*proc, mend func()) {
	wrong = s.pick(nodes)
	set := func(seconds int) {
		for _, p := range slices.Concat(wrong, s.coordinators) {
			p.control.clockSeconds = int64(seconds)
		}
	}
	s.fault(fmt.Sprintf("wall clock %+d s on the coordinators and %v", seconds, wrong))
	s.excuseClocks(2000)
	set(seconds)
	s.expect(s.within(20*time.Second, func() bool {
		output, _ := s.tool(5*time.Second, "status")
		return slices.ContainsFunc(wrong, func(p *proc) bool { return regexp.MustCompile(`(?m)^Clocks.*\b` + p.name + `\b`).MatchString(output) })
	}), "P85", "status does not name any of the wrong clocks of %v", wrong)
	return wrong, func() { s.say("mend the clocks"); set(0) }
}

// jumpClocks makes only the steps that the cluster's date does not follow, so each key must expire on time.
func (s *scene) jumpClocks() {
	s.skewed.Store(true)
	for round, jump := range []int64{3, -3, 100, -100, 700, -86400, 86400} {
		jumpers := s.some(2, s.nodes)
		if jump > 0 {
			jumpers = s.some(len(s.all)-s.rng.IntN(3), s.all)
		}
		set := func(seconds int64) {
			s.fault(fmt.Sprintf("wall clock %+d s on %v", seconds, jumpers))
			for _, p := range jumpers {
				p.control.clockSeconds = seconds
			}
		}
		set(jump)
		s.sleep(1000, 2000)
		hit := []*proc{s.master()}
		if round == 4 {
			hit = s.servers()
			s.crash(hit...)
		} else {
			s.kill(hit...)
		}
		s.sleep(300, 1000)
		s.start(hit...)
		s.sleep(2000, 3000)
		set(0)
		s.settle()
	}
}

func (s *scene) outvoteClocks() {
	for round := range 6 {
		wrong, mend := s.wrongMinority([]int{7200, -7200}[round/4], 4)
		right := s.some(5, without(s.nodes, wrong...))
		switch round % 4 {
		case 0: // the wrong ones die last, and return first
			s.crash(right...)
			s.sleep(1000, 1000)
			s.crash(wrong...)
			for _, p := range slices.Concat(wrong, right) {
				s.start(p)
				s.sleep(700, 700)
			}
		case 1:
			s.kill(right[:2]...)
		case 2:
			for _, p := range right[:3] {
				s.terminate(p)
			}
		case 3:
			s.kill(right[0])
			s.hiddenPause([]*proc{s.activeCoordinator(), right[1]}, func() { s.sleep(2000, 2000) })()
		}
		s.sleep(3000, 3000)
		s.revive(slices.Concat(right, s.coordinators)...)
		mend()
		s.sleep(1000, 1000)
	}
}

// conditions are faults that last while others happen.
func (s *scene) conditions() []func() (undo func()) {
	return []func() (undo func()){
		func() func() { _, mend := s.wrongMinority([]int{7200, -7200}[s.rng.IntN(2)], 3); return mend },
		func() func() { s.blockUDP(true); return func() { s.blockUDP(false) } },
		func() func() {
			m := s.master()
			s.fault("drain", m)
			s.tool(time.Second, "drain", m.name)
			return func() { s.undrain(m) }
		},
		func() func() {
			s.setDiskRate("5MB", s.living()...)
			return func() { s.setDiskRate("100MB", s.nodes...) }
		},
		func() func() { active := s.activeCoordinator(); s.kill(active); return func() { s.start(active) } },
	}
}

// pairsOfFaults makes each kind of event under two lasting conditions, which the seed chooses.
func (s *scene) pairsOfFaults() {
	conditions := s.conditions()
	for round := range 8 {
		order := s.rng.Perm(len(conditions))
		undoFirst, undoSecond := conditions[order[0]](), conditions[order[1]]()
		var hit []*proc
		switch round % 4 {
		case 0:
			s.readAfterHiddenPause(round == 0, false)
		case 1:
			for range 4 {
				s.stall(s.rng.IntN(8))
			}
		case 2:
			hit = s.pair(s.rng.IntN(3))
			s.kill(hit...)
			s.wipe(hit...)
			s.sleep(3000, 3000)
		case 3:
			s.crash(s.nodes...)
			s.startStaggered(s.nodes)
			s.sleep(3000, 3000)
		}
		undoFirst()
		undoSecond()
		s.revive(hit...)
	}
}
