package main

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Other people's programs: the client libraries, and Prometheus. They need --repo, in which scripts/install has been run.

// An example is a running program of examples/.
type example struct {
	name string
	cmd  *exec.Cmd
	in   io.WriteCloser
	out  *bufio.Scanner
}

func (s *scene) startExample(name, program string, args ...string) *example {
	tools := s.repo + "/target/tools/"
	words := append(strings.Fields(strings.ReplaceAll(program, "@", tools)), args...)
	e := &example{name: name, cmd: exec.Command(words[0], words[1:]...)}
	e.cmd.Dir, e.cmd.Env = s.repo+"/examples/"+name, append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	log, err := os.OpenFile(s.dir+"/"+name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	s.must(err)
	defer log.Close()
	e.cmd.Stderr = log
	e.in, _ = e.cmd.StdinPipe()
	out, _ := e.cmd.StdoutPipe()
	e.out = bufio.NewScanner(out)
	s.must(e.cmd.Start())
	return e
}

func (e *example) stop() { e.cmd.Process.Kill(); e.cmd.Wait() }

func (e *example) ask(request string) string {
	defer time.AfterFunc(patience, func() { e.cmd.Process.Kill() }).Stop()
	fmt.Fprintln(e.in, "1", request)
	e.out.Scan()
	return strings.TrimPrefix(e.out.Text(), "1 ")
}

const java = "java -XX:-UsePerfData -cp @lettuce:@lettuce/* "

var counters = map[string]string{"redis-py": "@python/bin/python counter.py", "go-redis": "@go-redis-counter", "ioredis": "@node counter.js", "lettuce": java + "Counter", "hiredis": "@hiredis-counter"}
var services = map[string]string{"redis-py": "@python/bin/python service.py", "go-redis": "@go-redis", "ioredis": "@node service.js", "lettuce": java + "Service"}

// libraries has five stock clients count through the proxy with their defaults, and four directly with the listed settings,
// on keys of a master that fails. Every count must be exact, and no call may wait over 2 s.
func (s *scene) libraries() {
	var seeds []string
	for _, p := range s.nodes {
		seeds = append(seeds, p.clientAddr)
	}
	for round, fault := range []func(...*proc){s.crash, s.pause, s.unplug} {
		m, checks := s.master(), []func(){}
		judge := func(who string, longest time.Duration, during stretch) {
			text := fmt.Sprintf("after the fault of %v, %s waited %.2f s (limit 2s; the machine lagged %.2f s)", m, who, longest.Seconds(), s.lagDuring(during).Seconds())
			if s.say("%s", text); longest > 2*time.Second && longest-s.lagDuring(during) <= 2*time.Second {
				s.unsure("P44", "%s", text)
			} else {
				s.expect(longest <= 2*time.Second, "P44", "%s", text)
			}
		}
		for name, program := range counters {
			keys := []string{fmt.Sprint(s.tagOf(m), "other", name, round, "a"), fmt.Sprint(s.tagOf(m), "other", name, round, "b")}
			e := s.startExample(name, program, append([]string{"6400", "4"}, keys...)...)
			if !e.out.Scan() {
				s.abort("%s did not start", name)
			}
			checks = append(checks, func() {
				defer e.stop()
				defer time.AfterFunc(patience, func() { e.cmd.Process.Kill() }).Stop()
				from := now()
				fmt.Fprintln(e.in)
				for range keys {
					e.out.Scan()
					words := strings.Fields(e.out.Text())
					if !s.expect(len(words) == 3, "P44", "%s met an error through the proxy; see its log", name) {
						return
					}
					stored := ask(s.proxies[0].clientAddr, patience, "GET", words[0]).text
					s.expect(stored == words[1], "P44", "%s counted to %s through the proxy, and %q is stored", name, words[1], stored)
					ms, _ := strconv.ParseFloat(words[2], 64)
					judge(name+" through the proxy", time.Duration(ms*1e6), stretch{from, now()})
				}
			})
		}
		for name, program := range services {
			e := s.startExample(name, program, seeds...)
			reward := fmt.Sprint("reward ", strings.Trim(s.tagOf(m), "{}"), " other", name, round, " 1")
			if answer := e.ask(reward); answer != "1" {
				s.abort("the service on %s answered %q", name, answer)
			}
			checks = append(checks, func() {
				defer e.stop()
				var longest stretch
				for n, end := 2, now()+4*time.Second; now() < end; n++ {
					from := now()
					if answer := e.ask(reward); !s.expect(answer == strconv.Itoa(n), "P44", "reward number %d of the service on %s got %q", n, name, answer) {
						return
					} else if now()-from > longest.to-longest.from {
						longest = stretch{from, now()}
					}
				}
				judge(name+" directly", longest.to-longest.from, longest)
			})
		}
		var wg sync.WaitGroup
		for _, check := range checks {
			wg.Add(1)
			go func() { defer wg.Done(); check() }()
		}
		s.sleep(1000, 1500)
		fault(m)
		wg.Wait()
		s.revive(m)
	}
}

func get(url string) (code int, body string) {
	r, err := (&http.Client{Timeout: 5 * time.Second}).Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return r.StatusCode, string(text)
}

func (p *proc) metricsAddr() string { return p.ip + ":7300" }

// monitoring has a real Prometheus watch the cluster with deploy/alerts.yml. An alert counts as soon as it is pending.
func (s *scene) monitoring() {
	var targets []string
	for _, p := range slices.Concat(s.coordinators, s.nodes) {
		targets = append(targets, p.metricsAddr())
		_, metrics := get("http://" + p.metricsAddr() + "/metrics")
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(metrics)
		output, _ := lint.CombinedOutput() // 3 means advice on style
		s.expect(strings.Contains(metrics, "scatterback_") && slices.Contains([]int{0, 3}, lint.ProcessState.ExitCode()), "P79", "the metrics of %v cannot be parsed: %s", p, output)
		for _, path := range []string{"/health", "/ready", "/"}[:2+count(p.is('c'))] {
			code, body := get("http://" + p.metricsAddr() + path)
			s.expect(code == 200, "P79", "in a healthy cluster, %s of %v answers %d: %.200s", path, p, code, body)
		}
	}
	config := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%s/deploy/alerts.yml]\nscrape_configs: [{job_name: scatterback, static_configs: [{targets: ['%s']}]}]\n",
		s.repo, strings.Join(targets, "', '"))
	s.must(os.WriteFile(s.data+"/prometheus.yml", []byte(config), 0o644))
	s.must(exec.Command("prometheus", "--config.file", s.data+"/prometheus.yml", "--storage.tsdb.path", s.data+"/prometheus", "--web.listen-address", "127.0.0.1:9090").Start())
	alerts := func(when string, raised, absent string) {
		var names []string
		has := func(name string) bool { return slices.Contains(names, name) }
		ok := s.within(30*time.Second, func() bool {
			code, body := get("http://127.0.0.1:9090/api/v1/alerts")
			_, up := get("http://127.0.0.1:9090/api/v1/query?query=count(up)")
			names = nil
			for _, found := range regexp.MustCompile(`"alertname":"(\w+)"`).FindAllStringSubmatch(body, -1) {
				names = append(names, found[1])
			}
			return code == 200 && strings.Contains(up, fmt.Sprintf(`"%d"]`, len(targets))) &&
				!slices.ContainsFunc(strings.Fields(raised), func(name string) bool { return !has(name) }) && !slices.ContainsFunc(strings.Fields(absent), has)
		})
		slices.Sort(names)
		s.say("%s, the alerts are %v", when, slices.Compact(slices.Clone(names)))
		s.expect(ok, "P79", "30 s %s, the alerts are %v; expected [%s], and none of [%s]", when, slices.Compact(names), raised, absent)
	}
	const outages = "KeysUnavailable SlotsNotServed WritesRefused NoActiveCoordinator NodeDown ProcessDown DiskFailed DiskNearlyFull WrongClock"
	alerts("after the start", "", outages)

	m := s.master()
	s.crash(m)
	alerts("after a crash", "NodeDown ProcessDown", "KeysUnavailable SlotsNotServed NoActiveCoordinator")
	s.revive(m)
	s.crash(s.coordinators...)
	alerts("after all coordinators crashed", "NoActiveCoordinator", "")
	s.revive(s.coordinators...)

	m = s.master()
	g, four := s.coldOf(m), append(s.headBackups(m), m)
	s.crash(four...)
	alerts("after four of seven nodes crashed", "WritesRefused NodeDown"+strings.Repeat(" KeysUnavailable", count(s.unavailable(g))), "")
	code, _ := get("http://" + s.pick(1)[0].metricsAddr() + "/ready")
	s.expect(code == 503, "P79", "/ready answers %d at a node that takes no writes", code)
	s.revive(four...)

	three := s.pick(3)
	s.harm(failed, three[0])
	s.fillDisk(0, three[1])
	s.setClock(100, three[2])
	alerts("after one disk failed, another filled up and a clock jumped", "DiskFailed DiskNearlyFull WrongClock", "")
	s.setClock(0, three[2])
	s.fillDisk(4000, three[1])
	s.revive(three...)
	alerts("after all was mended", "", outages)
}
