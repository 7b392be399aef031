package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Nodes that restart with their memory, replays of patches, and the loss of zones and copysets.

// keepers returns the processes that hold a stopped node's memory. They are forks, and so have its arguments.
func keepers(p *proc) (pids []int) {
	stats, _ := filepath.Glob("/proc/[0-9]*/stat") // of this scenario's pid namespace
	for _, stat := range stats {
		text, _ := os.ReadFile(stat)
		args, _ := os.ReadFile(filepath.Dir(stat) + "/cmdline")
		if strings.Contains(string(text), "(keeper)") && strings.Contains(string(args), p.dir+"/data") {
			pids = append(pids, atoi(strings.Fields(string(text))[0]))
		}
	}
	return pids
}

func (s *scene) signalKeepers(sig syscall.Signal, p *proc) {
	for _, pid := range keepers(p) {
		s.fault(fmt.Sprintf("the keeper of %v: %v", p, sig))
		s.riders.meet("faults of keepers")
		syscall.Kill(pid, sig)
	}
}

const kindsOfRestart = 16

// restart stops a master with SIGTERM and starts it again, with one further fault.
func (s *scene) restart(kind int) {
	m := s.master()
	slot := max(0, slices.Index(s.owners.Load()[:], m))
	heir := func() *proc {
		if s.within(time.Second, func() bool { return s.ownerOf(slot) != m }) {
			return s.ownerOf(slot)
		}
		return s.pick(1, m)[0]
	}
	begin := func() {
		m.mayExit.Store(true)
		s.fault("SIGTERM", m)
		signal(syscall.SIGTERM, m)
		s.sleep(0, 120)
	}
	hit := []*proc{m}
	s.say("a restart of kind %d", kind)
	s.haunt(m, time.Second)
	switch kind {
	case 0: // again before the slots have returned
		for range 3 {
			s.terminate(m)
			s.start(m)
			s.sleep(200, 900)
		}
	case 1:
		begin()
		s.kill(m)
	case 2:
		begin()
		hit = append(hit, heir())
		s.kill(hit[1])
		s.end(0, hit[:1])
	case 3:
		begin()
		hit = append(hit, s.activeCoordinator())
		s.kill(hit[1])
		s.blink(m)
		s.end(0, hit[:1])
	case 4: // what was written meanwhile is only in the heir's log
		backup := s.headBackups(m)[0]
		s.terminate(m)
		s.sleep(300, 800)
		hit = slices.Compact(append(hit, heir(), backup))
		s.kill(hit[1:]...)
		s.wipe(hit[1:]...)
	case 5:
		s.terminate(m)
		s.sleep(100, 500)
		s.signalKeepers(syscall.SIGKILL, m)
		hit = append(hit, heir())
		s.kill(hit[1])
		s.wipe(hit...)
	case 6, 7: // the folder stays the same one, so that its keeper is found
		s.copyDisks(hit)
		s.sleep(500, 1500)
		s.terminate(m)
		s.fault([]string{"old files", "no files"}[kind-6], m)
		s.sleep(100, 100)
		if s.sh("rm -rf %s/data/*", m.dir); kind == 6 {
			s.sh("cp -a %[1]s.old/. %[1]s/data", m.dir)
		}
	case 8: // the image is cut short
		s.terminate(m)
		s.sleep(100, 100)
		s.signalKeepers(syscall.SIGSTOP, m)
		s.start(m)
		s.sleep(300, 300)
		s.signalKeepers(syscall.SIGCONT, m)
		s.signalKeepers(syscall.SIGKILL, m)
	case 9:
		s.terminate(m)
		s.start(m)
		s.sleep(10, 500)
		s.kill(m)
	case 10:
		s.terminate(m)
		s.sleep(300, 800)
		hit = append(hit, heir())
		s.start(m)
		s.sleep(30, 400)
		s.kill(hit[1])
	case 11:
		s.terminate(m)
		hit = append(hit, heir())
		s.terminate(hit[1])
	case 12:
		hit = append(hit, s.master(m))
		s.terminate(hit...)
	case 13:
		s.terminate(m)
		s.sleep(200, 600)
		hit = slices.Concat(s.nodes, s.coordinators)
		s.crash(without(hit, m)...)
	case 14: // what it has inherited must be found without it
		s.terminate(m)
		s.sleep(1000, 3000)
		s.revive(m)
		hit = append(hit, s.headBackups(m)[0])
		s.kill(hit...)
		s.wipe(hit...)
	case 15: // about when the cluster stops waiting for it
		s.terminate(m)
		s.sleep(13500, 15000)
	}
	s.sleep(0, 600)
	s.start(hit...)
}

