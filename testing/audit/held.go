package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Writes that nobody waits for are held in a paused proxy, while others write their keys and those keys change masters.

// A contest is an unread write and a later one, with what a read must then show. In the commands, k is the key, j is another of its slot, and far is one of another slot.
type contest struct {
	before, unread, later, read, want string
	isRival                           bool
	promise                           string
}

var contests = []contest{
	{"HSET k g 0", "HSET k f old", "HSET k g new", "HMGET k f g", "old new", false, "P140"},
	{"HSET k g 0", "HSET k f old", "HDEL k g; HSET k h new", "HMGET k f g h", "old nil new", false, "P140"},
	{"HSET k g 0", "HSET k f old h old", "HSET k f new; HSET k g new", "HMGET k f g h", "new new nil", true, "P140"},
	{"HSET k f 0 g 0", "HSET k f old", "HDEL k f", "HMGET k f g", "nil 0", true, "P140"},
	{"HSET k f 0 g 0", "HDEL k f", "HSET k g new", "HMGET k f g", "nil new", false, "P140"},
	{"HSET k many", "HSET k f old", "HSET k many; HSET k g new", "HMGET k f g", "old new", false, "P140"},
	{"HSET k many", "HSET k f old", "HSET k f new; HSET k many", "HMGET k f g", "new nil", true, "P140"},
	{"SADD k g", "SADD k f", "SADD k h; SREM k g", "SMISMEMBER k f g h", "1 0 1", false, "P140"},
	{"SADD k g", "SADD k f", "SREM k f", "SMISMEMBER k f g", "0 1", true, "P140"},
	{"ZADD k 1 g", "ZADD k 1 f", "ZADD k 2 g", "ZMSCORE k f g", "1 2", false, "P140"},
	{"ZADD k 1 g", "ZADD k 1 f", "ZADD k 2 f", "ZMSCORE k f g", "2 1", true, "P140"},
	{"SET j 0", "SET k old", "DEL j", "GET k", "old", false, "P140"},
	{"SET j 0", "SET k old", "SET k new; DEL k", "GET k", "nil", true, "P140"},
	{"HSET k g 0", "MULTI; HSET k f old; HSET far f old; EXEC", "HSET k g new; HSET far g new", "HMGET k f g; HGET far f", "old new old", false, "P140"},
	{"HSET k g 0", "MULTI; HSET k f old; HSET far f old; EXEC", "HSET far f new", "HGET k f; HGET far f", "nil new", true, "P140"},
	{"XADD k 1-1 f 0", "XADD k MAXLEN 1 * f old", "XADD k 1-2 f new", "XRANGE k 1-2 1-2", "1-2 f new", true, "P194"},
	{"DEL k", "BLPOP k 0", "RPUSH k new", "LRANGE k 0 -1", "new", true, "P141"},
	{"DEL k", "BLPOP far k 0", "RPUSH k new", "LRANGE k 0 -1", "new", true, "P141"},
}

// A bout is a contest that was played.
type bout struct {
	contest
	key, far, got string
	isVoid        bool // a step had no answer, or the write was held for longer than the dates are kept
}

func (b *bout) commands(text string) (cmds [][]string) {
	for part := range strings.SplitSeq(text, ";") {
		var cmd []string
		for word := range strings.FieldsSeq(part) {
			if key, isKey := map[string]string{"k": b.key, "j": b.key + "j", "far": b.far}[word]; isKey {
				cmd = append(cmd, key)
			} else if word != "many" {
				cmd = append(cmd, word)
			}
			for i := range 600 * count(word == "many") {
				cmd = append(cmd, fmt.Sprint("field-", i), "some value")
			}
		}
		cmds = append(cmds, cmd)
	}
	return cmds
}

// step sends one step of every bout through a proxy of the load.
func (s *scene) step(bouts []*bout, text func(*bout) string) {
	parallel(8, bouts, func(_ int, part []*bout) {
		c := s.newClient(proxied)
		defer c.close()
		for _, b := range part {
			var words []string
			for _, cmd := range b.commands(text(b)) {
				r := c.raw(c.fixed, cmd...)
				words, b.isVoid = r.words(words), b.isVoid || r.isError()
			}
			b.got = strings.Join(words, " ")
		}
	})
}

