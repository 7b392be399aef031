package main

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Riders are further clients, which join the load of some scenarios and so meet every fault of those.

type riders struct {
	started        bool
	lasting, piped *family
	fatSlot        int   // it has thousands of old keys, so that a scan takes many steps in it
	proxy          *proc // a third proxy, which only impatient clients use, so that it may be stopped at any time
	rewriting      atomic.Int32

	mu   sync.Mutex
	last []lastValue
	met  map[string]int
}

// A lastValue is what a key outside the record must hold at the end.
type lastValue struct{ key, value, promises, why string }

func (r *riders) expectAtEnd(v lastValue) { r.mu.Lock(); r.last = append(r.last, v); r.mu.Unlock() }

func (r *riders) meet(what string) { r.mu.Lock(); r.met[what]++; r.mu.Unlock() }

// mustHave ends a scenario in error if the riders never met what it is there for.
func (r *riders) mustHave(s *scene, whats ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, what := range whats {
		if r.met[what] == 0 {
			s.abort("there were no %s", what)
		}
	}
}

func (s *scene) judgeLastValues() {
	if !s.riders.started {
		return
	}
	s.say("the riders met %v", s.riders.met)
	file, err := os.Create(s.dir + "/last-values.txt")
	s.must(err)
	defer file.Close()
	c := s.newClient(proxied)
	defer c.close()
	// Only a key that may be missing is read alone.
	sound := slices.DeleteFunc(slices.Clone(s.riders.last), func(v lastValue) bool { return s.isMissing(v.key) })
	batches := slices.Collect(slices.Chunk(sound, 100))
	for _, v := range s.riders.last {
		if s.isMissing(v.key) {
			batches = append(batches, []lastValue{v})
		}
	}
	for _, batch := range batches {
		cmd := []string{"MGET"}
		for _, v := range batch {
			cmd = append(cmd, v.key)
		}
		r := c.raw(c.fixed, cmd...)
		if r.isError("UNAVAILABLE") && s.isMissing(batch[0].key) {
			continue
		} else if len(r.items) != len(batch) {
			s.broke(s.scenario.promises, "%d keys from %s on cannot be read at the end: %s", len(batch), batch[0].key, r.text)
			return
		}
		for i, v := range batch {
			fmt.Fprintf(file, "%s is %q: %s\n", v.key, r.items[i].text, v.why)
			s.expect(r.items[i].text == v.value, v.promises, "%s is %q and not %q: %s", v.key, r.items[i].text, v.value, v.why)
		}
	}
}

func (s *scene) loadForRiders() {
	r, old := &s.riders, len(s.cold.groups)
	r.met, r.fatSlot = map[string]int{}, s.rng.IntN(slotCount/stillEvery)*stillEvery
	r.lasting = &family{kind: "lasting", promises: "P23 P85"}
	r.piped = &family{kind: "piped", promises: "P86", command: oneOf("SET a u", "SET a u GET", "APPEND a u", "APPEND a u", "GET a")}
	for range 3000 {
		s.newGroup(s.cold, r.fatSlot, 0)
		s.newGroup(r.piped, s.busySlot(), 0)
	}
	for range 600 {
		s.newGroup(r.lasting, s.busySlot(), 0)
	}
	if missed := s.each(slices.Concat(s.cold.groups[old:], r.piped.groups, r.lasting.groups), time.Minute, func(c *client, g *group) *op {
		if g.family == r.lasting {
			return c.setForAnHour(g)
		}
		return g.op(c.fill(g, "SET a u")...)
	}); len(missed) > 0 {
		s.abort("the data could not be loaded: %v", missed[0])
	}
}

func (c *client) setForAnHour(g *group) *op {
	return g.op(c.fill(g, "SET a u PXAT "+strconv.Itoa(unixMilli(now()+time.Hour)))...)
}

func (s *scene) startRiders() {
	s.riders.started, s.riders.proxy = true, s.newProxy(2)
	for range 8 {
		s.worker(direct, 8*time.Millisecond, s.impatientClient(false))
	}
	for range 4 {
		s.worker(stale, 40*time.Millisecond, s.stockPipeline)
		s.worker(proxied, 40*time.Millisecond, s.renameTwice)
	}
	s.worker(persistent, 10*time.Millisecond, func(c *client) {
		if g := c.any(s.riders.lasting.groups); c.rng.IntN(4) == 0 {
			c.do(c.setForAnHour(g))
		} else {
			c.do(g.whole(c))
		}
	})
	s.worker(proxied, 50*time.Millisecond, s.checkLifetime)
	s.worker(proxied, 20*time.Millisecond, s.repeater("P100", slices.DeleteFunc(slices.Clone(s.hot), func(g *group) bool { return g.kind != "counter" })))
	for _, m := range []mode{direct, proxied} {
		s.worker(m, 500*time.Millisecond, func(c *client) { s.newWalk(c, "CLUSTERSCAN").finish() })
	}
}