func (s *scene) interruptRestarts() {
	for _, kind := range s.rng.Perm(kindsOfRestart) {
		s.restart(kind)
		s.settle()
	}
	s.crash(s.nodes...)
	s.revive(s.nodes...)
	inherited := 0
	for _, p := range s.nodes {
		inherited += len(s.logLines(p, "has the memory of its last process"))
	}
	if s.say("%d processes had the memory of their last ones", inherited); inherited < kindsOfRestart/3 {
		s.abort("too few processes had the memory of their last ones")
	}
	s.riders.mustHave(s, "faults of keepers")
}

func (s *scene) replayPatches() {
	for round := range 8 {
		s.sleep(3000, 5000)
		hit := []*proc{s.master()}
		s.setDiskRate("3MB", s.living()...)
		[]func(...*proc){s.crash, s.pause}[round%2](hit...)
		hit = append(hit, s.heirOf(hit[0]))
		s.sleep(300, 1500)
		if s.resume(hit[:round%2]...); round%4 < 2 {
			s.sleep(0, 300)
			s.kill(hit[1])
		}
		s.sleep(1000, 2000)
		s.setDiskRate("100MB", s.living()...)
		s.revive(hit...)
	}
	s.crash(s.nodes...)
	s.revive(s.nodes...)
}

func (s *scene) awaitStatus(pattern string) {
	output := ""
	if !s.within(90*time.Second, func() bool {
		output, _ = s.tool(5*time.Second, "status")
		return regexp.MustCompile(pattern).MatchString(output)
	}) {
		s.abort("status does not match %q: %s", pattern, strings.Join(strings.Fields(output), " "))
	}
}

func (s *scene) loseZones() {
	for _, zone := range s.rng.Perm(s.zones)[:2] {
		s.awaitStatus(`(?m)^Zones.*By copies: yes`)
		lost := slices.DeleteFunc(slices.Clone(s.nodes), func(p *proc) bool { return s.racks[slices.Index(s.nodes, p)%len(s.racks)]%s.zones != zone })
		lost = append(lost, s.activeCoordinator())
		s.kill(lost...)
		s.wipe(lost...)
		s.expectReads("P131", "without a zone")
		s.sleep(2000, 2000)
		s.start(lost...)
		s.sleep(3000, 3000)
		s.quietly(s.settle)
	}
}

// oldCopyset returns the holders of a closed segment of a master. They hold the fewest of its segments, and are not all among its jurors.
func (s *scene) oldCopyset(m *proc) (best []*proc) {
	holders, log, jurors := map[string][]*proc{}, 0, s.jurors(m)
	for _, n := range s.status().Nodes {
		log += n.Member.Log * count(n.Member.Profile.Name == m.name)
	}
	for _, p := range s.nodes {
		files, _ := filepath.Glob(fmt.Sprintf("%s/data/%d-*", p.dir, log))
		for _, file := range files {
			segment := segmentName.FindString(filepath.Base(file))
			holders[segment] = append(holders[segment], p)
		}
	}
	segments := map[string]int{}
	for _, ps := range holders {
		segments[fmt.Sprint(ps)]++
	}
	for _, segment := range slices.Sorted(maps.Keys(holders)) {
		if ps := holders[segment]; len(ps) == 3 && len(without(ps, jurors...)) > 0 && (best == nil || segments[fmt.Sprint(ps)] < segments[fmt.Sprint(best)]) {
			best = ps
		}
	}
	if s.say("the segments of %v are on %v", m, segments); best == nil {
		s.abort("%v has no segment beyond its jurors", m)
	}
	return best
}

