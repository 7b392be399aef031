package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Values that change a little at a time, fields that expire, and consumer groups: their load, and their part of the specification.

const allPending = "XPENDING a g - + 100000"

// fillMore knows further words of a template. W is a new value that the record holds in full, h is a time an hour ahead,
// e is the id of one of a stream's later entries, and w is a consumer.
func (c *client) fillMore(g *group, word string) string {
	switch word {
	case "W":
		name := c.unique() + ";"
		return strings.Repeat(name, 1+g.size/len(name))
	case "h":
		return strconv.Itoa(unixMilli(time.Hour))
	case "e":
		return fmt.Sprint("1-", max(0, int(g.added.Load())-c.rng.IntN([]int{6, 20, 400}[c.rng.IntN(3)])))
	case "w":
		return fmt.Sprint("w", c.rng.IntN(3))
	case "next":
		g.added.Add(1)
		return "1-*"
	}
	return word
}

func patched() *family {
	usual := oneOf("SETRANGE a i u", "SETRANGE a i u", "SETRANGE a i u", "APPEND a u", "GETRANGE a i -1", "GET a")
	return &family{kind: "patched", promises: "P128", sizes: []int{300, 600, 600, 2000, 2000, 6000, 20000}, command: func(c *client, g *group) []string {
		if c.rng.IntN(30) == 0 {
			return oneOf("SET a W", "SET a W", "SET a W", "DEL a")(c, g)
		}
		return usual(c, g)
	}}
}

func expiringFields() *family {
	f := collection("fields", "HSET k m v m v m v", "HSET k m v", "HSETEX k PXAT t FIELDS 1 m v", "HSETEX k PXAT h FIELDS 2 m v m v", "HPEXPIREAT k t FIELDS 1 m",
		"HPEXPIREAT k h FIELDS 1 m", "HGETEX k PXAT t FIELDS 1 m", "HPERSIST k FIELDS 1 m", "HPEXPIRETIME k FIELDS 1 m", "HDEL k m", "HGET k m", "HLEN k", "EXISTS k", "HGETALL k")
	f.promises, f.sizes = "P129", []int{2, 4, 12, 40, 200}
	return f
}

func consumed() *family {
	return &family{kind: "consumed", promises: "P130", sizes: []int{0}, command: oneOf("XADD a next f v", "XADD a next f v", "XADD a next f u", "XADD a next f u", "XADD a next f u",
		"XREADGROUP GROUP g w COUNT 2 STREAMS a >", "XREADGROUP GROUP g w COUNT 3 BLOCK 20 STREAMS a >", "XREADGROUP GROUP g w COUNT 1 NOACK STREAMS a >",
		"XREADGROUP GROUP g w COUNT 2 STREAMS a e", "XACK a g e e", "XACK a g e", "XCLAIM a g w 0 e", "XAUTOCLAIM a g w 0 e COUNT 2", allPending)}
}

// startValues adds a few busy groups of each family, and many that are seldom written, so that their patches lie in many segments.
func (s *scene) startValues() {
	var busy, seldom []*group
	add := func(to *[]*group, f *family, n int) {
		for i := range n {
			*to = append(*to, s.newGroup(f, s.busySlot(), f.sizes[i%len(f.sizes)]))
		}
	}
	add(&busy, patched(), 7)
	add(&busy, expiringFields(), 30)
	add(&busy, consumed(), 30)
	add(&seldom, patched(), 700)
	add(&seldom, expiringFields(), 200)
	add(&seldom, consumed(), 100)
	for _, f := range contended() {
		if fills[f.kind] != "" {
			f.promises, f.sizes = "P20 P128", []int{12, 40, 150}
			add(&seldom, f, 150)
		}
	}
	if missed := s.each(slices.Concat(busy, seldom), time.Minute, func(c *client, g *group) *op {
		return g.op(c.fill(g, cmp.Or(fills[g.kind], map[string]string{"patched": "SET a W", "fields": fills["hash"], "consumed": "XGROUP CREATE a g 0 MKSTREAM"}[g.kind]))...)
	}); len(missed) > 0 {
		s.abort("the data could not be loaded: %v", missed[0])
	}
	for i := range 12 {
		s.newWorker([]mode{direct, stale, once, once, proxied, proxied}[i%6], 8*time.Millisecond, func(c *client) {
			if g := c.moving(busy); g.pending.Load() < 5 {
				c.do(c.request(g))
			}
		})
	}
	for _, m := range []mode{once, once, proxied, proxied} {
		s.newWorker(m, 40*time.Millisecond, func(c *client) {
			var ops []*op
			for range 12 {
				ops = append(ops, c.request(c.any(seldom)))
			}
			c.do(ops...)
		})
	}
}