func (c *client) otherKey(kind string) (key string, slot int) {
	slot = c.rng.IntN(slotCount/stillEvery)*stillEvery + 1
	return tags[slot] + "other-" + kind + c.unique(), slot
}

// impatientClient writes "old" to one key after another. If no reply comes in time, it closes its connection and writes "new"
// at the same process or at another. Now and then it closes at once. If its requests span slots,
// it sends them to the traders' proxies.
func (s *scene) impatientClient(spansSlots bool) func(*client) {
	const setOld = "return redis.call('SET', KEYS[1], 'old')"
	var keys [64]string
	var slots [64]int
	return func(c *client) {
		i := c.rng.IntN(len(keys))
		if keys[i] == "" {
			keys[i], slots[i] = c.otherKey("late")
		}
		key, slot := keys[i], slots[i]
		place := func(n int) string {
			if spansSlots && n < 3 {
				return s.traders.proxies[n].clientAddr
			}
			return []*proc{s.proxies[0], s.proxies[1], s.riders.proxy, s.ownerOf(slot)}[n].clientAddr
		}
		first, second, shape := c.rng.IntN(4-count(spansSlots)), c.rng.IntN(4), c.rng.IntN(8)
		addr, timeout := place(first), time.Duration([]int{22, 30, 50, 80, 150, 300}[c.rng.IntN(6)])*time.Millisecond
		if c.rng.IntN(12) == 0 {
			timeout, second, shape = 0, first, c.rng.IntN(3)
		}
		// From feature level 9 on, neither the wait nor the place of the newer write matters.
		isAnywhere := !s.isAtLowLevel() && s.proxies[0].bin == s.bin && s.proxies[1].bin == s.bin
		if isAnywhere && c.rng.IntN(8) == 0 {
			timeout, second = time.Duration([]int{0, 0, 1, 5}[c.rng.IntN(4)])*time.Millisecond, c.rng.IntN(4)
		}
		set := []string{"SET", key, "old"}
		requests := [][][]string{
			{set},
			{{"MULTI"}, set, {"EXEC"}},
			{{"EVAL", setOld, "1", key}},
			{{"GET", key}, set},
			{set, {"QUIT"}},
			{{"WATCH", key + "w"}, {"MULTI"}, set, {"EXEC"}},
			{{"EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(setOld))), "1", key}},
			{{"MULTI"}, {"EVAL", "return redis.call('SET', ARGV[1], 'old')", "0", key}, {"EXEC"}},
		}[shape]
		promises := map[bool]string{true: "P81", false: "P89"}[timeout > 0]
		if spansSlots {
			requests, promises = c.lateTrades(key)[shape], promises+" P124"
		}
		isNew := c.conns[addr] == nil
		cn, err := c.connect(addr)
		if err != nil || s.riders.rewriting.Load() > 200 {
			return
		}
		if isNew { // a write on a connection that has yet to be accepted is one that the network delays
			_, err = cn.call(300*time.Millisecond, "PING")
		}
		sent, replies := err == nil, 0
		if sent {
			for _, request := range requests {
				cn.send(request...)
			}
			cn.SetDeadline(time.Time{})
			err = cn.out.Flush()
		}
		from, firstTick := now(), ticks()
		for ; err == nil && replies < len(requests); replies += count(err == nil) {
			cn.SetDeadline(time.Now().Add(timeout))
			_, err = cn.read()
		}
		if err == nil && requests[len(requests)-1][0] != "QUIT" {
			return
		}
		if timeout > 0 && err != nil && c.rng.IntN(2) == 0 { // a program takes a moment from its timeout to its close
			time.Sleep(time.Duration(c.rng.IntN(15_000)) * time.Microsecond)
		}
		hasGivenUp, unread := sent && errors.Is(err, os.ErrDeadlineExceeded) && cn.unsent() == 0, cn.queued(syscall.TIOCINQ)
		waited := ticks() - firstTick
		cn.hangUp()
		if delete(c.conns, addr); err != nil {
			keys[i] = ""
		}
		if !hasGivenUp {
			return
		}
		why := fmt.Sprintf("%v went to %s at %.4f and had %d replies; after a timeout of %v the client closed at %.4f, with %d bytes unread, after %v of ticks",
			requests, addr, from.Seconds(), replies, timeout, now().Seconds(), unread, waited)
		s.riders.rewriting.Add(1)
		s.workers.Add(1)
		go func() {
			defer s.workers.Done()
			defer s.riders.rewriting.Add(-1)
			next := place(second)
			if !s.within(20*time.Second, func() bool { next = place(second); return ask(next, patience, "SET", key, "new").text == "OK" }) {
				return
			}
			why += fmt.Sprintf(`; %s acknowledged "new" at %.4f`, next, now().Seconds())
			if timeout > 0 {
				if s.riders.meet("clients that gave up"); waited < 7*time.Millisecond {
					s.riders.meet("of those, within one tick") // the manual excuses them, and the audit does not
				}
				s.riders.expectAtEnd(lastValue{key, "new", promises, why})
			} else if isAnywhere || next == addr && !s.isMortal(addr) { // a proxy that has restarted is another process
				s.riders.meet("clients that closed at once")
				s.riders.expectAtEnd(lastValue{key, "new", promises, why})
			}
		}()
	}
}

// stockPipeline sends one master a pipeline in a single packet. As the libraries do, it sends again only the commands that got
// -MOVED or -TRYAGAIN, one by one, and takes any other error as final. What succeeds must have done so in the pipeline's order.
func (s *scene) stockPipeline(c *client) {
	var ops []*op
	addr := c.addrOf(c.any(s.riders.piped.groups).slot)
	for range 100 {
		if g := c.any(s.riders.piped.groups); c.addrOf(g.slot) == addr && g.doubts.Load() == 0 && len(ops) < 40 {
			for range 1 + c.rng.IntN(3) {
				ops = append(ops, g.op(g.command(c, g)...))
			}
		}
	}
	if len(ops) == 0 {
		return
	}
	c.rng.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
	for _, o := range ops {
		o.client = c.name + " (stock)"
	}
	c.attempt(addr, ops, 10*time.Second)
	got := func(o *op, codes ...string) bool { return reply{kind: '-', text: o.err}.isError(codes...) }
	refusals := map[int]*op{}
	var tryAgain *op
	for _, o := range ops {
		ahead := refusals[o.group.slot]
		if ahead == nil && o.writes() {
			ahead = tryAgain
		}
		if ahead != nil {
			s.riders.meet("commands behind a -" + strings.Fields(ahead.err)[0])
			s.expect(o.outcome != answered, "P86", "%v overtook %v", o, ahead)
		}
		if refusals[o.group.slot] == nil && got(o, "TRYAGAIN", "MOVED", "UNAVAILABLE") {
			refusals[o.group.slot] = o
		}
		if tryAgain == nil && got(o, "TRYAGAIN") {
			tryAgain = o
		}
	}
	last := map[*group]*op{}
	for _, o := range ops {
		for tries := 0; tries < 5 && got(o, "TRYAGAIN", "MOVED") && !s.stopped.Load(); tries++ {
			time.Sleep(time.Duration(tries) * 25 * time.Millisecond)
			c.attempt(c.addrOf(o.group.slot), []*op{o}, 10*time.Second)
		}
		if o.outcome == answered {
			o.after, last[o.group] = last[o.group], o
		}
		o.record()
	}
	clear(c.owners)
}

// renameTwice has one client rename "old" across slots, while another writes "new" to the source and renames that too.
// In every order of those commands, the destination ends as "new".
func (s *scene) renameTwice(c *client) {
	source, _ := c.otherKey("staging")
	destination, _ := c.otherKey("live")
	if c.raw(c.fixed, "SET", source, "old").text != "OK" {
		return
	}
	from, first := now(), make(chan reply)
	go func() { first <- ask(s.proxies[len(source)%2].clientAddr, patience, "RENAME", source, destination) }()
	time.Sleep(time.Duration(c.rng.IntN(4000)) * time.Microsecond)
	set, second := c.raw(c.fixed, "SET", source, "new"), c.raw(c.fixed, "RENAME", source, destination)
	replies := []reply{<-first, second}
	if set.text != "OK" {
		return
	}
	why := fmt.Sprintf("from %.4f to %.4f, two RENAMEs of %s got %q and %q", from.Seconds(), now().Seconds(), source, replies[0].text, second.text)
	if !slices.ContainsFunc(replies, func(r reply) bool { return r.isError() && !r.isError("ERR no such key") }) {
		s.riders.meet("renames at once")
		s.riders.expectAtEnd(lastValue{destination, "new", "P40 P92", why})
	} else if left, moved := c.raw(c.fixed, "GET", source), c.raw(c.fixed, "GET", destination); !left.isError() && !moved.isError() {
		s.riders.meet("renames that failed")
		s.expect(left.text == "new" || moved.text == "new", "P40 P92", "the newer value is under neither name: %s", why)
	}
}

// checkLifetime expects a relative lifetime to be counted from the right time, to within the errors that the scenario excuses.
func (s *scene) checkLifetime(c *client) {
	key, _ := c.otherKey("hour")
	from := now()
	if c.raw(c.fixed, "SET", key, "x", "EX", "3600").text != "OK" {
		return
	}
	set := now()
	if r := c.raw(c.fixed, "PEXPIRETIME", key); !r.isError() {
		slack := max(s.clockError.early, s.clockError.late)
		earliest, latest := unixMilli(from+time.Hour)-slack, unixMilli(set+time.Hour)+slack
		s.expect(earliest <= r.number() && r.number() <= latest, "P85", "%s got an hour to live at %.3f, and its PEXPIRETIME is %s, not about %d", key, from.Seconds(), r.text, unixMilli(from+time.Hour))
	}
	c.raw(c.fixed, "DEL", key)
}
