package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Requests across slots. Their groups have keys in several slots, so the usual search checks that they are strictly serializable.

type traders struct {
	groups  []*group
	proxies []*proc // only the traders use these
	steady  *proc   // the one of them that is never killed
}

const firstTradersProxy = 3

// isMortal says whether the process at this address is a proxy that may be killed at any time.
func (s *scene) isMortal(addr string) bool {
	return addr == fmt.Sprint("127.0.0.1:", 6400+firstTradersProxy) || addr == fmt.Sprint("127.0.0.1:", 6401+firstTradersProxy)
}

// newWorker is a worker that sends commands which a proxy of the last release does not know.
func (s *scene) newWorker(m mode, rest time.Duration, step func(c *client)) {
	s.worker(m, rest, func(c *client) {
		if m == proxied {
			c.fixed = s.traders.steady.clientAddr
		}
		step(c)
	})
}

// judgeLocks expects that no request was still being retried when the load was abandoned, 20 s after the cluster had healed.
func (s *scene) judgeLocks() {
	for _, g := range s.groups {
		for _, o := range g.ops {
			if o.outcome != answered && o.ret > now()-5*time.Second && s.abandoned.Load() {
				s.broke("P123", "20 s after the last fault had healed, a request still failed: %v (%s)", o, s.dump(g))
			}
		}
	}
	s.kept("P123")
}

func (s *scene) spreadOut(g *group) {
	name := strings.TrimPrefix(g.name, tags[g.slot])
	g.spread = []string{g.name + "a", tags[s.busySlot()] + name + "b", tags[[]int{g.slot, s.busySlot(), s.busySlot()}[s.rng.IntN(3)]] + name + "c"}
}

// sharesKeyWith says whether a proxy must keep two pipelined requests in order.
func (o *op) sharesKeyWith(other *op) bool {
	return other != nil && slices.ContainsFunc(o.group.spread, func(key string) bool {
		return slices.Contains(slices.Concat(o.cmds...), key) && slices.Contains(slices.Concat(other.cmds...), key)
	})
}

func tradedFamilies() []*family {
	trade := &family{kind: "trade", sizes: []int{0}, command: oneOf("MGET a b c", "MGET a b c", "MGET c b a", "EXISTS b c a", "GET a", "GET b", "GET c", "MSET a u b u c u",
		"MSET c u b u a u", "MSET b u a u c u", "MSETNX b u c u", "SET a u GET", "SET b u", "SET c u", "GETDEL c", "DEL c b", "RENAME a b", "RENAME c a", "COPY b c REPLACE")}
	families := []*family{trade, trade, trade, trade, expiringFields()}
	for _, f := range contended() {
		if f.kind != "register" && f.kind != "expiring" && f.kind != "triple" {
			families = append(families, f)
		}
	}
	for _, f := range families {
		f.promises = "P122"
	}
	return families
}

var ties = map[string][]string{"trade": {"APPEND a u", "APPEND b u", "APPEND c u"}, "hash": {"HSET a m v", "HSET b m v"}, "list": {"RPUSH a v", "RPUSH b v"}}

func (c *client) trade(g *group) *op {
	o := c.request(g)
	if n := c.rng.IntN(8); g.doubts.Load() < 3 && g.kind == "trade" && n == 0 {
		o.form, o.cmds = watched, [][]string{c.fill(g, "MGET a b c"), c.fill(g, "SET b u"), c.fill(g, "SET c u")}[:2+c.rng.IntN(2)]
	} else if g.doubts.Load() >= 5 {
		o = g.whole(c)
	} else if o.form == plain && n < 3 {
		o.form, o.cmds = multi+form(n%2), append(o.cmds, g.command(c, g), g.command(c, g))
	}
	if g.isTied && o.writes() {
		for _, template := range ties[g.kind] {
			o.form, o.cmds = max(o.form, multi), append(o.cmds, c.fill(g, template))
		}
	}
	if o.form == script && c.rng.IntN(3) > 0 {
		for _, i := range c.rng.Perm(3) {
			o.declares = append(o.declares, g.spread[i])
		}
	}
	return o
}

