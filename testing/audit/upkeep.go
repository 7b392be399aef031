package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// What operators do, and the faults that meet them at it.

func (s *scene) drain(p *proc) {
	s.fault("drain", p)
	output, code := s.tool(2*time.Minute, "drain", p.name)
	s.expect(code == 0, "P68", "drain %v ended with %d: %s", p, code, summary(strings.Fields(output)))
}

func (s *scene) undrain(p *proc) { s.tool(5*time.Second, "drain", "--cancel", p.name); s.mend(p) }

// keepDraining has three drained nodes declared dead in every way that leaves their processes running.
func (s *scene) keepDraining() {
	drained := s.pick(3)
	s.drain(drained[0])
	s.drain(drained[1])
	s.settle()
	s.fault("drain", drained[2])
	go s.tool(2*time.Second, "drain", drained[2].name)
	s.heirOf(drained[2])
	for round := range 4 {
		before, hit := s.deaths(drained[2]), drained
		switch round {
		case 0:
			s.pause(hit...)
		case 1:
			s.cut("both", hit)
		case 2:
			s.hiddenPause(hit, func() { s.sleep(1500, 1500) })()
		case 3:
			s.isolate(hit...)
			s.sleep(1000, 1000)
			hit = append(slices.Clip(hit), s.activeCoordinator())
			s.crash(hit[3])
		}
		s.sleep(2000, 2000)
		if s.revive(hit...); s.deaths(drained[2]) == before {
			s.abort("%v was not declared dead", drained[2])
		}
		s.sleep(5000, 5000)
		for _, p := range drained {
			s.expect(!slices.Contains(s.owners.Load()[:], p), "P87", "%v was drained, and has slots again after a false death", p)
			for _, m := range without(s.nodes, drained...) {
				s.expect(!strings.Contains(m.info("head_backups"), p.clientAddr), "P87", "%v was drained, and is a backup of %v after a false death", p, m)
			}
		}
	}
	s.drain(drained[2])
	s.settle()
	pair := s.pick(2, drained...)
	s.crash(slices.Concat(drained, pair)...)
	s.wipe(slices.Concat(drained, pair)...)
	s.revive(pair...)
}

func (s *scene) deleteOnFullDisks() {
	f := &family{kind: "filling"}
	s.fillDisk(150, s.nodes...)
	for refused := 0; refused < 3; {
		for range 100 {
			s.newGroup(f, s.busySlot(), 32<<10)
		}
		missed := s.each(f.groups[len(f.groups)-100:], 3*time.Second, func(c *client, g *group) *op { return g.op(c.fill(g, "SET a V")...) })
		if refused = (refused + 1) * count(len(missed) > 90); len(missed) > 0 && strings.Contains(missed[0].err, "OOM") {
			s.abort("memory was full before the disks")
		}
	}
	output, code := s.tool(5*time.Second, "status")
	s.say("status: %d, %s", code, strings.Join(strings.Fields(output), " "))
	s.expect(code == 4, "P73", "status exits with %d while full disks refuse writes", code)
	m := s.master()
	s.crash(m)
	s.sleep(25000, 25000) // longer than repair-delay
	s.start(m)
	s.sleep(5000, 5000)
	s.expectReads("P56", "with full disks, after a crash")
	missed := s.each(f.groups, time.Minute, func(_ *client, g *group) *op { return g.op("DEL", g.key("a")) })
	if s.expect(len(missed) == 0, "P93", "after a crash on full disks, %d of %d deletes were refused for a minute, such as %v", len(missed), len(f.groups), missed[:min(1, len(missed))]) {
		missed = s.each(s.wide.groups[:200], 90*time.Second, func(c *client, g *group) *op { return g.op(c.fill(g, "SET a v")...) })
		s.expect(len(missed) == 0, "P56 P93", "90 s after the deletes, %d of 200 writes are still refused, such as %v", len(missed), missed[:min(1, len(missed))])
	}
	s.fillDisk(4000, s.nodes...)
	s.settle()
}

