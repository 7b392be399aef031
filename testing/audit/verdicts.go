package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Quick verdicts of death, right and wrong, and the jurors, racks and gray links that they meet.

// blink pauses processes for long enough that their pulse is missed, but for less than the failure timeout.
func (s *scene) blink(ps ...*proc) {
	if s.hidesPauses && len(ps) == 1 {
		s.hiddenPause(ps, func() { s.sleep(60, 300) })()
		s.mend(ps...)
		return
	}
	s.pause(ps...)
	s.sleep(60, 300)
	s.resume(ps...)
}

// jurors returns the backups of a master's head, and then its spares.
func (s *scene) jurors(m *proc) []*proc {
	jurors := s.headBackups(m)
	for addr := range strings.SplitSeq(m.info("head_spares"), ",") {
		if addr != "" && !slices.Contains(jurors, s.nodeAt(addr)) {
			jurors = append(jurors, s.nodeAt(addr))
		}
	}
	return jurors
}

func (s *scene) allDeaths() (n int) {
	for _, c := range s.coordinators {
		n += len(s.logLines(c, "declaring it dead"))
	}
	return n
}

// shortPause pauses a master, alone or with others, and may crash it or its heir just as it wakes. It does not wait for the cluster to heal.
func (s *scene) shortPause(kind int) {
	m := s.master()
	slot := max(0, slices.Index(s.owners.Load()[:], m))
	s.haunt(m, 300*time.Millisecond)
	var dead []*proc
	switch kind % 8 {
	case 0:
		s.blink(m)
	case 1:
		s.blink(append(s.pick(1+s.rng.IntN(2), m), m)...)
	case 2:
		s.blink(m, s.activeCoordinator())
	case 3:
		s.blink(m)
		s.sleep(0, 150)
		s.blink(s.ownerOf(slot))
	case 4:
		s.blink(m)
		dead = []*proc{m}
	case 5:
		s.blink(m)
		dead = []*proc{s.ownerOf(slot)}
	case 6:
		dead = []*proc{s.activeCoordinator()}
		s.blink(m)
	case 7:
		other := s.pick(1, m)
		s.kill(other...)
		s.blink(m)
		s.start(other...)
	}
	if s.sleep(0, 200); dead != nil {
		s.kill(dead...)
		s.sleep(100, 500)
		s.start(dead...)
	}
	s.sleep(200, 700)
}

func (s *scene) shortPauses() {
	for round := range 48 {
		if s.shortPause(s.rng.IntN(8)); round%16 == 15 {
			s.settle()
			s.loseTwo()
		}
	}
	if s.say("%d verdicts of death", s.allDeaths()); s.allDeaths() < 36 {
		s.abort("too few pauses got a node declared dead")
	}
}

// loseTwo shows whether a cluster that says that it has healed has three copies of everything.
func (s *scene) loseTwo() {
	pair := s.pair(s.rng.IntN(2))
	s.kill(pair...)
	s.wipe(pair...)
	s.sleep(500, 1000)
	s.revive(pair...)
}

// wakeMasters slows the disks, so that each master wakes before its recovery has ended. Its heirs take writes meanwhile.
func (s *scene) wakeMasters() {
	var woken []*proc
	for round := range 5 {
		m, owners := s.master(woken...), s.owners.Load()
		woken = append(woken, m)
		s.setDiskRate("3MB", s.living()...)
		s.haunt(m, 500*time.Millisecond)
		deaths := s.allDeaths()
		s.pause(m)
		s.heirOf(m)
		s.sleep(50, 200)
		isEarly := s.sumInfo("slots_restoring") > 0
		s.resume(m)
		s.sleep(1000, 1000)
		away := 0
		s.within(15*time.Second, func() bool {
			away = 0
			for slot, owner := range owners {
				away += count(owner == m && s.ownerOf(slot) != m)
			}
			return away == 0
		})
		if s.say("%d slots of %v are still away", away, m); isEarly && s.allDeaths() == deaths+1 {
			s.riders.meet("early wakings")
			s.expect(away == 0, "P110", "%v woke during its recovery, and 16 s later it lacks %d of its slots", m, away)
		}
		s.setDiskRate("100MB", s.living()...)
		if s.settle(); round%2 == 1 {
			pair := []*proc{m, s.headBackups(m)[0]}
			s.kill(pair...)
			s.wipe(pair...)
			s.revive(pair...)
		}
	}
	s.crash(s.nodes...)
	s.revive(s.nodes...)
	s.riders.mustHave(s, "early wakings")
}

