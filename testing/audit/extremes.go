package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Rare requests and faults, each of which once showed a bug.

// manySubscriptions publishes to 920,000 subscriptions of one node. As in costlyRequests, processor time tells a stall from a busy machine.
func (s *scene) manySubscriptions() {
	m, request := s.master(), []string{"PSUBSCRIBE"}
	for i := range 4000 {
		request = append(request, fmt.Sprintf("[z%d]*", i)) // each matches the channel z
	}
	for range 230 {
		cn, err := dial(m.clientAddr, time.Second)
		s.must(err)
		defer cn.Close()
		r, err := cn.call(patience, request...)
		for i := 2; i < len(request) && err == nil; i++ {
			r, err = cn.read()
		}
		if err != nil || len(r.items) != 3 || r.items[2].number() != 4000 {
			s.abort("the patterns were not subscribed to: %v %v", r.words(nil), err)
		}
	}
	s.sleep(1000, 1000)
	deaths, cpu := s.deaths(m), m.processorTime()
	s.fault("many subscriptions", m)
	parallel(len(s.nodes), s.nodes, func(_ int, ps []*proc) {
		c := s.newClient(direct)
		defer c.close()
		for end := now() + 4*time.Second; now() < end; {
			c.raw(ps[0].clientAddr, "PUBLISH", "z", padded("x", []int{20, 100_000}[count(now() > end-3*time.Second)]))
		}
	})
	s.sleep(1000, 1000)
	text := fmt.Sprintf("messages for 230 subscribers of 4,000 patterns got %v declared dead %d times; it used %v of processor time", m, s.deaths(m)-deaths, m.processorTime()-cpu)
	if s.say("%s", text); s.deaths(m) > deaths && m.processorTime()-cpu > 350*time.Millisecond {
		s.broke("P29", "%s", text)
	} else if s.deaths(m) > deaths {
		s.unsure("P29", "%s", text)
	}
	s.revive(m)
}

// splitScripts runs transactions across two slots, in which each slot has a script that increments a counter and publishes it.
// A subscriber that hears the second message must find both counters at that value.
func (s *scene) splitScripts() {
	const publisher = "return redis.call('PUB' .. 'LISH', ARGV[1], redis.call('INCR', KEYS[1]))"
	proxy, heard := s.proxies[0].clientAddr, 0
	for round := range 6 {
		first := s.master()
		second, channel := s.master(first), fmt.Sprint("split", round)
		keys := []string{s.tagOf(first) + "other" + channel, s.tagOf(second) + "other" + channel}
		subscriber, err := dial(proxy, time.Second)
		s.must(err)
		subscriber.call(patience, "SUBSCRIBE", channel)
		writer, err := dial(proxy, time.Second)
		s.must(err)
		s.sleep(200, 200)
		done := make(chan bool)
		go func() {
			for end := now() + 1500*time.Millisecond; now() < end; {
				writer.send("MULTI")
				writer.send("EVAL", publisher, "1", keys[0], "nobody")
				writer.send("EVAL", publisher, "1", keys[1], channel)
				writer.call(patience, "EXEC")
				for range 3 {
					writer.read()
				}
			}
			writer.Close()
			subscriber.Close()
		}()
		go func() {
			defer close(done)
			c := s.newClient(proxied)
			defer c.close()
			for r, err := subscriber.read(); err == nil && len(r.items) == 3; r, err = subscriber.read() {
				if got := c.raw(c.fixed, "GET", keys[0]); !got.isError() {
					heard++
					s.expect(got.number() >= r.items[2].number(), "P32", "at %.3f, a subscriber heard the message of transaction %s, and then read %q from that transaction's earlier write", now().Seconds(), r.items[2].text, got.text)
				}
			}
		}()
		s.sleep(300, 600)
		[]func(...*proc){s.pause, s.crash, func(ps ...*proc) { s.harm(slowSends, ps...) }}[round%3](first)
		<-done
		s.revive(first)
	}
	if s.say("%d messages were heard", heard); heard == 0 {
		s.abort("no message was heard")
	}
}

// drainLargeSlot drains a node whose largest slot takes over half of the memory that any other node has free.
func (s *scene) drainLargeSlot() {
	slot := s.busySlot()
	m := s.ownerOf(slot)
	if s.fill(func() int { return slot }, s.memory<<20*55/100) {
		s.abort("the large slot did not fit")
	}
	s.settle()
	s.fault("drain", m)
	output, code := s.tool(90*time.Second, "drain", m.name)
	s.expect(code == 0, "P68", "drain %v, which has a slot of %d MiB, ended with %d: %s", m, s.memory*55/100, code, summary(strings.Fields(output)))
	s.tool(5*time.Second, "drain", "--cancel", m.name)
	s.revive(m)
}

// mountOver hides the disks of all running nodes under empty ones for a while. Then everything is killed, and the old disks show again.
func (s *scene) mountOver() {
	s.fault("mount another disk over", s.nodes...)
	for _, p := range s.nodes {
		p.mayExit.Store(true)
		s.must(syscall.Mount("tmpfs", p.dir+"/data", "tmpfs", 0, "size=4g"))
	}
	s.sleep(5000, 5000)
	s.crash(s.servers()...)
	for _, p := range s.nodes {
		s.must(syscall.Unmount(p.dir+"/data", syscall.MNT_DETACH))
	}
	s.start(s.servers()...)
	s.expectReads("P2 P45", "after the first disks were back")
	s.settle()
}

