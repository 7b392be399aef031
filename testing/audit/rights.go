package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Users that log in at every node and proxy, lose a right, and go on using it.

const rightsPromise = "P220"

type rights struct {
	mu    sync.Mutex
	tries []try
}

// A try is one use of a right: a request, or a message or an element that someone else has sent for the user to get.
type try struct {
	user, what, reply string
	at                *proc
	sent, revoked     time.Duration // the second is when the revocation was answered, or 0
	isHonoured        bool
	isTroubled        bool // its node or proxy was under a fault
}

var revocations = []string{"DELUSER", "SETUSER off", "SETUSER resetpass >another", "SETUSER resetkeys resetchannels"}

func (s *scene) startRevoking() {
	for range 4 {
		s.worker(direct, 200*time.Millisecond, func(c *client) { c.grantAndRevoke() })
	}
}

func (c *client) grantAndRevoke() {
	doors, user := slices.Concat(c.nodes[:c.size], c.proxies), "team"+c.unique()
	acl := func(words ...string) reply {
		return ask(doors[c.rng.IntN(len(doors))].clientAddr, 3*time.Second, append([]string{"ACL"}, words...)...)
	}
	// A grant that is in doubt could land after the revocation, so its user is not judged.
	defer acl("DELUSER", user)
	if acl("SETUSER", user, "on", ">"+user, "~*other-"+user+"*", "&"+user, "+@all", "-@admin").text != "OK" {
		return
	}
	verb, rules, _ := strings.Cut(revocations[c.rng.IntN(len(revocations))], " ")
	var visits sync.WaitGroup
	var revoked time.Duration
	done := make(chan bool)
	for _, p := range doors {
		slot := c.rng.IntN(slotCount/stillEvery)*stillEvery + 1
		for tries := 0; p.is('n') && c.ownerOf(slot) != p && tries < 200; tries++ {
			slot = c.rng.IntN(slotCount/stillEvery)*stillEvery + 1
		}
		for _, kind := range []int{c.rng.IntN(5), 5 + c.rng.IntN(3)} {
			v := visit{c.scene, user, tags[slot] + "other-" + user + p.name, p, !strings.Contains(rules, "resetkeys"), done, &revoked}
			spawn(&visits, func() { v.pay(kind) })
		}
	}
	time.Sleep(time.Duration(300+c.rng.IntN(1500)) * time.Millisecond)
	if c.within(20*time.Second, func() bool { return !acl(append([]string{verb, user}, strings.Fields(rules)...)...).isError() }) {
		revoked = now()
	}
	close(done)
	visits.Wait()
}

// A visit is one connection of a user. It is idle when the right goes, so that a paused process finds a later request when it wakes.
type visit struct {
	*scene
	user, key  string
	at         *proc
	losesLogin bool
	done       chan bool
	revoked    *time.Duration // set once done is closed
}

func (v visit) note(what string, revoked time.Duration, use func() (reply, bool)) bool {
	t := try{user: v.user, what: what, at: v.at, sent: now(), revoked: revoked, isTroubled: v.at.troubled.Load()}
	r, isHonoured := use()
	t.reply, t.isHonoured = summary(r.words(nil)), isHonoured
	v.rights.mu.Lock()
	defer v.rights.mu.Unlock()
	v.rights.tries = append(v.rights.tries, t)
	return isHonoured
}

func (v visit) pay(kind int) {
	const wait = 4 * time.Second
	cn, err := dialAnonymously(v.at.clientAddr, time.Second)
	if err != nil {
		return
	}
	defer cn.Close()
	login := []string{"AUTH", v.user, v.user}
	if r, _ := cn.call(wait, login...); r.text != "OK" {
		return
	}
	call := func(cmd ...string) func() (reply, bool) {
		return func() (reply, bool) { r, err := cn.call(wait, cmd...); return r, err == nil && !r.isError() }
	}
	// await has the admin send something that the connection waits for.
	await := func(cmd ...string) func() (reply, bool) {
		return func() (reply, bool) {
			go ask(v.at.clientAddr, wait, cmd...)
			cn.SetDeadline(time.Now().Add(wait))
			r, _ := cn.read()
			return r, slices.Contains(r.words(nil), cmd[len(cmd)-1])
		}
	}
	var cmd []string
	use := call
	switch kind {
	case 0, 1, 2, 3:
		cmd = [][]string{{"GET", v.key}, {"SET", v.key, "x", "PX", "5000"}, {"EVAL", "return redis.call('EXISTS', ARGV[1])", "0", v.key}, {"PUBLISH", v.user, "own"}}[kind]
	case 4:
		if cmd = login; !v.losesLogin {
			cmd = []string{"MGET", v.key, v.key + "2"}
		}
	case 5:
		cn.call(wait, "MULTI")
		cn.call(wait, "GET", v.key)
		cmd = []string{"EXEC"}
	case 6:
		cn.call(wait, "SUBSCRIBE", v.user)
		cmd, use = []string{"PUBLISH", v.user, "after-" + v.at.name}, func(cmd ...string) func() (reply, bool) {
			return func() (r reply, isHonoured bool) {
				r, isHonoured = await(cmd...)()
				for err := error(nil); len(r.items) == 3 && !isHonoured && err == nil; { // past the user's own earlier messages
					r, err = cn.read()
					isHonoured = len(r.items) == 3 && strings.HasPrefix(r.items[2].text, "after-")
				}
				return r, isHonoured
			}
		}
	case 7:
		cn.send("BLPOP", v.key+"list", "30")
		cn.out.Flush()
		cmd, use = []string{"RPUSH", v.key + "list", "element"}, await
	}
	if kind < 5 {
		v.note(cmd[0], 0, use(cmd...))
	}
	if <-v.done; *v.revoked != 0 {
		v.note([]string{cmd[0], "a message after PUBLISH", "BLPOP after RPUSH"}[max(0, kind-5)], *v.revoked, use(cmd...))
	}
}

