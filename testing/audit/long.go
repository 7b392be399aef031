package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Long requests. A tally is one number that is kept in many places: a counter, every field of a hash that is larger than a segment,
// every score of a sorted set, and words all over a string of 64 MiB. A write adds to all of them, and a read looks at some or all.
// The record holds these as INCRBY and GET of the counter, so half a request, or one that ran twice, makes a history illegal.

const (
	tallyItems    = 12000
	tallyWords    = 64
	longestString = 64 << 20
)

// The scripts' keys are the counter, the hash, the string, the sorted set, a sorted set of ones, and a name for a copy.
const (
	makeTally = `for i = 1, ARGV[2] do
  redis.call('HSET', KEYS[2], ARGV[3] .. i, 0); redis.call('ZADD', KEYS[4], 0, i); redis.call('ZADD', KEYS[5], 1, i)
end
return redis.call('INCRBY', KEYS[1], 0)`
	readScores = `local low, high = redis.call('ZRANGE', KEYS[4], 0, 0, 'WITHSCORES'), redis.call('ZRANGE', KEYS[4], ARGV[2] - 1, -1, 'WITHSCORES')
local seen = {low[2] or 'no scores', #high == 2 and high[2] or 'a wrong number of scores'}
`
	addToScores = "redis.call('ZUNIONSTORE', KEYS[4], 2, KEYS[4], KEYS[5], 'WEIGHTS', 1, ARGV[1])\n" + readScores
	addToTally  = addToScores + `local function see(n) if n ~= seen[#seen] and #seen < 20 then seen[#seen+1] = n end end
see(redis.call('INCRBY', KEYS[1], ARGV[1]))
for i = 1, ARGV[2] do see(redis.call('HINCRBY', KEYS[2], ARGV[3] .. i, ARGV[1])) end
for i = 4, #ARGV do see(redis.call('BITFIELD', KEYS[3], 'INCRBY', 'i64', ARGV[i], ARGV[1])[1]) end
`
	replaceByCopies = "for i = 2, 3 do redis.call('COPY', KEYS[i], KEYS[6]); redis.call('RENAME', KEYS[6], KEYS[i]) end\n"
)

var fieldPrefix = strings.Repeat("f", 100)

// wordOffset is in bits. The last word ends the longest string.
func wordOffset(i int) string { return strconv.Itoa((i+1)*longestString/tallyWords*8 - 64) }

func (g *group) tallyScript(text, amount string) []string {
	cmd := []string{"EVAL", text, "6", g.key("a"), g.key("b"), g.key("c"), g.key("other-scores"), g.key("other-ones"), g.key("other-copy"), amount, strconv.Itoa(tallyItems), fieldPrefix}
	for i := range tallyWords {
		cmd = append(cmd, wordOffset(i))
	}
	return cmd
}

func (c *client) writeTally(g *group) *op {
	amount := strconv.Itoa(1 + c.rng.IntN(1_000_000))
	o := g.op("INCRBY", g.key("a"), amount)
	if kind := c.rng.IntN(3); kind < 2 {
		o.sentAs = [][]string{g.tallyScript(addToTally+strings.Repeat(replaceByCopies, kind)+"return seen", amount)}
		return o
	}
	o.sentAs = [][]string{{"MULTI"}, o.cmds[0], g.tallyScript(addToScores+"return seen", amount)}
	for i := range tallyItems {
		o.sentAs = append(o.sentAs, []string{"HINCRBY", g.key("b"), fieldPrefix + strconv.Itoa(i+1), amount})
	}
	for i := range tallyWords {
		o.sentAs = append(o.sentAs, []string{"BITFIELD", g.key("c"), "INCRBY", "i64", wordOffset(i), amount})
	}
	o.sentAs = append(o.sentAs, []string{"EXEC"})
	return o
}

func (c *client) readTally(g *group, isWhole bool) *op {
	o, words := g.op("GET", g.key("a")), []string{"BITFIELD_RO", g.key("c")}
	for i := range tallyWords {
		words = append(words, "GET", "i64", wordOffset(i))
	}
	field := func() string { return fieldPrefix + strconv.Itoa(1+c.rng.IntN(tallyItems)) }
	reads := [][]string{o.cmds[0], words, {"HMGET", g.key("b"), field(), field(), field()}, g.tallyScript(readScores+"return seen", "0")}
	if o.sentAs = [][]string{reads[c.rng.IntN(len(reads))]}; isWhole {
		o.sentAs = slices.Concat([][]string{{"MULTI"}}, reads, [][]string{{"HVALS", g.key("b")}, {"EXEC"}})
	}
	return o
}

// agreed reduces a reply to its distinct words. For a whole tally that is one number.
func (r reply) agreed() reply {
	words := r.words(nil)
	slices.Sort(words)
	return reply{kind: '+', text: strings.Join(slices.Compact(words), " ")}
}