// onlyOn returns the bytes of the segments that no other disk holds.
func (s *scene) onlyOn(ps []*proc) (text []byte) {
	replicas := func(ps []*proc) map[string][]string {
		found := map[string][]string{}
		for _, p := range ps {
			files, _ := filepath.Glob(p.dir + "/data/[0-9]*-*")
			for _, file := range files {
				segment := segmentName.FindString(filepath.Base(file))
				found[segment] = append(found[segment], file)
			}
		}
		return found
	}
	elsewhere := replicas(without(s.nodes, ps...))
	for segment, files := range replicas(ps) {
		for _, file := range files[:len(files)*count(elsewhere[segment] == nil)] {
			replica, _ := os.ReadFile(file)
			text = append(text, replica...)
		}
	}
	return text
}

// tracesOf returns a key's name. The pages of a large collection do not hold that, so it adds the items that its group has been sent.
func (s *scene) tracesOf(key string) []string {
	traces := []string{key}
	if parts := strings.Split(key, ":"); len(parts) == 3 {
		g := s.groups[atoi(parts[1])]
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, o := range g.ops {
			if collectionReads[g.kind] != "" && o.writes() {
				traces = append(traces, slices.DeleteFunc(slices.Concat(o.cmds...), func(word string) bool { return !strings.HasSuffix(word, "|") })...)
			}
		}
	}
	return traces
}

var segmentName = regexp.MustCompile(`^\d+-\d+`)

// loseCopyset accepts no loss, so every answer must still be right.
func (s *scene) loseCopyset() {
	s.sleep(15000, 15000)
	s.settle()
	m, owners := s.master(), s.owners.Load()
	lost := append(s.oldCopyset(m), m)
	unproven := slices.DeleteFunc(slices.Clone(lost), func(p *proc) bool { return len(without(s.jurors(p), lost...)) >= 3 }) // the limit end-cannot-be-proven
	s.say("%v will lack jurors", unproven)
	s.lossExpected.Store(true)
	s.crash(lost...)
	destroyed := s.onlyOn(lost)
	s.mayBeMissing = func(key string) bool {
		owner := owners[slotOf(key[1:strings.Index(key, "}")])]
		return slices.Contains(unproven, owner) || slices.Contains(lost, owner) && slices.ContainsFunc(s.tracesOf(key), func(trace string) bool { return bytes.Contains(destroyed, []byte(trace)) })
	}
	s.wipe(lost...)
	s.start(lost...)
	groups := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool { return owners[g.slot] != m || g.spread != nil })
	for round := range 3 {
		s.sleep(6000, 6000)
		missed := s.each(groups, 15*time.Second, func(c *client, g *group) *op { return g.whole(c) })
		if s.say("%d of %d groups of %v cannot be read", len(missed), len(groups), m); len(s.status().Incomplete) == 0 {
			s.abort("no log is incomplete")
		}
		s.expect(len(missed) < len(groups), "P132", "with one copyset lost, none of the %d groups of %v can be read, such as %v", len(groups), m, missed[:min(1, len(missed))])
		wrong := s.unexcused(missed)
		for _, o := range wrong {
			s.broke("P132", "%d groups with no key in a lost segment cannot be read, such as %s: %v (%s)", len(wrong), o.group.name, o, s.dump(o.group))
		}
		if round < 2 && len(missed) > 0 {
			heir := s.ownerOf(missed[0].group.slot)
			s.crash(heir)
			s.start(heir)
		}
	}
}
