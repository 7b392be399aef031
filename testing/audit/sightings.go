package main

import (
	"slices"
	"strings"
)

// An LSET that races a push or a pop may have replaced either of two elements, and its reply does not say which. The search
// would learn of a wrong guess only at some later read, after trying every combination of the guesses in between.
// But each element is written only once. So an order in which LSET destroys one that a later read shows is a dead end at once.

type sightings struct {
	of       map[uint64][]sighting // by the hash of an element
	carriers map[string][]*op      // the requests that can bring an old element into this key
}

type sighting struct {
	key string
	by  *op
}

// A shown is the elements that one command has read in one list.
type shown struct {
	key    string
	hashes []uint64
}

func (o *op) noteShown(cmd, words []string) {
	if slices.Contains([]string{"LRANGE", "LINDEX", "LPOP", "RPOP", "LMOVE"}, cmd[0]) {
		all := shown{key: cmd[1]}
		for _, word := range words {
			all.hashes = append(all.hashes, newItem(word, "", 0).hash)
		}
		o.shows = append(o.shows, all)
	}
}

func sightingsIn(ops []*op) sightings {
	if !slices.ContainsFunc(ops, func(o *op) bool { return o.shows != nil }) {
		return sightings{}
	}
	s := sightings{map[uint64][]sighting{}, map[string][]*op{}}
	for _, o := range ops {
		for _, each := range o.shows {
			for _, hash := range each.hashes {
				s.of[hash] = append(s.of[hash], sighting{each.key, o})
			}
		}
		for _, c := range o.cmds {
			if c[0] == "RENAME" || c[0] == "COPY" || strings.HasSuffix(c[0], "MOVE") {
				s.carriers[c[2]] = append(s.carriers[c[2]], o)
			}
		}
	}
	return s
}

// destroysWhatIsSeen says whether a request has taken an element away that a read without a place can no longer be shown.
func (s *search) destroysWhatIsSeen(o *op, before, after state) bool {
	for _, c := range o.cmds {
		if c[0] != "LSET" || s.sightings.of == nil || atoi(c[2]) >= len(before.get(c[1]).items) {
			continue
		}
		hash := before.get(c[1]).items[atoi(c[2])].hash
		isIn := func(v *value) bool {
			return v != nil && slices.ContainsFunc(v.items, func(it *item) bool { return it.hash == hash })
		}
		isAnywhere := slices.ContainsFunc(after[:], isIn)
		for _, seen := range s.sightings.of[hash] {
			mayCarry := func(carrier *op) bool { return !s.placed[carrier] && carrier.call <= seen.by.ret }
			if seen.by != o && !s.placed[seen.by] && (!isAnywhere || !isIn(*after.at(seen.key)) && !slices.ContainsFunc(s.sightings.carriers[seen.key], mayCarry)) {
				return true
			}
		}
	}
	return false
}