// startLongRequests adds tallies to the load, and strings of up to so many bytes.
func (s *scene) startLongRequests(stringSize int) {
	tallies := &family{kind: "tally", promises: "P114 P115"}
	long := &family{kind: "long", promises: "P117", command: oneOf("SET a V", "SET a V", "GET a", "GET a", "GET b", "COPY a b REPLACE", "RENAME b a")}
	for range 5 {
		if g := s.newGroup(tallies, s.busySlot(), tallyItems); s.trades {
			s.spreadOut(g)
		}
	}
	for _, size := range []int{3 << 20, stringSize} {
		if g := s.newGroup(long, s.busySlot(), size); s.trades {
			s.spreadOut(g)
		}
	}
	if missed := s.each(slices.Concat(tallies.groups, long.groups), time.Minute, func(c *client, g *group) *op {
		if c.timeout = patience; g.family == long {
			return g.op("SET", g.key("a"), padded(c.unique(), g.size))
		}
		o := g.op("INCRBY", g.key("a"), "0")
		o.sentAs = [][]string{g.tallyScript(makeTally, "0")}
		return o
	}); len(missed) > 0 {
		s.abort("the data could not be loaded: %v", missed[0])
	}
	s.long = slices.Concat(tallies.groups, long.groups)
	do := func(c *client, o *op) {
		if c.timeout = patience; c.mode != proxied && stringSize < longestString { // the longest take seconds to save
			c.timeout = 4 * time.Second
		}
		if c.do(o); o.writes() {
			s.riders.meet("long writes" + []string{" that were refused", " in doubt", ""}[o.outcome] + strings.Repeat(" after a retry", count(o.attempts > 1)))
		}
		o.sentAs = nil // the record would otherwise keep megabytes for each transaction
	}
	for _, m := range []mode{direct, once, proxied} {
		s.worker(m, 100*time.Millisecond, func(c *client) { do(c, c.writeTally(c.any(tallies.groups))) })
		s.worker(m, 10*time.Millisecond, func(c *client) { do(c, c.readTally(c.any(tallies.groups), c.rng.IntN(20) == 0)) })
		s.worker(m, 700*time.Millisecond, func(c *client) { do(c, c.request(c.any(long.groups))) })
	}
}

// busyWithLongRequest returns a master that has one under way, if there is one soon.
func (s *scene) busyWithLongRequest() *proc {
	g := s.long[s.rng.IntN(len(s.long))]
	for end, streak := now()+3*time.Second, 0; streak < 15 && now() < end; time.Sleep(time.Millisecond) {
		streak = (streak + 1) * count(g.pending.Load() > 0)
	}
	s.sleep(0, 80)
	return s.ownerOf(g.slot)
}

func (s *scene) interruptLongRequests(stringSize, rounds int) {
	s.startLongRequests(stringSize)
	for round := range rounds {
		m := s.busyWithLongRequest()
		hit := []*proc{m}
		switch round % 6 {
		case 0:
			s.kill(m)
		case 1:
			s.blink(m)
			s.blink(s.busyWithLongRequest())
		case 2:
			s.fault("drain", m)
			s.tool(1500*time.Millisecond, "drain", m.name)
			s.undrain(m)
		case 3:
			hit = append(hit, s.headBackups(m)[0])
			s.kill(hit...)
			s.wipe(hit...)
		case 4:
			s.crash(m)
			s.sleep(100, 400)
			if next := s.busyWithLongRequest(); next != m {
				hit = append(hit, next)
				s.crash(next)
			}
		case 5:
			hit = s.nodes
			s.crash(hit...)
		}
		s.sleep(500, 1200)
		if s.start(hit...); round%6 >= 2 {
			s.sleep(1000, 1000)
			s.quietly(s.settle)
		}
	}
	s.riders.mustHave(s, "long writes", "long writes after a retry")
}

// killScripts ends an endless script that has written, and with it whatever long scripts the load has under way.
func (s *scene) killScripts() {
	s.killsScripts.Store(true)
	s.startLongRequests(4 << 20)
	proxy, killed := s.proxies[0].clientAddr, 0
	for round := range 12 {
		m := s.busyWithLongRequest()
		addr, key := []string{m.clientAddr, proxy}[round%2], fmt.Sprint(s.tagOf(m), "other-killed", round)
		if r := ask(proxy, patience, "SET", key, "old"); r.text != "OK" {
			s.abort("%s could not be written: %s", key, r.text)
		}
		ended := make(chan reply, 1)
		go func() {
			ended <- ask(addr, patience, "EVAL", "redis.call('SET', KEYS[1], 'new') while true do end", "1", key)
		}()
		s.sleep(500, 1000)
		read, write := ask(addr, 5*time.Second, "GET", key), ask(addr, 5*time.Second, "SET", key+"-neighbour", "x")
		if !read.isError("MOVED", "TRYAGAIN") && !write.isError("MOVED", "TRYAGAIN") {
			s.expect(read.text == "old" && write.text == "OK", "P116", "beside an endless script at %s, its key read as %q, and a write to its slot got %q", addr, read.text, write.text)
		}
		s.fault("SCRIPT KILL at " + addr)
		s.expect(s.within(10*time.Second, func() bool { ask(addr, 5*time.Second, "SCRIPT", "KILL"); return len(ended) > 0 }), "P118", "SCRIPT KILL at %s has not ended a script in 10 s", addr)
		r, left := <-ended, ask(proxy, patience, "GET", key)
		killed += count(r.isError(scriptKilled))
		s.say("the script got %q", r.text)
		s.expect(r.isError() && left.text == "old", "P118", "a killed script got %q, and left %s as %q", r.text, key, left.text)
		if round%4 == 3 {
			s.crash(m)
			left = ask(proxy, patience, "GET", key)
			s.expect(left.text == "old", "P118", "after a crash, the key %s of a killed script is %q", key, left.text)
			s.start(m)
			s.quietly(s.settle)
		}
	}
	if killed == 0 {
		s.abort("no script was killed")
	}
	keys := map[string]bool{}
	for _, key := range ask(proxy, patience, "KEYS", "*").words(nil) {
		keys[key] = true
	}
	s.judgeScan("P25", "KEYS through the proxy", keys, s.cold.groups)
}

const scriptKilled = "ERR Script killed"