func (s *scene) deleteInFullMemory() {
	first := len(s.groups)
	if !s.fill(s.busySlot, 400<<20) {
		s.abort("memory did not fill up")
	}
	m := s.master()
	s.crash(m)
	for i, mode := range []mode{persistent, proxied} {
		c := s.newClient(mode)
		for _, g := range s.groups[first+i*100:][:100] {
			o := g.op("DEL", g.key("a"))
			c.do(o)
			s.expect(o.outcome == answered, "P94", "in full memory, a delete was refused: %v", o)
		}
		c.close()
	}
	s.each(s.groups[first:], time.Minute, func(_ *client, g *group) *op { return g.op("DEL", g.key("a")) })
	s.revive(m)
}

// noticeFailedDisks gives status the 3 s by which the manual says that its figures may be old.
func (s *scene) noticeFailedDisks() {
	for mode, limit := range map[byte]time.Duration{failed: 4 * time.Second, hung: 9 * time.Second} {
		p := s.pair(0)[1]
		s.harm(mode, p)
		took := stretch{from: now()}
		s.within(40*time.Second, func() bool {
			output, _ := s.tool(5*time.Second, "status")
			return regexp.MustCompile(`(?m)^Failed disks.*\b` + p.name + `\b`).MatchString(output)
		})
		took.to = now()
		text := fmt.Sprintf("status named the disk of %v as failed after %.1f s (limit %v and 3 s)", p, (took.to - took.from).Seconds(), limit)
		if over := took.to - took.from - limit - 3*time.Second; over > 0 && over <= s.lagDuring(took) {
			s.unsure("P96", "%s", text)
		} else if s.expect(over <= 0, "P96", "%s", text) {
			s.say("%s", text)
		}
		s.revive(p)
	}
}

// reuseAddresses gives the client and peer addresses of three nodes to a second cluster, which must get no write.
func (s *scene) reuseAddresses() {
	gone, foreign := s.nodes[:3], []*proc{s.newProc("fc", "10.77.3.9", "coordinator", "--name", "fc", "--peer-addr", "10.77.3.9:9000", "--initial-nodes", "4", "--store-file", s.data+"/foreign.db")}
	for i, old := range append(slices.Clip(gone), &proc{ip: "10.77.3.1", clientAddr: "127.0.0.1:7100"}) {
		name := fmt.Sprint("f", i)
		p := s.newProc(name, old.ip, "node", "--name", fmt.Sprint("n", i), "--machine", name, "--peer-addr", old.ip+":9000", "--client-addr", old.clientAddr,
			"--coordinators", "10.77.3.9:9000", "--data-dir", s.data+"/"+name+"/data", "--memory", "64MiB", "--segment-size", "1MiB", "--no-spin")
		p.clientAddr, foreign = old.clientAddr, append(foreign, p)
	}
	foreignKeys := func() (keys int, areCounted bool) {
		for _, p := range foreign[1:] {
			cn, err := dialAnonymously(p.clientAddr, time.Second)
			if err != nil {
				return 0, false
			}
			r, _ := cn.call(5*time.Second, "DBSIZE")
			if cn.Close(); r.kind != ':' {
				return 0, false
			}
			keys += r.number()
		}
		return keys, true
	}
	s.terminate(gone[0])
	s.terminate(gone[1])
	s.settle()
	s.pause(s.proxies[0])
	s.crash(gone[2])
	for _, p := range gone {
		foreignAddrs.Store(p.clientAddr, true)
	}
	s.fault("another cluster takes the addresses of", gone...)
	s.launch(foreign...)
	isUp := s.within(15*time.Second, func() bool { _, areCounted := foreignKeys(); return areCounted })
	if s.resume(s.proxies[0]); !isUp {
		s.abort("the other cluster did not form")
	}
	s.sleep(4000, 4000)
	s.settle()
	m := s.master() // the proxies must now find a new map
	s.kill(m)
	s.sleep(3000, 3000)
	s.revive(m)

	both := s.newProc("p9", "", "proxy", "--listen", "127.0.0.1:6409", "--cluster", gone[0].clientAddr+","+s.nodes[5].clientAddr)
	s.launch(both)
	both.mayExit.Store(true)
	s.sleep(3000, 3000)
	r := ask("127.0.0.1:6409", 2*time.Second, "GET", "other")
	s.expect(r.isError(), "P95", "a proxy that was given nodes of two clusters answers GET with %v", r.words(nil))

	keys, areCounted := 0, false
	if !s.within(15*time.Second, func() bool { keys, areCounted = foreignKeys(); return areCounted }) {
		s.abort("the other cluster does not answer")
	}
	s.expect(keys == 0, "P95", "%d keys were written to the other cluster", keys)
	s.crash(foreign...)
	foreignAddrs.Clear()
	s.revive(gone...)
}