// moving chooses any group, or one of a few at which clients meet for a while.
func (c *client) moving(groups []*group) *group {
	if c.rng.IntN(3) == 0 {
		return c.any(groups)
	}
	return groups[(int(now()/(300*time.Millisecond))*7+c.rng.IntN(5))%len(groups)]
}

// withoutTimes takes out of a reply what depends on the instant at which it was made.
func withoutTimes(command string, words []string) []string {
	switch {
	case command == "XPENDING":
		for i := 2; i < len(words); i += 4 {
			words[i] = "idle"
		}
	case command == "HPEXPIREAT" && words[0] == "2", command == "HSETEX" && words[0] == "0": // the deadline had passed already
		words[0] = "1"
	}
	return words
}

// The score of a hash's item is its deadline.

func (o *op) hasFields() bool { return o.group.family != nil && o.group.kind == "fields" }

// fieldDeadlines returns those that can pass during a run.
func (st state) fieldDeadlines(cmds [][]string) (deadlines []int) {
	for _, key := range []string{"a", "b"} {
		for _, it := range st.get(key).items {
			deadlines = append(deadlines, it.score)
		}
	}
	for _, c := range cmds {
		if at := slices.Index(c, "FIELDS"); at > 2 {
			deadlines = append(deadlines, atoi(c[at-1]))
		}
	}
	inAnHour := unixMilli(time.Hour)
	deadlines = slices.DeleteFunc(deadlines, func(deadline int) bool { return deadline == 0 || deadline == inAnHour })
	slices.Sort(deadlines)
	return slices.Compact(deadlines)
}

func (st *state) expireFields(clock int) {
	isOver := func(it *item) bool { return it.score != 0 && it.score <= clock }
	for _, key := range []string{"a", "b"} {
		if v := st.get(key); slices.ContainsFunc(v.items, isOver) {
			v.items = slices.DeleteFunc(slices.Clone(v.items), isOver)
			st.put(key, v)
		}
	}
}

// applyMore runs the commands that only the loads of this file and of trades.go send.
func (st *state) applyMore(c []string) (reply string, isKnown bool) {
	switch c[0] {
	case "MSETNX": // of two keys
		if st.apply([]string{"EXISTS", c[1], c[3]}) != "0" {
			return "0", true
		}
		st.apply(append([]string{"MSET"}, c[1:]...))
		return "1", true
	case "SETRANGE":
		v, from := st.get(c[1]), atoi(c[2])
		to := from + len(c[3])
		v.text += strings.Repeat("\x00", max(0, to-len(v.text)))
		v.text = v.text[:from] + c[3] + v.text[to:]
		st.put(c[1], v)
		return strconv.Itoa(len(v.text)), true
	case "GETRANGE": // to the end
		text := st.get(c[1]).text
		return summary([]string{text[min(len(text), atoi(c[2])):]}), true
	case "HSETEX": // key PXAT time FIELDS n field value ...
		st.apply(append([]string{"HSET", c[1]}, c[6:]...))
		for i := 6; i < len(c); i += 2 {
			st.apply([]string{"HPEXPIREAT", c[1], c[3], "FIELDS", "1", c[i]})
		}
		return "1", true
	case "HPEXPIREAT", "HGETEX", "HPERSIST", "HPEXPIRETIME": // ... FIELDS 1 field
		return st.applyToField(c), true
	case "XGROUP": // CREATE key g 0 MKSTREAM
		st.put(c[2], value{text: "0-0"})
		return "OK", true
	case "XADD", "XREADGROUP", "XACK", "XCLAIM", "XAUTOCLAIM", "XPENDING":
		if c[0] != "XADD" || c[2] == "1-*" {
			return st.applyToReaders(c), true
		}
	}
	return "", false
}

