package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// expectEventOfExpiry lets a key expire unread. Its subscriber must be told, or be closed.
func (s *scene) expectEventOfExpiry(addr string) {
	const key = "audit:brief"
	r := ask(addr, patience, "CONFIG", "SET", "notify-keyspace-events", "Kx")
	defer ask(addr, patience, "CONFIG", "SET", "notify-keyspace-events", "")
	c, err := dial(addr, patience)
	if err == nil && !r.isError() {
		defer c.Close()
		r, err = c.call(patience, "SUBSCRIBE", "__keyspace@0__:"+key)
	}
	if err == nil && !r.isError() {
		r = ask(addr, patience, "SET", key, "1", "PX", "50")
	}
	if err == nil && !r.isError() {
		if r, err = c.read(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	s.expect(len(r.items) == 3 && r.items[2].text == "expired", "P102", "a subscriber to a key's events got %v (%v)", r.words(nil), err)
}

// A hearing is what one subscriber to keyspace events got on one connection.
type hearing struct {
	at        *proc
	confirmed time.Duration
	pings     []time.Duration // when those were sent that have been answered
	events    []event
}

type event struct {
	key, name string
	heard     time.Duration
}

func (s *scene) keepHearing(p *proc) {
	spawn(&s.changes.listeners, func() {
		for ; !s.stopped.Load(); time.Sleep(50 * time.Millisecond) {
			if cn, err := dial(p.clientAddr, time.Second); err == nil {
				h := s.hear(p, cn)
				cn.Close()
				s.changes.mu.Lock()
				s.changes.hearings = append(s.changes.hearings, h)
				s.changes.mu.Unlock()
			}
		}
	})
}

// hear reads until the connection ends, or until the load has been off for long enough to judge its last event.
func (s *scene) hear(p *proc, cn *conn) hearing {
	const prefix = "__keyspace@0__:"
	h := hearing{at: p}
	r, err := cn.call(patience, "PSUBSCRIBE", prefix+"*}told:*")
	for pingsLeft := pingsUntilClosed + 5; err == nil && len(r.items) >= 2 && pingsLeft > 0; r, err = cn.read() {
		switch cn.SetDeadline(time.Now().Add(patience)); r.items[0].text {
		case "pmessage":
			h.events = append(h.events, event{strings.TrimPrefix(r.items[2].text, prefix), r.items[3].text, now()})
			continue
		case "psubscribe":
			h.confirmed = now()
		case "pong":
			h.pings = append(h.pings, time.Duration(atoi(r.items[1].text)))
			pingsLeft -= count(s.stopped.Load())
		}
		time.AfterFunc(100*time.Millisecond, func() { cn.send("PING", fmt.Sprint(int64(now()))); cn.out.Flush() })
	}
	return h
}

// horizon is the time up to which the subscriber must have had everything in order, since it was not closed soon afterwards.
func (h hearing) horizon() time.Duration {
	if len(h.pings) < pingsUntilClosed {
		return 0
	}
	return h.pings[len(h.pings)-pingsUntilClosed]
}

func (h hearing) isOwed(d *deed) bool {
	return d != nil && d.outcome == answered && d.call > h.confirmed && d.ret < h.horizon()
}

func (l ledger) deedOf(e event) *deed {
	if at := slices.IndexFunc(l[e.key], func(d *deed) bool { return d.event == e.name }); at >= 0 {
		return l[e.key][at]
	}
	return nil
}

// wrongIn returns the first thing that is wrong with a hearing.
func (l ledger) wrongIn(h hearing) string {
	who := fmt.Sprintf("a subscriber at %v from %.3f", h.at, h.confirmed.Seconds())
	got, last := map[*deed]bool{}, map[string]*deed{}
	for _, e := range h.events {
		d, what := l.deedOf(e), fmt.Sprintf("%s got %q of %s at %.4f", who, e.name, e.key, e.heard.Seconds())
		switch {
		case d == nil || d.outcome == refused || e.heard < d.notBefore:
			return fmt.Sprintf("%s, and no saved write explains it: %v", what, l[e.key])
		case got[d]:
			return fmt.Sprintf("%s for the second time: %v", what, d)
		case last[e.key] != nil && last[e.key].number > d.number && e.heard < h.horizon():
			return fmt.Sprintf("%s after %q, and was not closed", what, last[e.key].event)
		}
		got[d], last[e.key] = true, d
	}
	for _, deeds := range l {
		for _, d := range deeds {
			if h.isOwed(d) && !got[d] {
				return fmt.Sprintf("%s missed %v, and was still open at %.3f", who, d, h.pings[len(h.pings)-1].Seconds())
			}
		}
	}
	return ""
}

func (s *scene) judgeEvents(l ledger) {
	var fullest hearing
	heard, owed, most := 0, 0, 0
	for _, h := range s.changes.hearings {
		n := 0
		for _, e := range h.events {
			n += count(h.isOwed(l.deedOf(e)))
		}
		heard, owed = heard+len(h.events), owed+n
		if wrong := l.wrongIn(h); s.expect(wrong == "", eventsPromise, "%s", wrong) && n > most {
			fullest, most = h, n
		}
	}
	s.say("%d subscriptions got %d events, of which %d came long before a close", len(s.changes.hearings), heard, owed)
	events := fullest.events
	first, second := twoOfOneKey(events, func(e event) (string, bool) { return e.key, fullest.isOwed(l.deedOf(e)) && e.heard < fullest.horizon() })
	if second == 0 {
		s.lacks(eventsPromise, "no subscriber stayed for long enough to be owed events")
		return
	}
	for name, forged := range forgedSequences(events, first, second) {
		fullest.events = forged
		s.mustCatch("an event "+name, l.wrongIn(fullest))
	}
	fullest.events = events
	l.deedOf(events[first]).asIfRefused(func() { s.mustCatch("an event of a refused write", l.wrongIn(fullest)) })
}
