package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Writers of which each write can be told from its event, and from its change in the feed. Their groups are in the record too.

const eventsPromise, feedPromise, completePromise = "P200", "P210", "P211"

type changes struct {
	listeners sync.WaitGroup
	readers   []*feedReader

	mu       sync.Mutex
	groups   []*group
	ledger   ledger
	hearings []hearing
}

// A ledger has each key's deeds, in order. Only one client writes a key, and it stops at the first write that is not answered.
type ledger map[string][]*deed

// A deed is what one request did to one key, or the key's expiry.
type deed struct {
	*op
	key, event string // no two deeds of a key have the same event
	number     int
	leaves     uint64 // the hash of the value
	notBefore  time.Duration
}

func (d *deed) String() string { return fmt.Sprintf("%q of %s by %v", d.event, d.key, d.op) }

func (d *deed) asIfRefused(judge func()) {
	outcome := d.outcome
	d.outcome = refused
	judge()
	d.outcome = outcome
}

// A group's life has these commands, each with its event. Those of one row may be sent as one transaction or script.
var life = [][][2]string{
	{{"SET a u", "set"}, {"RPUSH b u", "rpush"}},
	{{"LPUSH b u", "lpush"}, {"APPEND a u", "append"}},
	{{"LSET b 0 u", "lset"}},
	{{"RPOP b", "rpop"}},
	{{"DEL b", "del"}},
}

func (s *scene) startChanges() {
	for _, cmd := range [][]string{{"CONFIG", "SET", "notify-keyspace-events", "KA"}, {"FEED", "ON", "MEMORY", "25"}} {
		if r := ask(s.proxies[0].clientAddr, patience, cmd...); r.isError() {
			s.abort("%v got %s", cmd, r.text)
		}
	}
	s.changes.ledger, s.changes.readers = ledger{}, []*feedReader{s.readFeed(proxied), s.readFeed(direct)}
	for _, p := range slices.Concat(s.nodes[:3], s.proxies) {
		s.keepHearing(p)
	}
	told, slots := &family{kind: "told", promises: eventsPromise + " " + feedPromise}, make([]int, 40)
	for i := range slots {
		slots[i] = s.busySlot()
	}
	for _, m := range []mode{direct, direct, stale, persistent, persistent, proxied, proxied, proxied} {
		s.worker(m, 25*time.Millisecond, func(c *client) {
			g := &group{family: told, slot: slots[c.rng.IntN(len(slots))]}
			s.changes.mu.Lock()
			name := fmt.Sprintf("told:%d:", 1_000_000+len(s.changes.groups))
			s.changes.groups = append(s.changes.groups, g)
			s.changes.mu.Unlock()
			if g.name = tags[g.slot] + name; s.trades && m == proxied && c.rng.IntN(2) == 0 {
				g.spread = []string{g.name + "a", tags[slots[c.rng.IntN(len(slots))]] + name + "b", g.name + "c"}
			}
			c.live(g)
		})
	}
}

func (c *client) live(g *group) {
	var st state
	note := func(o *op, key, event string, notBefore time.Duration) {
		c.changes.mu.Lock()
		defer c.changes.mu.Unlock()
		l := c.changes.ledger
		l[key] = append(l[key], &deed{o, key, event, len(l[key]), st.get(key).hash, notBefore})
	}
	do := func(f form, steps ...[2]string) *op {
		o := &op{group: g, form: f, declares: []string{g.key("a"), g.key("b")}}
		for _, step := range steps {
			cmd := c.fill(g, step[0])
			st.apply(cmd)
			o.cmds = append(o.cmds, cmd)
			note(o, cmd[1], step[1], now())
		}
		c.do(o)
		return o
	}
	for _, row := range life {
		f := form(c.rng.IntN(3))
		for steps := range slices.Chunk(row, 1+count(f != plain)) {
			if do(f, steps...).outcome != answered {
				return
			}
		}
	}
	deadline := now() + time.Duration(1500+c.rng.IntN(1000))*time.Millisecond
	o := do(plain, [2]string{fmt.Sprint("PEXPIREAT a ", unixMilli(deadline)), "expire"})
	early := time.Duration(min(c.clockError.early, 1<<30)+1) * time.Millisecond
	if o.outcome != answered || o.ret > deadline-early { // it may have deleted the key at once, which has another event
		c.changes.mu.Lock()
		defer c.changes.mu.Unlock()
		c.changes.ledger[g.key("a")] = nil
		return
	}
	st.put(g.key("a"), value{})
	note(&op{group: g, outcome: answered, call: deadline - early, ret: deadline + expiryWait, client: "the deadline"}, g.key("a"), "expired", deadline-early)
}

