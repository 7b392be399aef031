#!/usr/bin/env python3
"""Runs a workload under the referee, and says in 2,000 characters where the machine's time went.

Usage: thousand.py REFEREE WORKLOAD PROGRAM SEED [timeline] [threads] [blocked] [logs] [story] [perf] [NAME=VALUE...]
"""
import collections
import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

referee, workload, program, seed, *more = sys.argv[1:]
folder = Path(tempfile.mkdtemp(dir="/var/tmp"))
env = dict(os.environ, TMPDIR=str(folder), **dict(it.split("=", 1) for it in more if "=" in it))
words = [referee, "--bin", program, "--seed", seed, "--keep", "--json", folder / "report.json", workload]
run = subprocess.Popen(words, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
began, lines, timeline, notes = time.time(), [], [], []
os.nice(-10)


def machine():
    stat = Path("/proc/stat").read_text()
    ticks = list(map(int, stat.split()[1:9]))
    disk = next(it.split() for it in Path("/proc/diskstats").read_text().splitlines() if " vda " in it)
    count = lambda name: int(re.search(rf"^{name} (\d+)", stat, re.M)[1])
    return time.time(), ticks, count("ctxt"), count("procs_running"), count("procs_blocked"), int(disk[3]) + int(disk[7]), int(disk[18])


def watch():
    last = machine()
    while run.poll() is None:
        time.sleep(2)
        now = machine()
        span, (user, nice, system, idle, iowait, irq, soft, steal) = now[0] - last[0], (b - a for a, b in zip(last[1], now[1]))
        cores = [round(it / 100 / span) for it in (user, nice, system + irq + soft, steal)]
        timeline.append((now[0], [*cores, round((now[2] - last[2]) / span / 1e3), now[3], now[4], *(round((now[i] - last[i]) / span / 100) for i in (5, 6))]))
        last = now


def tasks():
    for path in Path("/proc").glob("[0-9]*"):
        try:
            argv = (path / "cmdline").read_text().split("\0")
            role = "ref" if argv[0].startswith("referee") else argv[1][:5] if argv[0] == os.path.realpath(program) else None
            for task in (path / "task").iterdir() if role else ():
                yield task, role if role != "node" or task.name == path.name else (task / "comm").read_text().strip()[:9]
        except OSError:
            pass


def read(path):
    try:
        return path.read_text()
    except OSError:
        return ""


def look():
    known = list(tasks())
    if "threads" in more:
        take = lambda: (time.time(), {task: list(map(int, read(task / "schedstat").split())) for task, _ in known})
        (t0, before), _, (t1, after) = take(), time.sleep(5), take()
        sums = collections.defaultdict(lambda: [0, 0, 0])
        for task, name in known:
            for i, (a, b) in enumerate(zip(before[task], after[task])):
                sums[name][i] += (b - a) / (t1 - t0)
        notes.append("cores/waiting/k wakings: " + "; ".join(f"{k} {a / 1e9:.1f}/{b / 1e9:.0f}/{c / 1e3:.0f}" for k, (a, b, c) in sums.items() if a > 5e7))
    found, queues = collections.Counter(), []
    while "blocked" in more and time.time() < traffic + 29:
        time.sleep(0.05)
        if max(machine()[3:5]) < 250:
            continue
        waiting = collections.Counter()
        for task, name in known:
            fields = read(task / "stat").rpartition(")")[2].split() or [""]
            if fields[0] == "R":
                waiting[fields[36]] += 1
            elif fields[0] == "D" and name not in ("disk Back", "disk Prob"):
                frames = [it.strip("_").replace("ext4_", "")[:14] for it in re.findall(r"\] (\w+)", read(task / "stack"))]
                found[name[-4:] + ":" + "<".join(frames[:4])] += 1
        queues.append(f"{time.time() - traffic:.0f}s {waiting.total()}/{len(waiting)} " + ",".join(f"{n}@{core}" for core, n in waiting.most_common(2)))
        time.sleep(0.7)
    notes.append("runnable/cores, longest: " + "; ".join(queues[:10]) + "\nblocked: " + "; ".join(f"{n} {k}" for k, n in found.most_common(6)))


threading.Thread(target=watch, daemon=True).start()
traffic, marks = None, []
for line in run.stdout:
    lines.append(line.strip())
    if re.search(r"loading (probe:cold|session)|sending|reading back", line):
        marks.append(round(time.time() - began))
    if "sending" in line:
        traffic = time.time()
        if {"threads", "blocked"} & set(more):
            threading.Thread(target=look, daemon=True).start()
        if "perf" in more:
            subprocess.Popen(f"sleep 11; perf record -q -a -F 199 -o {folder}/perf sleep 9", shell=True, stderr=subprocess.DEVNULL)
run.wait()
report = json.loads(read(folder / "report.json") or "{}")
logs = {it.stem: read(it).splitlines() for it in folder.glob("*/cluster/logs/*.log")}
chiefs = sorted(it for name, log in logs.items() if name.startswith("coord") for it in log)
count = lambda text, lines: sum(text in it for it in lines)
all_nodes = [it for name, log in logs.items() if name.startswith("node") for it in log]
print(f"{Path(program).parts[-4:][0]} seed {seed} {[it for it in more if '=' in it]} phases {marks} {time.time() - began:.0f}s:", lines[-1][:60 if report.get("pass") else 170])
if report.get("faults"):
    print("back", [it["all_back_ms"] for it in report["faults"]], "others", [it["bystanders"]["worst_ms"] for it in report["faults"]],
          "slow r/w", *(report["bystanders_outside_faults"][f"{it}_over_20_ms"] for it in ("reads", "writes")), "before", report["bystanders_before_faults"]["worst_ms"], "outside", report["bystanders_outside_faults"]["worst_ms"],
          "read", report["read_us"]["p50"], report["read_us"]["p99"], "write", report["write_us"]["p50"], report["write_us"]["p99"],
          "lag", report["generator_lag_us"]["p99"], f"cpu {report['cpu_seconds_per_million_ops']:.0f}", *re.findall(r"withheld \S+", "\n".join(lines)))
print("dead", count("declaring it dead", chiefs), "active", count("now the active", chiefs),
      "heads left", dict(collections.Counter(re.findall(r"leaving the head.*trouble=(\w+)", "\n".join(all_nodes)))), "disks failed", count("disk has failed", all_nodes))
when = lambda line: datetime.datetime.fromisoformat(line[:27]).timestamp() - (traffic or began)
by_time = lambda text, lines: sorted(collections.Counter(int(when(it) // 2 * 2) if when(it) > 0 else -1 for it in lines if text in it).items())
for name, text, where in (("active", "now the active", chiefs), ("chief held", "held up", chiefs), ("held", "held up", all_nodes), ("left", "leaving the head", all_nodes)):
    print(name, *(f"{at}:{n}" for at, n in by_time(text, where) if at < 30 and (n > 9 or where is chiefs)), end="; ")
print()
for name, is_in in (("loading", lambda at: at < 0 or not traffic), ("traffic", lambda at: traffic and 0 < at < 30)):
    print("longest held in", name, *sorted(int(re.search(r"held_ms=(\d+)", it)[1]) for it in all_nodes if "held_ms" in it and is_in(when(it)))[::-1][:300:60], end="; ")
print(*(f"{when(it):.1f}s " + re.sub(r'_ms|"|log=\d+ |fenced\S+ ', "", it.split(": ")[-1])[:70] for it in [it for it in chiefs if re.search("it dead|recovered", it)][:6]), sep="; ")
if "timeline" in more:
    print("s: user nice sys steal kswitch run blocked io/100 flush/100")
    zero = traffic or began
    print("|".join(f"{at - zero:.0f}: " + " ".join(map(str, it)) for at, it in timeline if 7 < at - zero < 25))
print(*notes, sep="\n")
if "logs" in more:
    kinds = collections.Counter(re.sub(r"\d+", "", it.split(": ", 1)[-1])[:44] for it in all_nodes)
    print("; ".join(f"{n} {k}" for k, n in kinds.most_common(12) if not re.match("joined|node started|Scatterback", k)))
if "story" in more:
    story = [it for it in chiefs if not re.search("joining|Scatterback 0|started", it)]
    print("traffic at", time.strftime("%M:%S", time.gmtime(traffic or 0)), len(story), "lines")
    print("\n".join(it[14:22] + " " + re.sub(r'_ms|thread=|"|waited_for_a_|log=\d+ |a thread was ', "", it.split(": ", 1)[-1])[:105] for it in story[-12:]))
if "perf" in more:
    for order, most in (("sym", 16),):
        out = subprocess.run(f"perf report -i {folder}/perf --stdio --sort {order}", shell=True, capture_output=True, text=True).stdout
        rows = re.findall(r"^ +([\d.]+)% +(?:\[.\] )?(\S.*?)(?: +-.*)? *$", out, re.M)[:most]
        print(", ".join(f"{float(share):.1f} {'::'.join(name.split('::')[-2:]).strip('_')[-24:]}" for share, name in rows))
shutil.rmtree(folder)
os.sync()