// replaceBackupsAlone ends each round with the master's crash, so that what it saved on its new backups must be found without it.
func (s *scene) replaceBackupsAlone() {
	for round, hit := range []func(...*proc){s.crash, s.unplug, s.pause, s.unplug} {
		down := [][]*proc{s.coordinators, s.some(3, s.members)}[round%2]
		s.crash(down...)
		s.sleep(1500, 1500)
		m := s.master()
		backups := s.headBackups(m)[:2:2]
		if round < 2 {
			s.timedAs("", "P5 P108", func() []*proc { hit(backups...); return backups })
		} else {
			s.timedAs("", "P5 P108", func() []*proc { hit(backups[0]); return backups[:1] })
			backups[1] = without(s.headBackups(m), backups[0])[0]
			s.timedAs("", "P5 P108", func() []*proc { hit(backups[1]); return backups })
		}
		s.crash(append(backups, m)...)
		s.wipe(backups...)
		s.start(append(slices.Clip(down), m)...) // with three nodes away, a new coordinator would wait for an operator
		s.expectReads("P2 P108", fmt.Sprint("after a crash of ", m, ", and without its former backups ", backups))
		s.revive(backups...)
	}
}

// splitJuries cuts a master off together with one to four of its jurors, or from them, while clients keep asking it.
func (s *scene) splitJuries() {
	for round := range 16 {
		m := s.master()
		jurors := s.jurors(m)
		if len(jurors) >= 5 {
			s.riders.meet("juries of five")
		}
		some, how := s.some(min(1+round%4, len(jurors)), jurors), []string{"both", "both", "in", "out"}[s.rng.IntN(4)]
		hit := append([]*proc{m}, some...)
		s.haunt(m, 1500*time.Millisecond)
		switch round / 4 {
		case 0, 1:
			s.cut(how, hit)
		case 2: // the master first replaces those that it cannot reach, and is then left with only them
			s.cut(how, hit[:1], slices.Concat(some, s.coordinators)...)
			s.sleep(30, 300)
			delete(s.rules, m)
			s.cut("both", hit)
		case 3: // the coordinators return to a master that has died, and to jurors that have missed its last writes
			s.crash(s.coordinators...)
			s.cut(how, hit[:1], some...)
			s.sleep(100, 600)
			late := without(jurors, some...)
			late = late[:min(2, len(late))]
			s.kill(m)
			s.pause(late...)
			s.start(s.coordinators...)
			s.sleep(1000, 1000)
			hit = append(hit, late...)
		}
		if s.sleep(300, 1500); round/4 == 1 {
			s.crash(m)
		}
		s.resume(hit...)
		s.start(hit...)
		if s.sleep(2000, 2000); round%8 == 7 {
			s.settle()
		}
	}
	s.riders.mustHave(s, "juries of five")
}

// freeze makes a fault, and returns the time until the proxy has written a sample of those nodes' keys, and until the last verdict.
func (s *scene) freeze(hit func(...*proc), ps ...*proc) (freeze, verdict time.Duration) {
	groups := slices.DeleteFunc(slices.Clone(s.wide.groups), func(g *group) bool { return !slices.Contains(ps, s.ownerOf(g.slot)) })
	c, ops := s.newClient(proxied), []*op{}
	defer c.close()
	for _, g := range groups[:min(len(groups), 32)] {
		ops = append(ops, g.op(c.fill(g, "SET a v GET")...))
	}
	c.connect(c.fixed)
	from := time.Now()
	hit(ps...)
	c.do(ops...)
	if freeze = time.Since(from); len(ops) == 0 || slices.ContainsFunc(ops, func(o *op) bool { return o.outcome != answered }) {
		freeze = patience
	}
	for _, coordinator := range s.coordinators {
		for _, p := range ps {
			for _, line := range s.logLines(coordinator, `declaring it dead node="`+p.name+`"`) {
				at, err := time.Parse(time.RFC3339Nano, strings.Fields(line)[0])
				s.must(err)
				verdict = max(verdict, at.Sub(from))
			}
		}
	}
	if verdict == 0 {
		verdict = patience
	}
	s.say("%v: the verdict took %v, and the freeze %v", ps, verdict.Round(time.Millisecond), freeze.Round(time.Millisecond))
	return freeze, verdict
}

