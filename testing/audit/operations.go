package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// stopProxies stops a proxy of its own again and again. Each connection increments a counter that is its alone, so a
// command that was begun and not answered leaves that counter above the last reply.
func (s *scene) stopProxies() {
	const addr = "127.0.0.1:6410"
	p := s.newProc("p2", "", "proxy", "--listen", addr, "--no-spin", "--cluster", "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002")
	for round := range 6 {
		if s.launch(p); !s.within(20*time.Second, func() bool { return !ask(addr, time.Second, "PING").isError() }) {
			s.abort("the proxy did not start")
		}
		var wg sync.WaitGroup
		keys, last := make([]string, 48), make([]int, 48)
		for i := range keys {
			keys[i] = fmt.Sprint(tags[s.busySlot()], "other-stop-", round, "-", i)
			cn, err := dial(addr, time.Second)
			s.must(err)
			wg.Add(1)
			go func() {
				defer wg.Done()
				defer cn.Close()
				for depth := []int{1, 4, 30}[i%3]; ; time.Sleep(time.Millisecond) {
					for range depth {
						cn.send("INCR", keys[i])
					}
					cn.SetDeadline(time.Now().Add(patience))
					cn.out.Flush()
					for range depth {
						r, err := cn.read()
						if err != nil {
							return
						}
						if r.kind != ':' || r.number() != last[i]+1 {
							s.broke("P43", "INCR %s got %q after %d", keys[i], r.text, last[i])
							return
						}
						last[i]++
					}
				}
			}()
		}
		s.sleep(500, 1000)
		m := s.master()
		[]func(...*proc){func(...*proc) {}, s.pause, s.crash}[round%3](m)
		s.sleep(0, 100)
		s.terminate(p)
		wg.Wait()
		s.revive(m)
		if slices.Max(last) == 0 {
			s.abort("no increment was answered")
		}
		for i, key := range keys {
			r := ask(s.proxies[0].clientAddr, patience, "GET", key)
			s.expect(!r.isError() && r.number() == last[i], "P43", "the last reply of the stopped proxy was %d, but %s is %q", last[i], key, r.text)
		}
	}
}

func (s *scene) upgrade() {
	for _, bin := range []string{s.bin, s.oldBin, s.bin} {
		s.say("roll to %s", bin)
		for _, p := range slices.Concat(s.members, s.coordinators) {
			s.terminate(p)
			p.bin = bin
			s.start(p)
			s.sleep(1500, 1500)
		}
		s.settle()
		for _, p := range s.nodes {
			s.terminate(p)
			p.bin = bin
			s.start(p)
			if s.sleep(1000, 2000); p == s.nodes[s.size/2] { // while the nodes are of both releases
				s.settle()
				pair := s.pair(0)
				s.kill(pair...)
				s.wipe(pair...)
				s.sleep(1000, 1000)
				s.revive(pair...)
			}
		}
		s.settle()
	}
	output, code := s.raiseLevel()
	s.say("raise-feature-level: %d, %s", code, strings.Join(strings.Fields(output), " "))
	s.expect(code == 0, "P74", "raise-feature-level ended with %d: %s", code, output)
	pair := s.pair(0)
	s.kill(pair...)
	s.wipe(pair...)
	s.revive(pair...)
	s.crash(s.servers()...)
	s.revive(s.servers()...)
}