func (s *scene) startTraders() {
	t := &s.traders
	t.proxies = []*proc{s.newProxy(firstTradersProxy), s.newProxy(firstTradersProxy + 1), s.newProxy(firstTradersProxy + 2)}
	t.steady = t.proxies[2]
	families := tradedFamilies()
	for i := range 20 * len(families) {
		f := families[i%len(families)]
		t.groups = append(t.groups, s.newGroup(f, s.busySlot(), f.sizes[s.rng.IntN(len(f.sizes))]))
		s.spreadOut(t.groups[i])
		t.groups[i].isTied = (s.name == "cuts" || s.name == "copies") && ties[f.kind] != nil
	}
	s.startValues()
	for range 18 {
		s.worker(proxied, 8*time.Millisecond, func(c *client) {
			g := c.moving(t.groups)
			if c.fixed = t.proxies[c.rng.IntN(3)].clientAddr; g.pending.Load() >= 5 {
				return
			}
			ops := []*op{c.trade(g)}
			for last := ops[0]; c.rng.IntN(3) == 0 && len(ops) < 3 && last.form != watched; last = ops[len(ops)-1] {
				ops = append(ops, c.trade(g))
			}
			c.do(ops...)
		})
	}
	for range 4 { // these give up early, and send the same ONCE to another proxy
		s.worker(persistent, 10*time.Millisecond, func(c *client) {
			c.doors, c.timeout = t.proxies, time.Duration(30+c.rng.IntN(300))*time.Millisecond
			if o := c.trade(c.moving(t.groups)); o.group.pending.Load() < 5 && o.form != watched && o.cmds[0][0][0] != 'B' {
				c.do(o)
			}
		})
	}
	for range 4 {
		s.worker(direct, 8*time.Millisecond, s.impatientClient(true))
	}
	s.startFunctions()
}

// lateTrades are the requests of an impatient client. The first three are single ones.
func (c *client) lateTrades(key string) [][][]string {
	const setOld = "redis.call('SET', KEYS[1], 'x') return redis.call('SET', KEYS[2] or ARGV[1], 'old')"
	other := fmt.Sprint(tags[c.rng.IntN(slotCount/stillEvery)*stillEvery+1], "other-partner")
	return [][][]string{
		{{"MSET", other, "x", key, "old"}},
		{{"MULTI"}, {"SET", other, "x"}, {"SET", key, "old"}, {"EXEC"}},
		{{"EVAL", setOld, "2", other, key}},
		{{"MSET", key, "old", other, "x"}},
		{{"MGET", other, key}, {"MSET", other, "x", key, "old"}},
		{{"WATCH", other + "w"}, {"MULTI"}, {"SET", key, "old"}, {"EXEC"}},
		{{"EVAL", setOld, "1", other, key}},
		{{"SET", other + c.name, "old"}, {"RENAME", other + c.name, key}},
	}
}

// startFunctions keeps replacing a library. A call must never get an older one than was acknowledged before it.
func (s *scene) startFunctions() {
	var loaded atomic.Int64
	version := 0
	s.worker(proxied, 300*time.Millisecond, func(c *client) {
		code := fmt.Sprintf("#!lua name=audit\nredis.register_function('version', function() return %d end)", version+1)
		if c.raw(s.traders.steady.clientAddr, "FUNCTION", "LOAD", "REPLACE", code).text == "audit" {
			version++
			loaded.Store(int64(version))
		}
	})
	for _, m := range []mode{direct, proxied} {
		s.newWorker(m, 10*time.Millisecond, func(c *client) {
			key, slot := c.otherKey("called")
			addr, least := c.addrOf(slot), int(loaded.Load())
			if r := c.raw(addr, "FCALL", "version", "1", key); least > 0 && (!r.isError() || r.isError("ERR")) {
				s.expect(r.number() >= least, "P134", "at %.3f, %s answered %q after version %d of a library had been acknowledged", now().Seconds(), addr, r.text, least)
			}
		})
	}
}

func (s *scene) tradeCalmly() {
	s.overtakeScripts()
	s.sleep(15000, 15000)
	s.settle()
}

// overtakeScripts pipelines a SET behind a new script, which writes the same key and one of another slot that it has not declared.
func (s *scene) overtakeScripts() {
	cn, err := dial(s.proxies[0].clientAddr, time.Second)
	s.must(err)
	defer cn.Close()
	for i := range 10 {
		slot := s.busySlot()
		key := fmt.Sprint(tags[slot], "other-overtaken", i)
		cn.send("EVAL", "redis.call('SET', KEYS[1], 'old') redis.call('SET', ARGV[1], 'x') return "+strconv.Itoa(i), "1", key, tags[slot+1]+"other-undeclared")
		first, _ := cn.call(patience, "SET", key, "new")
		second, _ := cn.read()
		if r, _ := cn.call(patience, "GET", key); !first.isError() && second.text == "OK" {
			s.expect(r.text == "new", "P126", "a script that uses an undeclared key ran after the SET that was pipelined behind it, so %s is %q", key, r.text)
		}
	}
}

