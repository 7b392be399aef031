package main

import (
	"slices"
	"time"
)

// Faults that stay in place while the cluster is judged.

// expectAnswers sends one request to each group, and expects all to be answered in this time.
func (s *scene) expectAnswers(groups []*group, limit time.Duration, request func(*client, *group) *op, promises, when string) {
	missed := s.each(groups, limit, request)
	s.expect(len(missed) == 0, promises, "%s, %d of %d groups had no answer in %v, such as %v", when, len(missed), len(groups), limit, missed[:min(1, len(missed))])
}

func readWhole(c *client, g *group) *op { return g.whole(c) }

func deleteLast(_ *client, g *group) *op { return g.op("DEL", g.key("c")) }

func (s *scene) keepCuts() {
	for _, how := range []string{"both", "in", "out"} {
		for _, peer := range []func(m *proc) *proc{
			func(m *proc) *proc { return s.master(m) },
			func(m *proc) *proc { return s.headBackups(m)[0] },
			func(*proc) *proc { return s.activeCoordinator() },
		} {
			m := s.master()
			s.cut(how, []*proc{m}, peer(m))
			s.sleep(3000, 3000)
			s.expectAnswers(s.traders.groups, 10*time.Second, readWhole, "P123", "while one link was cut")
			s.expectAnswers(slices.Concat(s.hot, s.traders.groups), 10*time.Second, deleteLast, "P123", "while one link was cut")
			s.revive(m)
		}
	}
}

func (s *scene) refuseWrites() {
	for range 2 {
		m := s.master()
		s.crash(m)
		s.sleep(3000, 3000)
		s.expectReads("P1", "with three machines")
		s.expectAnswers(s.hot, 5*time.Second, readWhole, "P1", "with three machines, of the keys that were being written")
		s.expectAnswers(s.traders.groups, 5*time.Second, readWhole, "P123", "with three machines, of the keys that were being traded")
		s.revive(m)
	}
}

// timeWaits holds two waits to the manual's figures. The slots then have the brief's 2 s.
func (s *scene) timeWaits() {
	hasLeft := func(m *proc) func() bool { return func() bool { return !slices.Contains(s.owners.Load()[:], m) } }
	m := s.master()
	s.cut("both", []*proc{m}, s.pick(len(s.nodes)-3, m)...)
	from := now()
	s.expect(s.within(3*time.Second, hasLeft(m)), "P54", "%v reached two backups for 3 s, and kept its slots", m)
	s.say("its slots left after %v", now()-from)
	s.revive(m)

	three, m := s.some(3, s.members), s.master()
	s.crash(three...)
	s.sleep(1000, 1000)
	s.crash(m)
	s.start(three[0])
	from = now()
	s.expect(s.within((5+2)*time.Second, hasLeft(m)), "P63", "7 s after a third member had returned, the slots of %v had no new owner", m)
	s.say("its slots left after %v", now()-from)
	s.revive(append(three, m)...)
}
