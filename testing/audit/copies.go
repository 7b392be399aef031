package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The tools that keep copies: mirror, archive and follow. Their own comparisons are not believed.

const seedNodes, valkeyAddr = "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002", "127.0.0.1:6500"

func (s *scene) startValkey() {
	p := s.newProc("valkey", "", "--port", "6500", "--bind", "127.0.0.1", "--save", "", "--dir", s.data+"/valkey", "--repl-diskless-sync-delay", "0")
	p.bin, p.clientAddr = s.repo+"/target/tools/valkey-server", valkeyAddr
	s.launchProxy(p)
}

func (s *scene) startCopier(name string, args ...string) *proc {
	p := s.newProc(name, "", append(args, "--cluster", seedNodes)...)
	s.launch(p)
	return p
}

// awaitCopies crashes a master during the first copy, and then lets the load rest until each tool has its share of the slots.
func (s *scene) awaitCopies(tools ...*proc) {
	s.sleep(1000, 2000)
	s.interruptTrade(0)
	done := fmt.Sprintf("%[1]d/%[1]d slots", slotCount/len(tools))
	s.quietly(func() {
		for _, p := range tools {
			if !s.within(3*time.Minute, func() bool { return !p.running() || len(s.logLines(p, done)) > 0 }) || !p.running() {
				s.abort("%v has not copied its slots", p)
			}
		}
	})
}

// sometimesKill returns a step that may kill one of these tools, and then runs the same command again.
func (s *scene) sometimesKill(tools ...*proc) func() {
	return func() {
		if hit := s.some(1, tools); s.rng.IntN(2) == 0 {
			s.crash(hit...)
			s.start(hit...)
		}
	}
}

// endHistories stops the load and reads everything, so that later reads can be of a copy.
func (s *scene) endHistories() {
	s.stopLoad()
	s.readAll(s.scenario.promises, "the cluster", "")
	s.judgeLastValues()
	s.riders.last = nil
}

// readAll records a read of every key, at the masters or at one address.
func (s *scene) readAll(promises, what, addr string) {
	missed := s.each(s.groups, time.Minute, func(c *client, g *group) *op { c.fixed = addr; return g.whole(c) })
	if s.readAsOf != nil { // the other slots of an untied group may each be of their own instant
		untied := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool { return g.spread == nil || g.isTied })
		for _, letter := range []string{"b", "c"} {
			missed = append(missed, s.each(untied, time.Minute, func(c *client, g *group) *op { return g.op(g.readOf(c, letter)...) })...)
		}
	}
	s.expect(len(missed) == 0, promises, "%d groups of %s cannot be read, such as %v", len(missed), what, missed[:min(1, len(missed))])
}

// mirrorUnderFaults reads the finished copy as if it were the cluster, so it must fit the end of every history.
func (s *scene) mirrorUnderFaults() {
	s.startValkey()
	mirror := s.startCopier("mirror", "mirror", "--to", "redis://"+valkeyAddr)
	s.awaitCopies(mirror)
	s.interruptEachTrade(s.sometimesKill(mirror))
	s.endHistories()
	s.crash(mirror)
	output, code := s.tool(3*time.Minute, append(mirror.args, "--finish")...)
	if s.expect(code == 0, "P147", "mirror --finish ended with %d: %s", code, output) {
		s.say("the copy is read from now on")
		s.readAll("P147", "the mirror", valkeyAddr)
	}
}