// wrongFirstClock restarts everything, beginning with the coordinators and one node, whose clocks are all two hours fast.
// It does so with the load at rest, and so asks only about keys of its own, which have an hour to live.
func (s *scene) wrongFirstClock() {
	s.quietly(func() {
		proxy := s.proxies[0].clientAddr
		var keys []string
		for i := range 200 {
			if keys = append(keys, fmt.Sprint(tags[s.busySlot()], "other-hour", i)); ask(proxy, patience, "SET", keys[i], "x", "EX", "3600").text != "OK" {
				s.abort("the keys could not be written")
			}
		}
		s.sleep(2500, 2500)
		for _, early := range []int{0, 2} { // nodes with right clocks that start at the same time
			nodes := s.some(len(s.nodes), s.nodes)
			wrong := append(slices.Clone(s.coordinators), nodes[0])
			s.crash(s.servers()...)
			s.setClock(7200, wrong...)
			s.start(append(wrong, nodes[1:1+early]...)...)
			s.sleep(3000, 3000)
			s.startStaggered(s.nodes)
			s.settle()
			gone := 0
			for _, key := range keys {
				gone += count(ask(proxy, patience, "GET", key).text != "x")
			}
			s.expect(gone == 0, "P23", "%d of %d keys with an hour to live are gone, after a restart in which one node's clock, of %d, was two hours fast", gone, len(keys), len(s.nodes))
			s.setClock(0, wrong...)
			s.sleep(3000, 3000)
		}
	})
}

// awkwardRequests sends the proxy requests that it once ran twice, refused or answered wrongly. Their keys are outside the record.
func (s *scene) awkwardRequests() {
	proxy, size := s.proxies[0].clientAddr, 1<<20
	for ask(proxy, patience, "RPUSH", "{other1}largest", padded("x", size)).isError("ERR") && size > 1<<20-100 {
		size--
	}
	largest := padded("x", size)
	s.say("the largest element has %d bytes", size)
	for round := range 3 {
		key := func(name string) string { return fmt.Sprint(tags[s.busySlot()], "other-", name, round) }
		for i, text := range []string{"ERR seq, acked and sent-ms must be whole numbers", "ERR within ONCE, a script must declare a key", "ERR this request was given up before it had run"} {
			counter := key(fmt.Sprint("counter", i, "-"))
			r := ask(proxy, patience, "EVAL", "redis.call('INCR', ARGV[1]) return redis.error_reply(ARGV[2])", "0", counter, text)
			runs := ask(proxy, patience, "GET", counter)
			s.expect(runs.text == "1", "P36", "a script that returned %q got %q, and its counter is %q", text, r.text, runs.text)
		}

		queue, value := key("queue"), key("value")
		for _, request := range [][]string{{"RPUSH", queue, largest}, {"RPUSH", queue, largest}, {"SET", value, largest}} {
			if r := ask(proxy, patience, request...); r.isError() {
				s.abort("%v got %s", request, r.text)
			}
		}
		m := s.ownerOf(slotOf(queue[1:strings.Index(queue, "}")]))
		s.crash(m)
		for _, request := range [][]string{{"LPOP", queue}, {"BLPOP", queue, "1"}, {"GETDEL", value}} {
			got := ask(proxy, patience, request...).words(nil)
			s.expect(slices.Contains(got, largest), "P20 P27", "%v of the largest value that can be written got %s", request, summary(got))
		}
		s.revive(m)

		script, channel := fmt.Sprint("return ", round), key("channel")
		sha := ask(proxy, patience, "SCRIPT", "LOAD", script).text
		subscriber, err := dial(proxy, time.Second)
		s.must(err)
		subscriber.call(patience, "SUBSCRIBE", channel)
		for range 8 {
			for _, request := range [][]string{{"SCRIPT", "EXISTS", sha}, {"PUBSUB", "NUMSUB", channel}} {
				cn, err := dial(proxy, time.Second)
				s.must(err)
				for _, queued := range [][]string{{"MULTI"}, {"INCR", key("any")}, request} {
					cn.call(patience, queued...)
				}
				r, _ := cn.call(patience, "EXEC")
				cn.Close()
				got := r.words(nil)
				s.expect(r.isError("EXECABORT") || got[len(got)-1] == "1", "P26", "%v in a transaction was neither refused nor answered with 1: %v", request, got)
			}
		}
		subscriber.Close()
	}
}

// damageStore flips a bit in the epoch of the first assignment. Keys may be unavailable until the intact file is back, but not wrong.
func (s *scene) damageStore() {
	path := s.data + "/store.db"
	s.stopCleanly()
	s.sh("sqlite3 %s 'PRAGMA wal_checkpoint(TRUNCATE)'", path)
	intact, err := os.ReadFile(path)
	s.must(err)
	damaged, flipped := slices.Clone(intact), 0
	for at := range len(intact) - 6 { // in CBOR: seven fields, an id, an epoch, and a range of slots from 0
		if intact[at] == 0x87 && intact[at+1] == intact[at+2] && string(intact[at+3:at+6]) == "\x82\x00\x19" {
			damaged[at+2] ^= 8
			flipped++
		}
	}
	if flipped == 0 {
		s.abort("the assignment was not found in the store")
	}
	s.fault("flip a bit in the store", s.coordinators...)
	s.must(os.WriteFile(path, damaged, 0o600))
	s.start(s.servers()...)
	s.within(8*time.Second, func() bool { return s.status().Served == slotCount })
	if s.status().Served == 0 { // an operator puts the intact file back, which is safe only if the damaged one was not used
		s.crash(s.coordinators...)
		os.Remove(path + "-wal")
		os.Remove(path + "-shm")
		s.must(os.WriteFile(path, intact, 0o600))
		s.start(s.coordinators...)
	}
	s.settle()
}
