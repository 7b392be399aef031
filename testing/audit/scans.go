package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A walk is a scan that can be left halfway. If it reaches its end, it must have seen every old key.
type walk struct {
	*client
	command     []string
	cursor      string
	keys        map[string]bool
	fat         int // the keys of the fat slot that it has seen
	done, ended bool
}

func (s *scene) newWalk(c *client, command ...string) *walk {
	return &walk{client: c, command: command, cursor: "0", keys: map[string]bool{}}
}

// step goes to the master of the cursor's hash tag, unless the client has a fixed address. It repeats what a cluster client would.
func (w *walk) step() {
	slot := w.riders.fatSlot
	if _, rest, hasTag := strings.Cut(w.cursor, "{"); hasTag {
		tag, _, _ := strings.Cut(rest, "}")
		slot = slotOf(tag)
	} else if w.command[0] == "CLUSTERSCAN" {
		slot = slotOf(w.cursor)
	}
	var r reply
	w.within(patience, func() bool {
		r = w.raw(w.addrOf(slot), append(w.command, w.cursor, "COUNT", "400")...)
		return w.stopped.Load() || !r.isError("MOVED", "TRYAGAIN", "NOANSWER")
	})
	if w.done = len(r.items) != 2; w.done {
		w.riders.meet(fmt.Sprintf("%ss that got -%.40s", w.command[0], r.text))
		return
	}
	for _, key := range r.items[1].items {
		w.fat += count(!w.keys[key.text] && strings.HasPrefix(key.text, tags[w.riders.fatSlot]))
		w.keys[key.text] = true
	}
	w.cursor = r.items[0].text
	w.done, w.ended = w.cursor == "0", w.cursor == "0"
}

func (w *walk) finish() {
	for !w.done && !w.stopped.Load() {
		w.step()
	}
	if !w.ended {
		return
	}
	expected, promises := w.cold.groups, "P25"
	if w.command[0] == "INSLOTS" {
		expected = w.coldIn(w.riders.fatSlot)
	} else if w.command[0] == "CLUSTERSCAN" {
		promises = "P90"
	}
	w.riders.meet("whole " + w.command[0] + "s")
	w.judgeScan(promises, fmt.Sprintf("a %v of %s", w.command, w.client.name), w.keys, expected)
}

// interruptScans leaves four kinds of scan in the middle of the fat slot, and lets them go on as a fault ends.
func (s *scene) interruptScans() {
	fat := strconv.Itoa(s.riders.fatSlot)
	for round := range 8 {
		walks := []*walk{s.newWalk(s.newClient(direct), "CLUSTERSCAN"), s.newWalk(s.newClient(direct), "INSLOTS", fat, fat, "SCAN"),
			s.newWalk(s.newClient(proxied), "CLUSTERSCAN"), s.newWalk(s.newClient(proxied), "SCAN"), s.newWalk(s.newClient(proxied), "SCAN")}
		all := func(do func(*walk)) { parallel(len(walks), walks, func(_ int, ws []*walk) { do(ws[0]) }) }
		all(func(w *walk) {
			for !w.done && w.fat < 1000 {
				w.step()
			}
		})
		m, done := s.ownerOf(s.riders.fatSlot), make(chan bool)
		hit := [][]*proc{{m}, s.nodes, {m}, s.nodes}[round%4]
		s.pause(s.proxies[0]) // so that it has an old map
		if round%4 == 2 {
			s.terminate(hit...)
		} else {
			s.crash(hit...)
		}
		s.start(hit...)
		go func() { all((*walk).finish); close(done) }()
		s.within(8*time.Second, func() bool { return s.readMap() && s.ownerOf(s.riders.fatSlot) == m && s.status().Served == slotCount })
		s.resume(s.proxies[0])
		<-done
		all((*walk).close)
		s.settle()
	}
	s.riders.mustHave(s, "whole SCANs", "whole CLUSTERSCANs")
	s.scanEachMaster()
}

// scanEachMaster scans node after node, and has the last one drained into those that are already done.
func (s *scene) scanEachMaster() {
	s.sleep(2000, 2000)
	m, c, keys := s.master(), s.newClient(direct), map[string]bool{}
	defer c.close()
	for _, p := range append(without(s.nodes, m), m) {
		if p == m {
			s.drain(m)
			defer s.undrain(m)
		}
		found := c.scan(p.clientAddr)
		if found == nil {
			if s.say("the scan of each master got an error at %v", p); p == m {
				s.kept("P91")
			}
			return
		}
		for key := range found {
			keys[key] = true
		}
	}
	s.judgeScan("P91", "a scan of each master", keys, s.cold.groups)
}