// judgeMedian holds times of some milliseconds against a limit. The load is evidence, and no excuse.
func (s *scene) judgeMedian(promise, what string, times []time.Duration, limit time.Duration) {
	slices.Sort(times)
	for i := range times {
		times[i] = times[i].Round(time.Millisecond)
	}
	loads, _ := os.ReadFile("/proc/loadavg")
	load, _ := strconv.ParseFloat(strings.Fields(string(loads))[0], 64)
	text := fmt.Sprintf("%s took %v (limit %v for the median, at load %.0f)", what, times, limit, load)
	s.say("%s", text)
	s.expect(times[len(times)/2] <= limit, promise, "%s", text)
}

func (s *scene) timePulses() {
	var freezes [2][]time.Duration
	var verdicts []time.Duration
	for round := range 10 {
		m := s.master()
		other := s.master(m)
		key := s.tagOf(other) + "other-told"
		cn, err := dial(other.clientAddr, time.Second)
		s.must(err)
		for _, cmd := range [][]string{{"HELLO", "3"}, {"CLIENT", "MAINT_NOTIFICATIONS", "ON"}, {"GET", key}} {
			cn.call(patience, cmd...)
		}
		freeze, verdict := s.freeze([]func(...*proc){s.pause, s.crash}[round%2], m)
		if freezes[round%2] = append(freezes[round%2], freeze); round%2 == 0 {
			verdicts = append(verdicts, verdict)
		}
		s.expect(s.within(2*time.Second, func() bool {
			r, _ := cn.call(patience, "GET", key)
			return r.kind == '>' && r.items[0].text == "SMIGRATED"
		}), "P119", "2 s after %v was replaced, %v has not told a client that had asked for it", m, other)
		cn.Close()
		s.revive(m)
		s.sleep(1500, 1500)
	}
	s.judgeMedian("P106", "the verdicts on silent masters", verdicts, 75*time.Millisecond)
	s.judgeMedian("P107", "the freezes of silent masters", freezes[0], 100*time.Millisecond)
	s.judgeMedian("P107", "the freezes of crashed masters", freezes[1], 50*time.Millisecond)
}

func (s *scene) rackOf(p *proc) []*proc {
	rack := func(p *proc) int { return s.racks[slices.Index(s.nodes, p)%len(s.racks)] }
	return slices.DeleteFunc(slices.Clone(s.nodes), func(other *proc) bool { return rack(other) != rack(p) })
}

func (s *scene) awaitRackSafety() {
	if !s.within(60*time.Second, func() bool {
		output, _ := s.tool(5*time.Second, "status")
		return strings.Contains(output, "By copies: yes")
	}) {
		s.abort("status does not say that a rack can be lost")
	}
}

func (s *scene) silenceRacks() {
	var freezes []time.Duration
	for round, hit := range []func(...*proc){s.pause, s.unplug, s.pause, s.isolate, s.pause} {
		s.awaitRackSafety()
		rack := s.rackOf(s.master())
		lost := append(slices.Clip(rack), s.activeCoordinator())
		s.haunt(rack[0], 2*time.Second)
		s.timed("P6 P111", func() []*proc {
			if freeze, _ := s.freeze(hit, lost...); round%2 == 0 { // the other faults take some milliseconds to make
				freezes = append(freezes, freeze)
			}
			return lost
		})
		if round == 1 {
			s.wipe(rack...)
		}
		s.revive(lost...)
	}
	s.judgeMedian("P107", "the freezes of silent racks with the coordinator", freezes, 300*time.Millisecond)
}

// lose drops a share of a process's packets from and to its peers, of all kinds or of one. The process still counts as living.
func (s *scene) lose(percent int, protocol string, p *proc) (mend func()) {
	s.fault(fmt.Sprintf("lose %d%% of the packets (%s) of %v", percent, protocol, p))
	p.ever.Store(true)
	link := &proc{} // so that the end of the process's other faults leaves this one
	for _, rule := range p.addressRules()[:2] {
		s.rules[link] = append(s.rules[link], fmt.Sprintf("%s meta l4proto { %s } numgen random mod 100 < %d", rule, protocol, percent))
	}
	s.applyRules()
	return func() { s.say("mend the link of %v", p); delete(s.rules, link); s.applyRules() }
}

func (s *scene) isShunned(p *proc) bool {
	output, _ := s.tool(5*time.Second, "status", "--all")
	return regexp.MustCompile(`(?m)^\s*` + p.name + `\b.*\bshunned\b`).MatchString(output)
}