// rewindTrades has two archivers share the slots, and rewinds to seconds at which faults were being made.
func (s *scene) rewindTrades() {
	folder := s.data + "/archive"
	var archivers []*proc
	for i, slots := range []string{"0-8191", "8192-16383"} {
		archivers = append(archivers, s.startCopier(fmt.Sprint("archiver", i), "archive", "--to", folder, "--slots", slots))
	}
	s.awaitCopies(archivers...)
	s.sleep(4000, 4000)
	from := now()
	s.interruptEachTrade(s.sometimesKill(archivers...))
	lasted := now() - from
	s.endHistories()
	s.sleep(3000, 3000)
	s.crash(archivers...)
	s.forgetDeadlines()
	rewinds := 0
	for _, second := range s.rng.Perm(int(lasted.Seconds())) {
		at := began.Add(from + time.Duration(second)*time.Second).Truncate(time.Second)
		output, code := s.tool(2*time.Minute, "restore", "--cluster", seedNodes, folder, "--at", at.UTC().Format(time.RFC3339), "--replace")
		if s.say("the rewind to %.3f ended with %d: %s", at.Sub(began).Seconds(), code, strings.Join(strings.Fields(output), " ")); code != 0 && strings.Contains(output, "nearest") {
			continue
		}
		s.expect(code == 0, "P148", "restore --at ended with %d: %s", code, output)
		s.readAsOf = &stretch{at.Sub(began) - time.Second, at.Sub(began) + time.Second}
		s.readAll("P148", "a rewind", "")
		if rewinds++; rewinds == 5 {
			return
		}
	}
	s.abort("the archive has only %d of the seconds", rewinds)
}

// forgetDeadlines leaves out the groups that may have expired since a copy was made.
func (s *scene) forgetDeadlines() {
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool { return g.kind == "expiring" || g.kind == "fields" })
}

// followUnderFaults follows a Valkey into twelve slots that the load leaves empty. No command but the reads can be repeated without a trace.
func (s *scene) followUnderFaults() {
	const slots = 12
	s.startValkey()
	first := s.busySlot() + 3
	key := func(kind string, n int) string { return fmt.Sprint(tags[first+n%slots], "other-", kind, n) }
	reads := map[string]string{"count": "GET %s", "text": "GET %s", "list": "LRANGE %s 0 -1", "hash": "HGETALL %s", "set": "SMEMBERS %s", "board": "ZRANGE %s 0 -1 WITHSCORES", "lease": "PEXPIRETIME %s"}
	for range 4 {
		s.worker(direct, 5*time.Millisecond, func(c *client) {
			some := func(kind string) string { return key(kind, c.rng.IntN(5*slots)) }
			cmds := [][]string{{"INCR", some("count")}, {"APPEND", some("text"), c.unique()}, {"RPUSH", some("list"), c.unique()}, {"LMOVE", some("list"), some("list"), "LEFT", "RIGHT"},
				{"HINCRBY", some("hash"), some(""), "1"}, {"SADD", some("set"), c.unique(), c.unique()}, {"SPOP", some("set")}, {"ZINCRBY", some("board"), "1", some("")},
				{"SET", some("lease"), "x", "EX", "3600"}, {"EVAL", "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2])", "2", some("count"), some("count")}}
			c.raw(valkeyAddr, cmds[c.rng.IntN(len(cmds))]...)
		})
	}
	s.sleep(2000, 2000)
	follower := s.startCopier("follower", "follow", "--from", "redis://"+valkeyAddr, "--slots", fmt.Sprint(first, "-", first+slots-1))
	s.interruptEachTrade(s.sometimesKill(follower), func() {
		if m := s.ownerOf(first); slices.Contains(s.living(), m) {
			[]func(...*proc){s.kill, s.pause, s.isolate, s.terminate}[s.rng.IntN(4)](m)
			s.sometimesKill(follower)()
			s.sleep(200, 1200)
			s.resume(m)
			s.start(m)
			s.sleep(1000, 1000)
		}
	})
	s.stopLoad()
	s.crash(follower)
	output, code := s.tool(2*time.Minute, append(follower.args, "--finish")...)
	s.expect(code == 0, "P149", "follow --finish ended with %d: %s", code, output)
	c := s.newClient(proxied)
	defer c.close()
	difference := func() string {
		for kind, read := range reads {
			for n := range 5 * slots {
				cmd := strings.Fields(fmt.Sprintf(read, key(kind, n)))
				if theirs, ours := summarize(cmd, c.raw(valkeyAddr, cmd...)), summarize(cmd, c.raw(c.fixed, cmd...)); theirs != ours {
					return fmt.Sprintf("%v gives %q at the source, and %q in the copy", cmd, theirs, ours)
				}
			}
		}
		return ""
	}
	text := difference()
	s.expect(text == "", "P149", "%s", text)
	c.raw(c.fixed, "INCR", key("count", 0))
	s.mustCatch("a change that was applied twice", difference() != "")
}