func (t try) String() string {
	return fmt.Sprintf("%s of %s at %v, sent at %.4f (revoked at %.4f; under a fault: %v), got %q", t.what, t.user, t.at, t.sent.Seconds(), t.revoked.Seconds(), t.isTroubled, t.reply)
}

func wrongInTries(tries []try) string {
	if at := slices.IndexFunc(tries, func(t try) bool { return t.isHonoured && t.revoked != 0 && t.sent > t.revoked }); at >= 0 {
		return "a revoked right was honoured: " + tries[at].String()
	}
	return ""
}

func (s *scene) judgeRights() {
	if !s.revokes {
		return
	}
	tries, met, text := s.rights.tries, map[string]int{}, ""
	var lines []string
	for _, t := range tries {
		lines = append(lines, t.String())
		if t.revoked == 0 {
			met["honoured before"] += count(t.isHonoured)
		} else if met["after"]++; t.isTroubled {
			met["after, at a "+map[bool]string{true: "proxy", false: "node"}[t.at.is('p')]+" under a fault"]++
		}
	}
	os.WriteFile(s.dir+"/rights.txt", []byte(strings.Join(lines, "\n")), 0o644)
	s.say("uses of rights: %v", met)
	text = wrongInTries(tries)
	s.expect(text == "", rightsPromise, "%s", text)
	at := slices.IndexFunc(tries, func(t try) bool { return t.isHonoured })
	if at < 0 || met["after"] == 0 {
		s.lacks(rightsPromise, "no right was used and then revoked")
		return
	} else if s.scenario.promises == rightsPromise && len(met) < 4 {
		s.abort("no revoked right was tried at both a node and a proxy under a fault")
	}
	forged := slices.Clone(tries)
	forged[at].revoked = forged[at].sent - 1
	s.mustCatch("a right that outlived its revocation", wrongInTries(forged))
}

// cutProxy drops all of a proxy's traffic but that of its clients. Its sockets are known by the group of its process.
func (s *scene) cutProxy(p *proc) {
	port := p.port()
	s.nft(fmt.Sprintf("add chain ip audit owners { type filter hook output priority 0; }\nadd rule ip audit owners meta skgid %d tcp sport != %[1]d ct mark set %[1]d\n"+
		"add rule ip audit owners meta skgid %[1]d meta l4proto udp ct mark set %[1]d\n", port))
	s.rules[p] = append(s.rules[p], fmt.Sprint("ct mark ", port))
	s.applyRules()
	s.fault("cut off from the cluster", p)
}

func (s *scene) hideFromRevocations() {
	for round := range 14 {
		hit, proxy := []*proc{s.master()}, s.proxies[s.rng.IntN(2)]
		switch round % 7 {
		case 0:
			s.cut("both", hit)
		case 1:
			hit = []*proc{proxy}
			s.cutProxy(proxy)
		case 2:
			hit = append(hit, proxy)
			s.pause(hit...)
		case 3:
			s.cut([]string{"both", "in"}[round/7], hit, s.coordinators...)
		case 4: // it keeps its lease
			hit = append(hit, s.headBackups(hit[0])...)
			s.cut("both", hit)
		case 5:
			hit = append(hit, s.activeCoordinator())
			s.cut("both", hit)
		case 6:
			hit = append(hit, proxy)
			s.hiddenPause(hit, func() { s.sleep(1500, 1500); s.cut("both", hit[:1]) })()
		}
		s.sleep(1500, 3000)
		s.resume(hit...)
		s.sleep(1500, 2500)
	}
	s.settle()
}