func (s *scene) grayLinks() {
	hasSlots := func(p *proc) bool { return slices.Contains(s.owners.Load()[:], p) }
	var used []*proc
	for _, percent := range []int{5, 15} {
		m := s.master(used...)
		used = append(used, m)
		s.haunt(m, 3*time.Second)
		mend := s.lose(percent, "tcp, udp", m)
		s.expect(s.within(40*time.Second, func() bool { return s.isShunned(m) && !hasSlots(m) }), "P112", "%v has lost %d%% of its packets for 40 s, and is not shunned or still has slots", m, percent)
		other := s.master(m)
		s.kill(other)
		s.expectReads("P53", "beside a gray link")
		s.start(other)
		mend()
		s.expect(s.within(60*time.Second, func() bool { return !s.isShunned(m) }), "P112", "a minute after its link was mended, %v is still shunned", m)
		s.settle()
	}

	m := s.master(used...)
	deaths := s.deaths(m)
	for tries := 0; tries < 12 && s.deaths(m) < deaths+3; tries++ {
		s.pause(m)
		s.sleep(500, 500)
		s.resume(m)
		s.sleep(1500, 1500)
	}
	if s.deaths(m) < deaths+3 {
		s.abort("%v was not declared dead three times", m)
	}
	s.expect(s.within(8*time.Second, func() bool { return s.isShunned(m) }), "P112", "%v was declared dead three times in half a minute, and is not shunned", m)

	active := s.activeCoordinator()
	mend := s.lose(30, "tcp, udp", active)
	s.expect(s.within(30*time.Second, func() bool { return s.activeCoordinator() != active }), "P113", "%v has lost 30%% of its packets for 30 s, and is still active", active)
	s.shortPause(4)
	mend()
	for _, protocol := range []string{"udp", "tcp"} {
		mend = s.lose(60, protocol, s.master())
		s.sleep(2000, 2000)
		s.shortPause(s.rng.IntN(8))
		mend()
	}
	s.settle()
	s.loseTwo()
}

// pairsOfVerdicts makes each kind of event under two lasting conditions, which the seed chooses, beside long requests.
func (s *scene) pairsOfVerdicts() {
	s.startLongRequests(4 << 20)
	conditions := append(s.conditions(),
		func() func() { return s.lose(3+s.rng.IntN(15), "tcp, udp", s.master()) },
		func() func() { return s.lose(50, "udp", s.master()) },
		func() func() { return s.lose(10, "tcp, udp", s.activeCoordinator()) })
	for round := range 8 {
		order := s.rng.Perm(len(conditions))
		undoFirst, undoSecond := conditions[order[0]](), conditions[order[1]]()
		var hit []*proc
		switch m := s.busyWithLongRequest(); round % 4 {
		case 0:
			s.blink(m)
			for range 4 {
				s.shortPause(s.rng.IntN(8))
			}
		case 1:
			backups := s.headBackups(s.master())[:2]
			hit = slices.Concat(s.coordinators, backups)
			s.crash(s.coordinators...)
			s.kill(backups...)
			s.sleep(1000, 1000)
			s.blink(s.master())
		case 2:
			hit = append(s.rackOf(m), s.activeCoordinator())
			s.unplug(hit...)
		case 3:
			for range 3 {
				s.blink(append(s.rackOf(s.busyWithLongRequest()), s.activeCoordinator())...)
				s.sleep(100, 800)
			}
		}
		s.sleep(1500, 1500)
		s.start(hit...)
		undoFirst()
		undoSecond()
		s.quietly(s.settle)
	}
	s.riders.mustHave(s, "long writes")
}

// upgradeUnderPauses takes the processes in any order, and raises the level while a master is paused or has lost its backups.
func (s *scene) upgradeUnderPauses() {
	for _, p := range s.some(len(s.servers()), s.servers()) {
		s.terminate(p)
		p.bin = s.bin
		s.start(p)
		s.sleep(1000, 1000)
		s.shortPause(s.rng.IntN(8))
	}
	s.settle()
	raised := make(chan bool)
	go func() {
		raised <- s.within(60*time.Second, func() bool { _, code := s.raiseLevel(); return code == 0 })
	}()
	s.sleep(0, 60)
	for range 4 {
		s.shortPause(s.rng.IntN(8))
	}
	if !s.expect(<-raised, "P74", "raise-feature-level has failed for a minute") {
		return
	}
	for kind := range 8 { // the proxies are still old, and know only the longer lease
		s.shortPause(kind)
	}
	s.settle()
	s.readAfterHiddenPause(true, false)
	s.settle()
	s.loseTwo()
	s.restartProxies(func(p *proc) { p.bin = s.bin }, s.proxies...)
	s.startsOld = false
	s.startRiders()
	s.interruptLongRequests(4<<20, 6)
}