// tradingMasters returns two owners of the keys of a group that is busy now.
func (s *scene) tradingMasters() []*proc {
	owner := func(key string) *proc { return s.ownerOf(slotOf(key[1:strings.Index(key, "}")])) }
	for _, i := range s.rng.Perm(len(s.traders.groups)) {
		g := s.traders.groups[i]
		if pair := []*proc{owner(g.spread[0]), owner(g.spread[1])}; g.pending.Load() > 0 && pair[0] != pair[1] && len(without(pair, s.living()...)) == 0 {
			return s.some(2, pair)
		}
	}
	return s.pair(2)
}

func (s *scene) interruptTrade(kind int) {
	pair, proxy := s.tradingMasters(), s.traders.proxies[s.rng.IntN(2)]
	m, hit := pair[0], append(pair, proxy)
	switch kind % 10 {
	case 0:
		s.crash(m, proxy)
	case 1:
		s.kill(pair...)
		s.wipe(pair...)
	case 2:
		s.blink(m)
		s.blink(pair[1], proxy)
	case 3: // each lives, but neither hears the other
		s.cut([]string{"both", "in", "out"}[s.rng.IntN(3)], pair[:1], pair[1])
		s.sleep(300, 1500)
		s.crash(hit[s.rng.IntN(3)])
	case 4:
		s.pause(proxy)
		s.kill(m)
	case 5:
		s.fault("drain", m)
		s.tool(time.Duration(200+s.rng.IntN(1000))*time.Millisecond, "drain", m.name)
		s.crash(pair[1])
		s.undrain(m)
	case 6:
		s.pause(m)
		s.sleep(10, 200)
		s.crash(pair[1], proxy)
	case 7:
		hit = slices.Concat(s.nodes, s.traders.proxies[:2])
		s.crash(hit...)
	case 8: // promises and verdicts are sent, and not saved
		hit = s.living()
		s.harm(hung, hit...)
		s.sleep(50, 300)
		s.crash(m)
	case 9:
		hit = append(hit, s.activeCoordinator())
		s.isolate(m)
		s.crash(hit[3])
	}
	s.sleep(200, 1200)
	s.resume(hit...)
	s.start(hit...)
	s.sleep(800, 1500)
}

func (s *scene) interruptTrades() {
	for round := range 30 {
		if s.interruptTrade(round); slices.Contains([]int{0, 1, 7}, round%10) {
			s.settle()
		}
	}
	s.settle()
	s.riders.mustHave(s, "clients that gave up")
}

// cutTrades expects a tied group to be of one instant. The slots of any other may each be of their own, so its keys are judged one by one.
func (s *scene) cutTrades() {
	const cluster = "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"
	taken := map[string]*stretch{}
	for i, hit := range []func(...*proc){func(...*proc) {}, s.crash, s.blink, s.terminate, func(ps ...*proc) {
		s.fault("drain", ps...)
		s.tool(time.Second, "drain", ps[0].name)
		s.undrain(ps[0])
	}} {
		folder, during, done := fmt.Sprint(s.data, "/snapshot", i), &stretch{from: now()}, make(chan bool)
		go func() {
			output, code := s.tool(2*time.Minute, "snapshot", "--cluster", cluster, "--to", folder)
			during.to = now()
			done <- s.expect(code == 0, "P72", "snapshot ended with %d: %s", code, output)
		}()
		s.sleep(100, 1500)
		m := s.tradingMasters()[0]
		hit(m)
		if s.start(m); <-done {
			taken[folder] = during
		}
		s.say("the snapshot took %v", during.to-during.from)
		s.settle()
	}
	s.stopLoad()
	s.readAll(s.scenario.promises, "the cluster")
	s.judgeLastValues()
	s.riders.last = nil
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool { return g.kind == "expiring" || g.kind == "fields" })
	for folder, during := range taken {
		if ask(s.proxies[0].clientAddr, time.Minute, "FLUSHALL"); ask(s.proxies[0].clientAddr, time.Minute, "DBSIZE").text != "0" {
			s.abort("FLUSHALL left keys")
		}
		ask(s.proxies[0].clientAddr, time.Minute, "FUNCTION", "FLUSH")
		output, code := s.tool(2*time.Minute, "restore", "--cluster", cluster, folder)
		s.expect(code == 0, "P72", "restore ended with %d: %s", code, output)
		s.readAsOf = during
		s.readAll("P72", "a snapshot")
	}
}