// upgradeByManual starts the riders only once every process is new, since the last release does not keep their promises.
func (s *scene) upgradeByManual() {
	roll := func(p *proc) {
		s.terminate(p)
		p.bin = s.bin
		s.start(p)
		s.sleep(1500, 1500)
	}
	for _, p := range slices.Concat(s.coordinators, s.members) {
		roll(p)
	}
	for i, p := range s.nodes {
		if roll(p); i%2 == 1 {
			s.settle()
			for _, kind := range []int{0, 2, 3, 6} {
				s.stall(kind)
			}
		}
	}
	s.settle()
	s.restartProxies(func(p *proc) { p.bin = s.bin }, s.proxies...)
	s.startsOld = false
	s.startRiders()
	for _, isRaised := range []bool{false, true} {
		if isRaised {
			output, code := s.raiseLevel()
			s.expect(code == 0, "P74", "raise-feature-level ended with %d: %s", code, output)
		}
		wrong, mend := s.wrongMinority(7200, 3)
		s.readAfterHiddenPause(true, false)
		s.settle()
		pair := s.pick(2, wrong...)
		s.kill(pair...)
		s.wipe(pair...)
		s.sleep(3000, 3000)
		s.revive(pair...)
		mend()
		for _, kind := range []int{0, 3, 7} {
			s.stall(kind)
		}
		s.settle()
	}
}

// tearTransfers moves amounts between the two keys of many ledgers, and later writes one key of each alone.
// After the loss, a ledger must add up to 0, or have a key that gets -TORN.
func (s *scene) tearTransfers(spansSlots bool) {
	const transfer = "redis.call('INCRBY', KEYS[1], ARGV[1]) return redis.call('DECRBY', KEYS[2], ARGV[1])"
	var ledgers []string
	second := map[string]string{}
	for i := range 3000 {
		ledgers = append(ledgers, fmt.Sprint(tags[s.busySlot()], "other-ledger", i))
		if second[ledgers[i]] = ledgers[i] + "b"; spansSlots {
			second[ledgers[i]] = fmt.Sprint(tags[s.busySlot()], "other-ledger", i, "b")
		}
	}
	var mu sync.Mutex
	outcomes := map[string]int{}
	forAll := func(do func(c *client, ledger string)) {
		parallel(30, ledgers, func(_ int, part []string) {
			c := s.newClient(proxied)
			defer c.close()
			for _, ledger := range part {
				do(c, ledger)
			}
		})
	}
	forAll(func(c *client, ledger string) {
		c.raw(c.fixed, "EVAL", transfer, "2", ledger+"a", second[ledger], strconv.Itoa(1+c.rng.IntN(1000)))
		time.Sleep(80 * time.Millisecond) // so that the transfers lie in many segments
	})
	forAll(func(c *client, ledger string) { c.raw(c.fixed, "INCRBY", ledger+"a", "0") })
	owners, lost := s.owners.Load(), s.pick(6)
	s.lossExpected.Store(true)
	s.crash(lost...)
	s.wipe(lost...)
	s.start(lost...)
	s.sleep(4000, 4000)
	s.forfeit(owners, s.nodes)
	if !s.within(40*time.Second, func() bool { s.acceptLoss("--yes", "--serve-older"); return s.status().settled() }) {
		s.abort("the loss could not be accepted")
	}
	s.settle()
	forAll(func(c *client, ledger string) {
		r, outcome := c.raw(c.fixed, "MGET", ledger+"a", second[ledger]), "half"
		if r.isError() {
			outcome = r.words(nil)[0]
		} else if s.expect(r.items[0].number()+r.items[1].number() == 0, "P98", "after accept-loss, the two keys of %s are served as %v", ledger, r.words(nil)) {
			outcome = []string{"whole", "gone"}[count(r.items[0].kind == '_')]
		}
		mu.Lock()
		defer mu.Unlock()
		outcomes[outcome]++
	})
	if s.say("the ledgers are %v", outcomes); outcomes["whole"] == len(ledgers) {
		s.abort("the loss took no transfer")
	}
}