// The event of an expiry waits for its slot's move, so it is owed only after this time.
const expiryWait = 3 * time.Second

// judgeChanges also settles the writes in doubt for the search. One that a subscriber or reader was told of must have taken effect
// by then, and one that the feed lacks must have had none.
func (s *scene) judgeChanges() {
	l := s.changes.ledger
	if l == nil {
		return
	}
	isLeftOut := func(key string) bool { deeds, isKnown := l[key]; return isKnown && deeds == nil }
	told := map[*op]time.Duration{}
	tell := func(d *deed, at time.Duration) {
		if d != nil && d.outcome == inDoubt && (told[d.op] == 0 || at < told[d.op]) {
			told[d.op] = at
		}
	}
	for i := range s.changes.hearings {
		h := &s.changes.hearings[i]
		h.events = slices.DeleteFunc(h.events, func(e event) bool { return isLeftOut(e.key) })
		for _, e := range h.events {
			tell(l.deedOf(e), e.heard)
		}
	}
	for _, r := range s.changes.readers {
		r.changes = slices.DeleteFunc(r.changes, func(c change) bool { return isLeftOut(c.key) })
		l.wrongInFeed(r, tell)
	}
	for o, at := range told {
		o.outcome, o.ret, o.replies = answered, at, slices.Repeat([]string{unknown}, len(o.cmds))
	}
	untold := 0
	for _, deeds := range l {
		for _, d := range deeds {
			if d.outcome == inDoubt && slices.ContainsFunc(s.changes.readers, func(r *feedReader) bool { return r.owes(d) }) {
				d.outcome, d.err, untold = refused, d.err+" (not in the feed)", untold+1
			}
		}
	}
	s.say("of the writes in doubt, events or the feed told of %d, and not of %d", len(told), untold)
	s.kept("P223")
	s.judgeEvents(l)
	for _, r := range s.changes.readers {
		s.judgeFeed(l, r)
	}
}

// twoOfOneKey finds the first two suitable items that have the same key. The second is 0 if there are none.
func twoOfOneKey[T any](items []T, keyOf func(T) (key string, isSuitable bool)) (first, second int) {
	seen := map[string]int{}
	for i, item := range items {
		if key, isSuitable := keyOf(item); isSuitable {
			if first, isSecond := seen[key]; isSecond {
				return first, i
			}
			seen[key] = i
		}
	}
	return 0, 0
}

func forgedSequences[T any](items []T, first, second int) map[string][]T {
	swapped := slices.Clone(items)
	swapped[first], swapped[second] = items[second], items[first]
	return map[string][]T{
		"that was lost":      slices.Delete(slices.Clone(items), second, second+1),
		"that came twice":    slices.Insert(slices.Clone(items), first, items[first]),
		"that was overtaken": swapped,
	}
}

// mustCatch takes what a check has found in a forged record.
func (s *scene) mustCatch(forgery, finding string) {
	if finding == "" {
		s.abort("the checker did not notice %s", forgery)
	}
	s.say("caught %s", forgery)
	s.result.Forgeries++
}

// lacks ends a scenario in error if it has not met a case that its own promises need. Any other scenario only does not count for them.
func (s *scene) lacks(promise, what string) {
	if s.say("%s", what); setOf(s.scenario.promises)[promise] && s.result.Broken[promise] == nil {
		s.abort("%s", what)
	}
	s.unmet = append(s.unmet, promise)
}

// moveSlots drains and restarts nodes, which closes few subscribers, and so leaves no excuse for a lost event.
func (s *scene) moveSlots() {
	for round := range 6 {
		if m := s.master(); round%3 == 2 {
			s.terminate(m)
			s.start(m)
		} else {
			s.fault("drain", m)
			s.tool(5*time.Second, "drain", m.name)
			s.undrain(m)
		}
		s.sleep(2000, 4000)
	}
	s.settle()
	s.sleep(6000, 6000)
}
