package main

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Clients and proxies that go away in the middle of their work. Their keys are outside the record, since a history
// lets a write in doubt take effect at any later time.

// tagOf returns the hash tag of some busy slot of a master.
func (s *scene) tagOf(m *proc) string {
	for range 100_000 {
		if slot := s.busySlot(); s.ownerOf(slot) == m {
			return tags[slot]
		}
	}
	s.abort("%v has no slot", m)
	return ""
}

// unsent is the number of bytes that the other end's kernel has yet to take. A close would be stuck behind them.
func (c *conn) unsent() int32 { return c.queued(syscall.TIOCOUTQ) }

func (c *conn) queued(request uintptr) (bytes int32) {
	raw, _ := c.Conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		syscall.Syscall(syscall.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&bytes)))
	})
	return bytes
}

// hangUp sends at once what a close would: a reset if replies are unread, and otherwise the end of the input. A close alone sends
// nothing while a child of this process is between its fork and its exec, since that child has a copy of the socket.
func (c *conn) hangUp() {
	tcp := c.Conn.(*net.TCPConn)
	raw, _ := tcp.SyscallConn()
	if c.queued(syscall.TIOCINQ) == 0 { // with only its sending side shut, it would acknowledge a reply, as a client that still reads does
		raw.Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
	} else {
		raw.Control(func(fd uintptr) {
			nowhere := syscall.RawSockaddr{Family: syscall.AF_UNSPEC}
			syscall.Syscall(syscall.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
		})
	}
	tcp.Close()
}

// ticks reads the coarse clock by which the kernel dates packets.
func ticks() time.Duration {
	const monotonicCoarse = 6
	var t syscall.Timespec
	syscall.Syscall(syscall.SYS_CLOCK_GETTIME, monotonicCoarse, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// A leaver writes "old", gets no reply in time, closes its connection, and writes "new" over another.
type leaver struct {
	key, shape string
	timeout    time.Duration
	cn         *conn
	next       func() string // where it writes the newer value
	left       stretch       // from its first request to its close
	hasLeft    bool
}

func (l *leaver) requests() [][]string {
	set := []string{"SET", l.key, "old"}
	return map[string][][]string{
		"a lone SET":       {set},
		"a GET and a SET":  {{"GET", l.key}, set},
		"a transaction":    {{"MULTI"}, set, {"EXEC"}},
		"a watched SET":    {{"WATCH", l.key + "w"}, {"MULTI"}, set, {"EXEC"}},
		"a script":         {{"EVAL", "return redis.call('SET', KEYS[1], 'old')", "1", l.key}},
		"a deep pipeline":  slices.Repeat([][]string{set}, 6200),
		"a pipeline of 2k": slices.Repeat([][]string{set}, 2000),
	}[l.shape]
}

func (l *leaver) run(s *scene) {
	requests, answered := l.requests(), 0
	l.left.from = now()
	l.cn.SetDeadline(time.Now().Add(l.timeout))
	for _, request := range requests {
		l.cn.send(request...)
	}
	l.cn.out.Flush()
	for err := error(nil); err == nil && answered < len(requests); answered += count(err == nil) {
		l.cn.SetDeadline(time.Now().Add(l.timeout)) // the manuals count from the last reply
		_, err = l.cn.read()
	}
	stuck := l.cn.unsent() > 0 // that is a known issue, which no server can mend
	l.cn.hangUp()
	l.left.to = now()
	l.hasLeft = answered < len(requests) && !stuck && s.within(patience, func() bool { return ask(l.next(), patience, "SET", l.key, "new").text == "OK" })
}

// leaveAndRewrite has each client leave during a fault, and expects its newer value to stay.
func (s *scene) leaveAndRewrite() {
	proxy, other := s.proxies[0].clientAddr, s.proxies[1].clientAddr
	for round := range 12 {
		if round == 6 { // without pulses, a freeze outlasts the more patient clients too
			s.blockUDP(true)
			s.sleep(2000, 2000)
			s.settle()
		}
		m := s.master()
		var leavers []*leaver
		add := func(addr string, next func(key string) string, ms int, shapes ...string) {
			for _, shape := range shapes {
				l := &leaver{key: fmt.Sprint(s.tagOf(m), "other", round, len(leavers)), shape: shape, timeout: time.Duration(ms) * time.Millisecond}
				cn, err := dial(addr, time.Second)
				s.must(err)
				cn.call(patience, "PING")
				l.cn, l.next, leavers = cn, func() string { return next(l.key) }, append(leavers, l)
			}
		}
		shapes := slices.Repeat([]string{"a lone SET", "a GET and a SET", "a transaction", "a watched SET", "a script"}, 3)
		add(proxy, func(string) string { return proxy }, 100, shapes...)
		add(proxy, func(string) string { return proxy }, 200, shapes...)
		add(proxy, func(string) string { return proxy }, 320, append(shapes, "a pipeline of 2k")...)
		add(proxy, func(string) string { return other }, 100, shapes...)
		add(proxy, func(string) string { return other }, 320, append(shapes, "a pipeline of 2k")...)
		if round < 6 {
			add(proxy, func(string) string { return proxy }, 30, append(shapes, "a pipeline of 2k")...)
			add(proxy, func(string) string { return other }, 30, append(shapes, "a pipeline of 2k")...)
		}
		hit := []*proc{m}
		if round%3 == 2 { // the master lives, and waits for its backups
			owner := func(key string) string { return s.ownerOf(slotOf(key[1:strings.Index(key, "}")])).clientAddr }
			add(m.clientAddr, owner, 200, append(shapes, "a deep pipeline", "a deep pipeline")...)
			hit = without(s.nodes, m)
			s.harm(hung, hit...)
		} else {
			[]func(...*proc){s.pause, s.isolate}[round%3](m)
		}
		var wg sync.WaitGroup
		for _, l := range leavers {
			wg.Add(1)
			go func() { defer wg.Done(); l.run(s) }()
		}
		s.sleep(1200, 1200)
		s.revive(hit...)
		wg.Wait()
		s.sleep(2000, 2000)
		all := len(leavers)
		if leavers = slices.DeleteFunc(leavers, func(l *leaver) bool { return !l.hasLeft }); len(leavers) == 0 {
			s.abort("no client has timed out")
		}
		replaced := map[string]int{}
		for _, l := range leavers {
			r := ask(proxy, patience, "GET", l.key)
			what := fmt.Sprintf("%s at %v, given up after %v and followed by a SET at %s", l.shape, l.cn.RemoteAddr(), l.timeout, l.next())
			replaced[what] += count(r.text != "new")
			s.expect(r.text == "new", "P81", "%s: the newer value was acknowledged, but %s is %q (the close came at %.3f, and the machine had lagged %v)",
				what, l.key, r.text, l.left.to.Seconds(), s.lagDuring(l.left))
		}
		s.say("%d of %d clients timed out and wrote again", len(leavers), all)
		for what, n := range replaced {
			if n > 0 {
				s.say("%d newer values were replaced by %s", n, what)
			}
		}
	}
}

// closeAtOnce has clients send "old" and close without waiting, and then write "new" over another connection to the same process.
func (s *scene) closeAtOnce() {
	proxy, keys := s.proxies[0].clientAddr, map[string]string{}
	newKey := func(m *proc, what string) string {
		key := fmt.Sprint(s.tagOf(m), "other-hasty", len(keys))
		keys[key] = what
		return key
	}
	connect := func(addr string) *conn {
		cn, err := dial(addr, time.Second)
		s.must(err)
		cn.call(patience, "PING")
		return cn
	}
	// leave returns whether the close has reached the other end's kernel. Replies are off, since one would bring a reset, which ends the input.
	leave := func(cn *conn, requests [][]string) bool {
		defer cn.Close()
		for _, request := range append([][]string{{"CLIENT", "REPLY", "OFF"}}, requests...) {
			cn.send(request...)
		}
		cn.out.Flush()
		cn.Conn.(*net.TCPConn).CloseWrite()
		for end := now() + 60*time.Millisecond; cn.unsent() > 0 && now() < end; {
			time.Sleep(100 * time.Microsecond)
		}
		return cn.unsent() == 0
	}
	for i := range 40 {
		what := []string{"a watched SET", "600 GETs and a SET", "a script without keys", "a PUBLISH and a SET"}[i%4]
		key, next := newKey(s.master(), what+" at the proxy"), connect(proxy)
		set := []string{"SET", key, "old"}
		requests := slices.Concat(slices.Repeat([][]string{{"MULTI"}, {"INCR", key + "n"}, {"EXEC"}}, 20), [][][]string{
			{{"WATCH", key + "w"}, {"MULTI"}, set, {"EXEC"}},
			append(slices.Repeat([][]string{{"GET", key + "n"}}, 600), set),
			{{"EVAL", "return redis.call('SET', ARGV[1], 'old')", "0", key}},
			{{"PUBLISH", "nobody", "x"}, set},
		}[i%4])
		arrived := leave(connect(proxy), requests)
		if r, _ := next.call(patience, "SET", key, "new"); !arrived || r.text != "OK" {
			delete(keys, key)
		}
		next.Close()
	}
	atProxy := len(keys)
	for range 8 {
		m := s.master()
		key, first, next := newKey(m, "a pipeline at a paused node"), connect(m.clientAddr), connect(m.clientAddr)
		s.pause(m)
		first.out.WriteString("CLIENT REPLY OFF\r\n" + strings.Repeat("PING\r\n", 4000)) // more than one turn's requests, in few bytes
		arrived := leave(first, [][]string{{"SET", key, "old"}})
		next.send("SET", key, "new")
		next.out.Flush()
		s.resume(m)
		if r, _ := next.read(); !arrived || r.text != "OK" {
			delete(keys, key)
		}
		next.Close()
		s.settle()
	}
	if s.say("%d of 40 newer values were acknowledged at the proxy, and %d of 8 at a node", atProxy, len(keys)-atProxy); atProxy == 0 || atProxy == len(keys) {
		s.abort("too few clients could leave and write again")
	}
	s.sleep(2000, 2000)
	replaced := map[string]int{}
	for key, what := range keys {
		if r := ask(proxy, patience, "GET", key); r.isError() {
			s.abort("%s could not be read: %s", key, r.text)
		} else if r.text != "new" {
			replaced[what]++
		}
	}
	s.expect(len(replaced) == 0, "P82", "of %d newer values that were acknowledged, these numbers were replaced: %v", len(keys), replaced)
}

// killMovingProxies kills a proxy again and again while workers move elements between lists of different slots.
// A snapshot is taken while that proxy is dead. Each element must end in exactly one list, and so it must after a restore.
func (s *scene) killMovingProxies() {
	const addr, jobs, cluster = "127.0.0.1:6410", 300, "127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"
	p := s.newProc("p2", "", "proxy", "--listen", addr, "--no-spin", "--split-writes", "--cluster", cluster)
	slot, proxy := s.busySlot(), s.proxies[0].clientAddr
	lists := []string{tags[slot] + "other-jobs", tags[slot+1] + "other-jobs"}
	for i := range jobs {
		if ask(proxy, patience, "RPUSH", lists[i%2], fmt.Sprint("job", i)).isError() {
			s.abort("the jobs could not be pushed")
		}
	}
	launch := func() {
		if s.launch(p); !s.within(20*time.Second, func() bool { return !ask(addr, time.Second, "PING").isError() }) {
			s.abort("the proxy did not start")
		}
	}
	var moves atomic.Int64
	for round := range 8 {
		launch()
		var wg sync.WaitGroup
		for i := range 8 {
			cn, err := dial(addr, time.Second)
			s.must(err)
			wg.Add(1)
			go func() {
				defer wg.Done()
				defer cn.Close()
				for err := error(nil); err == nil; moves.Add(int64(count(err == nil))) {
					_, err = cn.call(patience, "LMOVE", lists[i%2], lists[1-i%2], "LEFT", "RIGHT")
				}
			}()
		}
		s.sleep(300, 600)
		hit := []*proc{s.ownerOf(slot)}[:count(round%4 == 1)]
		s.crash(append(hit, p)...)
		wg.Wait()
		s.revive(hit...)
	}
	if moves.Load() == 0 {
		s.abort("no move was answered")
	}
	seen := ""
	whole := func() bool {
		elements := slices.Concat(ask(proxy, patience, "LRANGE", lists[0], "0", "-1").words(nil), ask(proxy, patience, "LRANGE", lists[1], "0", "-1").words(nil))
		slices.Sort(elements)
		all, distinct := len(elements), len(slices.Compact(elements))
		seen = fmt.Sprintf("the two lists hold %d elements, %d of them distinct, in place of %d", all, distinct, jobs)
		return all == jobs && distinct == jobs
	}
	whole()
	s.say("after %d moves, and before the snapshot, %s", moves.Load(), seen)
	for _, slots := range [][2]int{{slot, slot + 1}, {0, slot - 1}, {slot + 2, slotCount - 1}} { // the lists first, before another proxy settles the moves
		output, code := s.tool(2*time.Minute, "snapshot", "--cluster", cluster, "--slots", fmt.Sprint(slots[0], "-", slots[1]), "--to", s.data+"/snapshot")
		s.expect(code == 0, "P72", "snapshot ended with %d: %s", code, output)
	}
	launch()
	s.expect(s.within(90*time.Second, whole), "P40", "90 s after a proxy was last killed during moves, %s", seen)

	s.terminate(p)
	if ask(proxy, patience, "DEL", lists[0], lists[1]).isError() {
		s.abort("the lists could not be deleted")
	}
	output, code := s.tool(2*time.Minute, "restore", "--cluster", cluster, "--allow-mixed-cuts", "--match", "*other-jobs", s.data+"/snapshot")
	s.say("restore: %d, %s", code, strings.Join(strings.Fields(output), " "))
	s.expect(code == 0 && whole(), "P72", "after a restore of lists with elements in transit, which ended with %d, %s", code, seen)
}
