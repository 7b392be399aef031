#!/usr/bin/env python3
"""One round of `versus tail` for each variant, with what each kind of thread ran and waited.

Usage: tail.py VERSUS PROGRAM VARIANT...
A variant is echo, Valkey, or words: flags for the nodes, NAME=VALUE for their environment, `small` (a tenth of the
keys, so nothing is cleaned), `rust:THREADS,RATE` (also times the Rust client), and `proxy:FLAG,FLAG` (each also times four proxies,
or with the flag `one` just one, which has four cores to itself with `own`).
"""
import collections
import contextlib
import functools
import importlib.machinery
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

versus = importlib.machinery.SourceFileLoader("versus", sys.argv[1]).load_module()
program, BASE, SECONDS = os.path.abspath(sys.argv[2]), versus.OURS, 6
clients = versus.CORES[-min(4, len(versus.CORES) // 3):]
cores = versus.CORES[:-len(clients)]


def start(stack, argv, env):
    process = subprocess.Popen([*versus.on(cores), *argv], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process.pid


def nodes(stack, flags, env):
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir=versus.SCRATCH, ignore_cleanup_errors=True))
    where = ["--dir", f"{folder}/c"]
    subprocess.run([*versus.on(cores), program, "local", "up", *where, "--nodes", "4", "--base-port", str(BASE), "--absorb", "0", "--disk-rate", "0",
                    "--rebalance", "off", "--detach", "--memory", "384MiB"], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    processes = json.loads(Path(folder, "c/cluster.json").read_text())["processes"]
    for it in processes:
        os.kill(it["pid"], 9)
    time.sleep(0.5)
    shutil.rmtree(f"{folder}/c")
    os.mkdir(f"{folder}/c")
    pids = [start(stack, it["argv"] + flags * (it["role"] == "node"), env) for it in processes]
    time.sleep(2.5)
    return pids[:4]


def threads(pids):
    return {task: ((task / "comm").read_text()[:6].strip(), list(map(int, (task / "schedstat").read_text().split())))
            for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()}


def stages(pids):
    """From the histograms of the trial's build."""
    files = [memoryview(it.read_bytes()).cast("I") for pid in pids if (it := Path(f"/dev/shm/xh.{pid}")).exists()]
    return [sum(it) for it in zip(*files)]


def show_stages(before, after):
    for number, name in enumerate("sock ask round log read send serve repl lock passed nopermit step patience stuck resting".split() if after else ()):
        counts = [b - a for a, b in zip(before[128 * number:][:128], after[128 * number:])]
        at = lambda share: round(0.5 * 2 ** (next(i for i, it in enumerate(itertools.accumulate(counts)) if it >= share * sum(counts)) / 6))
        if number < 5:
            print(f" {name} {at(0.5)},{at(0.9)},{at(0.99)}", end="")
        elif number > 8 and sum(counts) > 99:
            print(f" {name} {sum(counts) / SECONDS / 4:.0f}", end="")
    print(end="\n" * bool(after))


def by_connection():
    """How many confirmations the nodes have got by TCP."""
    found = (re.search(r"by_connection:(\d+)", versus.cli(port, "INFO", "scatterback")) for port in range(BASE, BASE + 4) if is_ours)
    return sum(int(it[1]) for it in found)


def steal():
    return int(Path("/proc/stat").read_text().split()[8])


def measure(name, send, pids):
    send(seconds=2.05)
    asked = by_connection() if name[0] != " " else 0
    before, staged, withheld, it = threads(pids), stages(pids), steal(), send(seconds=SECONDS)
    sums = collections.defaultdict(lambda: [0, 0, 0])
    for task, (kind, after) in threads(pids).items():
        for i, (a, b) in enumerate(zip(before.get(task, (0, [0] * 3))[1], after)):
            sums[kind][i] += (b - a) / SECONDS / len(pids)
    print(f"{name}: r {it['read_p50']} {it['read_p99']} {it['read_p999']} w {it['write_p50']} {it['write_p99']} steal {(steal() - withheld) / 100:.1f}",
          *[f"tcp {(by_connection() - asked) // SECONDS}"] * (name[0] != " "),
          *(f"{k[:4]} {a / 1e7:.0f}/{b / 1e7:.1f}/{c / 1e3:.1f}" for k, (a, b, c) in sums.items() if a > 5e7), flush=True)
    show_stages(staged, stages(pids))


for variant in sys.argv[3:]:
    words = variant.split()
    env = dict(os.environ, **dict(it.split("=") for it in words if it[0].isupper() and "=" in it))
    is_ours, keys = variant not in ("echo", "Valkey"), versus.TAIL_KEYS // (10 if "small" in words else 1)
    with contextlib.ExitStack() as stack:
        versus.OURS = BASE
        pids = nodes(stack, [it for it in words if it.startswith("--")], env) if is_ours else stack.enter_context(versus.group(variant, program, 4, cores))
        send = functools.partial(versus.drive, variant, 4, clients, keys=keys, value_bytes=versus.TAIL_VALUE_BYTES)
        if variant != "echo":
            send(links=1, depth=100, skew=-1, seconds=150)
        if is_ours:
            overwritten = 0
            while overwritten < 2 * keys and "small" not in words:
                overwritten += 2 * send(links=2, depth=50)["rate"]
            for port in range(BASE, BASE + 4):
                versus.cli(port, "CONFIG", "SET", "disk-rate", "100MB")
        send = functools.partial(send, links=128 // len(clients) & ~1, rate=int(env.get("RATE", versus.RATE)), reads=float(env.get("READS", 0.8)))
        os.sync()
        measure(" ".join(it for it in words if ":" not in it), send, pids)
        for threads_, rate in (it[5:].split(",") for it in words if it.startswith("rust:")):
            subprocess.run([*versus.on(versus.CORES[-int(threads_):]), Path(program).parent / "examples/reads", f"127.0.0.1:{BASE}", threads_, rate, "5"])
        for flags in (it[6:].split(",") for it in words if it.startswith("proxy:")):
            with contextlib.ExitStack() as inner:
                versus.OURS += 10
                its_env = dict(env, **dict(it.split("=") for it in flags if it[:1].isupper()))
                argv = lambda i: [program, "proxy", "--listen", f"127.0.0.1:{versus.OURS + i}", "--cluster", f"127.0.0.1:{BASE}", *(it for it in flags if it[:1] == "-")]
                count, own = (1 if "one" in flags else 4), cores[-4:] if "own" in flags else cores
                proxies = [start(inner, [*versus.on(own), *argv(i)], its_env) for i in range(count)]
                for task in threads(pids):
                    os.sched_setaffinity(int(task.name), set(cores) - set(own) or cores)
                its_send = functools.partial(versus.drive, variant, count, clients, **send.keywords)
                time.sleep(0.5)
                if count == 1:
                    its_send(links=1, depth=100, skew=-1, seconds=150, rate=0, reads=0)
                measure(f"  proxy {' '.join(flags)}", its_send, proxies)
