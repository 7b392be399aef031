package main

import (
	"os/exec"
	"slices"
	"strings"
	"time"
)

// keepCopies has a mirror and an archiver follow the traders' load through its faults, and kills them too.
// The mirror's Valkey then answers the last reads of every history. What the archive restores must fit into each at its time.
func (s *scene) keepCopies() {
	const cluster, valkey = "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002", "127.0.0.1:6500"
	folder, to := s.data+"/history", "--to=redis://"+valkey
	s.must(exec.Command(s.repo+"/target/tools/valkey-server", "--bind", "127.0.0.1", "--port", "6500", "--save", "", "--dir", s.data).Start())
	if r := ask(s.proxies[0].clientAddr, patience, "FEED", "ON", "MEMORY", "25"); r.isError() {
		s.abort("FEED ON got %s", r.text)
	}
	tools := []*proc{s.newProc("mirror", "", "mirror", "--cluster", cluster, to), s.newProc("archiver", "", "archive", "--cluster", cluster, "--to", folder)}
	s.launch(tools...)
	if !s.within(2*time.Minute, func() bool {
		time.Sleep(time.Second)
		_, code := s.tool(time.Minute, "restore", folder, "--at", time.Now().Add(-5*time.Second).UTC().Format(time.RFC3339), "--dry-run")
		return code == 0
	}) {
		s.abort("the archiver has not made its first copy")
	}
	var times []time.Time
	for round := range 10 {
		times = append(times, time.Now().Truncate(time.Second).Add(time.Second))
		if s.interruptTrade(round); round < 2 || round == 7 {
			s.settle()
		}
		if round%3 == 1 {
			s.crash(tools...)
			s.sleep(0, 1000)
			s.start(tools...)
		}
	}
	s.settle()
	// The manual sets no time for a comparison, and on crowded cores it takes minutes. So the load rests for the rest of a slow one.
	rest := time.AfterFunc(30*time.Second, func() { s.quiet.Store(true) })
	output, code := s.tool(2*time.Minute, "mirror", to, "--compare")
	rest.Stop()
	s.expect(code == 0, "P230", "under load, mirror --compare ended with %d: %s", code, output)
	s.stopLoad()
	s.readAll(s.scenario.promises, "the cluster")
	s.judgeLastValues()
	s.riders.last = nil
	forged := s.cold.groups[0].key("a")
	ask(valkey, patience, "RENAME", forged, "aside")
	output, code = s.tool(2*time.Minute, "mirror", to, "--compare")
	s.expect(code != 0 && strings.Contains(output, forged), "P230", "mirror --compare ended with %d, although the copy lacks %s: %s", code, forged, output)
	ask(valkey, patience, "RENAME", "aside", forged)
	s.sleep(3000, 3000) // until nothing is left to expire
	tools[0].mayExit.Store(true)
	output, code = s.tool(2*time.Minute, "mirror", to, "--finish")
	if s.expect(code == 0, "P230", "mirror --finish ended with %d: %s", code, output) {
		missed := s.each(s.groups, time.Minute, func(c *client, g *group) *op { c.fixed = valkey; return g.whole(c) })
		s.expect(len(missed) == 0, "P230", "%d groups cannot be read from the copy, such as %v", len(missed), missed[:min(1, len(missed))])
	}
	s.terminate(tools[1])
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool { return g.kind == "expiring" || g.kind == "fields" })
	restored := 0
	for _, i := range s.rng.Perm(len(times)) {
		at := times[i].UTC().Format(time.RFC3339)
		output, code = s.tool(2*time.Minute, "restore", "--cluster", cluster, folder, "--at", at, "--replace")
		if s.say("restore --at %s ended with %d: %s", at, code, output); code != 0 {
			continue
		}
		s.readAsOf = &stretch{times[i].Sub(began) - time.Second, times[i].Sub(began) + time.Second}
		s.readAll("P231", "an archive")
		if restored++; restored == 2 {
			return
		}
	}
	s.abort("the archive has only %d of %d times", restored, len(times))
}