// readAll records a read of every key.
func (s *scene) readAll(promises, what string) {
	missed := s.each(s.groups, time.Minute, func(c *client, g *group) *op { return g.whole(c) })
	if s.readAsOf != nil { // the other slots of an untied group may each be of their own instant
		untied := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool { return g.spread == nil || g.isTied })
		for _, letter := range []string{"b", "c"} {
			missed = append(missed, s.each(untied, time.Minute, func(c *client, g *group) *op { return g.op(g.readOf(c, letter)...) })...)
		}
	}
	s.expect(len(missed) == 0, promises, "%d groups of %s cannot be read, such as %v", len(missed), what, missed[:min(1, len(missed))])
}

// crowdProxy adds clients with small and large replies. Some of them are slow to read, so that their sockets fill up.
func (s *scene) crowdProxy() {
	proxy := s.proxies[0]
	for i := range 240 {
		s.worker(proxied, 20*time.Millisecond, func(c *client) {
			c.fixed = proxy.clientAddr
			g := c.any(s.wide.groups)
			ops := []*op{g.op(g.command(c, g)...), g.whole(c)}
			for range 150 * count(i%80 == 0) {
				ops = append(ops, c.any(s.cold.groups).whole(c))
			}
			if i%80 == 1 {
				ops = append(ops, c.any(s.large.groups).whole(c), g.whole(c))
			}
			c.do(ops...)
		})
	}
	for range 4 {
		s.worker(proxied, 50*time.Millisecond, func(c *client) { c.readLate(proxy.clientAddr) })
		s.worker(direct, 8*time.Millisecond, s.impatientClient(false))
	}
	for round := range 16 {
		s.stall(round)
		s.blink(proxy)
	}
	s.quietly(s.settle)
	ticks := 0
	stats, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", proxy.pid.Load()))
	for _, stat := range stats {
		text, _ := os.ReadFile(stat)
		if f := strings.Fields(string(text)); len(f) > 14 && f[1] == "(send_thread)" {
			ticks += atoi(f[13]) + atoi(f[14])
		}
	}
	if s.say("the send threads ran for %d ticks", ticks); ticks < 10 {
		s.abort("the proxy's send threads were hardly used")
	}
}

// readLate sends a pipeline in small parts, and reads its replies only when the socket is full of them.
func (c *client) readLate(addr string) {
	cn, err := dial(addr, time.Second)
	if err != nil {
		return
	}
	defer cn.Close()
	cn.SetDeadline(time.Now().Add(patience))
	words := make([]string, 600)
	for i := range words {
		words[i] = padded(c.unique(), 20+c.rng.IntN(6000))
		if cn.send("ECHO", words[i]); i%4 == 3 {
			cn.out.Flush()
			time.Sleep(time.Millisecond)
		}
	}
	for i, word := range words {
		if r, err := cn.read(); !c.expect(r.text == word, "P133", "reply %d to a slow reader was %.60q (%v), and not %q", i, r.text, err, word) {
			return
		}
	}
}

// upgradeToTrades takes the order that the changelog gives for proxies with --split-writes.
func (s *scene) upgradeToTrades() {
	for _, p := range slices.Concat(s.coordinators, s.nodes) {
		s.terminate(p)
		p.bin = s.bin
		s.start(p)
		s.sleep(1000, 1500)
	}
	s.settle()
	output, code := s.raiseLevel()
	if !s.expect(code == 0, "P74", "raise-feature-level ended with %d: %s", code, output) {
		return
	}
	s.startsOld = false
	s.startTraders()
	for _, kind := range []int{0, 2, 3, 5, 6} {
		s.interruptTrade(kind)
	}
	s.settle()
	s.restart(0)
	s.settle()
	s.restartProxies(func(p *proc) { p.bin = s.bin }, s.proxies...)
	s.startRiders()
	s.loseTwo()
	s.interruptTrade(7)
	s.settle()
}