// interruptRestores restores lists that are too large for one request. Whenever no restore runs, each must be whole or absent.
func (s *scene) interruptRestores() {
	const cluster, length = "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002", 1500
	slot, c := s.busySlot(), s.newClient(proxied)
	defer c.close()
	var keys, elements []string
	for i := range length {
		elements = append(elements, padded(fmt.Sprint("e", i), 1000))
	}
	for i := range 6 {
		keys = append(keys, fmt.Sprint(tags[slot], "other-restored", i))
		for part := range slices.Chunk(elements, 100) {
			if r := c.raw(c.fixed, append([]string{"RPUSH", keys[i]}, part...)...); r.isError() {
				s.abort("the lists could not be written: %s", r.text)
			}
		}
	}
	output, code := s.tool(2*time.Minute, "snapshot", "--cluster", cluster, "--slots", fmt.Sprint(slot, "-", slot), "--to", s.data+"/snapshot")
	if code != 0 {
		s.abort("snapshot ended with %d: %s", code, output)
	}
	restore := func(timeout time.Duration) (string, int) {
		return s.tool(timeout, "restore", "--cluster", cluster, "--match", "*other-restored*", fmt.Sprintf("%s/snapshot/slots-%05d-%05[2]d.rdb", s.data, slot))
	}
	whole := func(when string) (n int) {
		for _, key := range keys {
			got := c.raw(c.fixed, "LRANGE", key, "0", "-1").words(nil)
			n += count(slices.Equal(got, elements))
			s.expect(len(got) == 0 || slices.Equal(got, elements), "P99", "%s, %s is %s", when, key, summary(got))
		}
		s.say("%s, %d of %d lists are whole", when, n, len(keys))
		return n
	}
	remove := func() { c.raw(c.fixed, append([]string{"DEL"}, keys...)...) }
	remove()
	for timeout := 20 * time.Millisecond; timeout < 20*time.Second; timeout = timeout * 3 / 2 {
		s.fault("kill a restore")
		if restore(timeout); whole("after a restore was killed") > 0 {
			break
		}
	}
	output, code = restore(time.Minute)
	s.expect(code == 0 && whole("after it was run again") == len(keys), "P99", "a restore that was run again ended with %d: %s", code, output)
	remove()
	m, done := s.ownerOf(slot), make(chan bool)
	go func() { parallel(2, keys, func(int, []string) { restore(time.Minute) }); close(done) }()
	s.sleep(50, 300)
	s.crash(m)
	<-done
	whole("after two restores at once")
	output, code = restore(time.Minute)
	s.expect(code == 0 && whole("after a third") == len(keys), "P99", "a restore after two others ended with %d: %s", code, output)
	s.revive(m)
}

// refuseLoss accepts the loss of some disks without --serve-older. Their masters' keys may get -TORN, but every history must stay legal.
func (s *scene) refuseLoss(lost []*proc) {
	owners := s.owners.Load()
	s.lossExpected.Store(true)
	s.crash(lost...)
	s.wipe(lost...)
	s.start(lost...)
	s.sleep(4000, 4000)
	s.onlyRefuses.Store(true)
	s.forfeit(owners, lost)
	if !s.within(40*time.Second, func() bool { s.acceptLoss("--yes"); return len(s.status().Incomplete) == 0 }) {
		s.abort("the loss could not be accepted")
	}
	if s.settle(); s.errorsSeen("-TORN") == 0 {
		s.abort("no key got -TORN")
	}
	m := s.master()
	s.drain(m)
	s.undrain(m)
	s.settle()
	for _, end := range []func(...*proc){s.kill, s.terminate} {
		m = s.master()
		end(m)
		s.sleep(500, 1500)
		s.revive(m)
	}
	s.crash(s.servers()...)
	s.revive(s.servers()...)
}