func (st *state) applyToField(c []string) string {
	v := st.get(c[1])
	at := slices.IndexFunc(v.items, func(it *item) bool { return it.name == c[len(c)-1] })
	if at < 0 {
		return []string{"-2", "nil"}[count(c[0] == "HGETEX")]
	}
	old := v.items[at]
	if c[0] == "HPEXPIRETIME" {
		return strconv.Itoa(cmp.Or(old.score, -1))
	}
	v.items = slices.Clone(v.items)
	v.items[at] = newItem(old.name, old.text, atoi(c[len(c)-4])*count(c[0] != "HPERSIST"))
	if st.put(c[1], v); c[0] == "HGETEX" {
		return old.text
	} else if c[0] == "HPERSIST" && old.score == 0 {
		return "-1"
	}
	return "1"
}

// readers are the one consumer group of a stream that is never trimmed, and whose entry i has the id "1-i".
type readers struct {
	delivered int
	pending   []delivery // by entry
}

type delivery struct{ entry, consumer, times int }

func (r readers) hash() uint64 {
	h := uint64(r.delivered)
	for _, d := range r.pending {
		h = mix(h, uint64(d.entry<<32|d.times<<2|d.consumer))
	}
	return h
}

func (st *state) applyToReaders(c []string) string {
	v, words := st.get("a"), []string{}
	r := &v.readers
	r.pending = slices.Clone(r.pending)
	find := func(id string) (int, bool) {
		return slices.BinarySearchFunc(r.pending, atoi(id[2:]), func(d delivery, entry int) int { return d.entry - entry })
	}
	show := func(entry int) { words = append(words, v.items[entry].name, "f", v.items[entry].text) }
	deliverAgain := func(at int) {
		r.pending[at].consumer, r.pending[at].times = atoi(c[3][1:]), r.pending[at].times+1
		show(r.pending[at].entry)
	}
	switch c[0] {
	case "XADD":
		words = []string{fmt.Sprint("1-", len(v.items))}
		v.items = append(slices.Clip(v.items), newItem(words[0], c[4], 0))
	case "XREADGROUP": // GROUP g consumer COUNT n ... key id
		consumer, most, id := atoi(c[3][1:]), 1+3*atoi(c[5]), c[len(c)-1]
		if words = []string{c[len(c)-2]}; id != ">" {
			at, found := find(id)
			for at += count(found); at < len(r.pending) && len(words) < most; at++ {
				if r.pending[at].consumer == consumer {
					deliverAgain(at)
				}
			}
			break
		} else if r.delivered == len(v.items) {
			return "nil"
		}
		for ; r.delivered < len(v.items) && len(words) < most; r.delivered++ {
			if show(r.delivered); c[6] != "NOACK" {
				r.pending = append(r.pending, delivery{r.delivered, consumer, 1})
			}
		}
	case "XACK":
		before := len(r.pending)
		for _, id := range c[3:] {
			if at, found := find(id); found {
				r.pending = slices.Delete(r.pending, at, at+1)
			}
		}
		words = []string{strconv.Itoa(before - len(r.pending))}
	case "XCLAIM": // key g consumer 0 id
		if at, found := find(c[5]); found {
			deliverAgain(at)
		}
	case "XAUTOCLAIM": // key g consumer 0 id COUNT n
		at, _ := find(c[5])
		for words = []string{"0-0"}; at < len(r.pending) && len(words) < 1+3*atoi(c[7]); at++ {
			deliverAgain(at)
		}
		if at < len(r.pending) {
			words[0] = v.items[r.pending[at].entry].name
		}
	case "XPENDING":
		for _, d := range r.pending {
			words = append(words, v.items[d.entry].name, fmt.Sprint("w", d.consumer), "idle", strconv.Itoa(d.times))
		}
		return summary(words)
	}
	st.put("a", v)
	return summary(words)
}