func wrongInBouts(bouts []*bout, promise string) string {
	wrong := slices.DeleteFunc(slices.Clone(bouts), func(b *bout) bool { return b.promise != promise || b.isVoid || b.got == b.want })
	if len(wrong) == 0 {
		return ""
	}
	b := wrong[0]
	return fmt.Sprintf("%d of %d went wrong. For %s, %q was not read, and %q came later; %q then gave %q and not %q", len(wrong), len(bouts), b.key, b.unread, b.later, b.read, b.got, b.want)
}

func (s *scene) holdWrites() {
	const datesAreKept = 10 * time.Second
	door, c := s.newProxy(7), s.newClient(proxied)
	var all []*bout
	for round := range 8 {
		m, bouts, conns := s.master(), []*bout{}, []*conn{}
		for i := range 4 * len(contests) {
			name := fmt.Sprint("other-held-", round, "-", i)
			bouts = append(bouts, &bout{contest: contests[i%len(contests)], key: s.tagOf(m) + name, far: tags[s.busySlot()] + name + "far"})
			cn, err := dial(door.clientAddr, patience)
			s.must(err)
			_, err = cn.call(patience, "PING")
			s.must(err)
			conns = append(conns, cn)
		}
		s.step(bouts, func(b *bout) string { return b.before })
		s.pause(door)
		s.within(5*time.Second, func() bool { return !door.hasRunningThread() })
		sent := now()
		for i, b := range bouts {
			for _, cmd := range b.commands(b.unread) {
				conns[i].send(cmd...)
			}
			s.must(conns[i].out.Flush())
			conns[i].hangUp()
		}
		s.step(bouts, func(b *bout) string { return b.later })
		hit := []*proc{m}
		switch round % 4 {
		case 0:
			s.kill(m)
		case 1:
			s.fault("drain", m)
			s.tool(3*time.Second, "drain", m.name)
		case 2:
			s.crash(m)
			hit = append(hit, s.heirOf(m))
			s.crash(hit[1])
		case 3: // a flood of other deletions, and a restart
			flood := s.tagOf(m)
			for i := range 4 {
				c.raw(c.fixed, "EVAL", "for i = 1, 5000 do redis.call('SET', KEYS[1] .. i, 'x') redis.call('DEL', KEYS[1] .. i) end", "1", fmt.Sprint(flood, "other-flood", i, "-"))
			}
			s.terminate(m)
			s.start(m)
		}
		s.sleep(0, 1000)
		s.resume(door)
		// The door has had its turn with a slot once it has read from there.
		parallel(len(bouts), bouts, func(i int, _ []*bout) {
			b := bouts[i]
			ask(door.clientAddr, patience, "EXISTS", b.key, b.far)
			b.isVoid = b.isVoid || !b.isRival && now()-sent > datesAreKept
		})
		s.say("the writes were held for up to %.1f s", (now() - sent).Seconds())
		s.undrain(m)
		s.revive(hit...)
		all = append(all, bouts...)
	}
	s.sleep(2000, 2000)
	s.step(all, func(b *bout) string { return b.read })
	for _, promise := range []string{"P140", "P141", "P194"} {
		wrong := wrongInBouts(all, promise)
		s.expect(wrong == "", promise, "%s", wrong)
	}
	for _, b := range all {
		if !b.isVoid && b.got != b.want {
			s.say("%s: %q, then %q, gave %q", b.key, b.unread, b.later, b.got)
		}
	}
	for isRival, forgery := range map[bool]string{true: "an unread write that replaced a later one", false: "an unread write that was left out for nothing"} {
		judged := slices.DeleteFunc(slices.Clone(all), func(b *bout) bool { return b.isVoid || b.isRival != isRival || b.unread != "SET k old" })
		if len(judged) == 0 {
			s.abort("no record could be given %s", forgery)
		}
		forged := *judged[0]
		forged.got = map[bool]string{true: "old", false: "nil"}[isRival]
		s.mustCatch(forgery, wrongInBouts([]*bout{&forged}, "P140"))
	}
	s.say("%d of %d unread writes were judged", len(slices.DeleteFunc(slices.Clone(all), func(b *bout) bool { return b.isVoid })), len(all))
}
