#!/usr/bin/env python3
"""Starts one server on some cores, and times it with load.c.

Usage: run.py PROGRAM MASTER_CORES OTHER_CORES CLIENT_CORES SLOTS FLAGS LOAD...
PROGRAM is scatterback, or a Redis or Valkey server. Cores are as for taskset. Each LOAD is
CONNECTIONS,DEPTH,READS[,RATE[,SIGNAL]]. DATA names the folder for the nodes' files, and SECS the length of a load.
"""
import collections
import contextlib
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT, KEYS = 7300, int(os.environ.get("KEYS", 1_000_000))
program, master_cores, other_cores, client_cores, slots, flags, *loads = sys.argv[1:]
nodes = 5 if any(load.count(",") == 4 for load in loads) else 4
stack = contextlib.ExitStack()


def start(cores: str, *words: object) -> int:
    log = open(os.environ.get("LOG", os.devnull), "a")
    process = subprocess.Popen(["taskset", "-c", cores, program, *map(str, words)], stdout=log, stderr=log, start_new_session=True)
    stack.callback(process.wait)
    stack.callback(os.killpg, process.pid, 9)
    return process.pid


def call(line: str) -> bytes:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(line.encode() + b"\r\n")
        return link.recv(4096)
    return b""


def reading(pid: int) -> collections.Counter[str]:
    """For each kind of thread, the nanoseconds that it has run, and has waited for a core."""
    sums: collections.Counter[str] = collections.Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, (ran, waited, _) = (task / "comm").read_text()[:4], (task / "schedstat").read_text().split()
        sums.update({name: int(ran), f"{name}-waits": int(waited)})
    sums.update({"answered": int(it) * 10**6 for it in re.findall(rb"at_port_threads:(\d+)", call("INFO scatterback"))})
    return sums


with stack:
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ.get("DATA", "/dev/shm")))
    subprocess.run(["cc", "-O2", "-pthread", Path(__file__).with_name("load.c"), "-o", f"{folder}/load", "-lm"], check=True)
    if "scatterback" in Path(program).name:
        pid, *_ = (start(other_cores if i else master_cores, "node", "--name", f"n{i}", "--machine", f"n{i}", "--memory", "1GiB",
                         "--client-addr", f"127.0.0.1:{PORT + i}", "--peer-addr", f"127.0.0.1:{PORT + 10 + i}",
                         "--coordinators", f"127.0.0.1:{PORT + 20}", "--data-dir", f"{folder}/n{i}", *flags.split()) for i in range(nodes))
        start(other_cores, "coordinator", "--peer-addr", f"127.0.0.1:{PORT + 20}", "--initial-nodes", nodes,
              "--store-file", f"{folder}/store", "--rebalance", "off", "--absorb", 0)
    else:
        pid = start(master_cores, "--port", PORT, "--bind", "127.0.0.1", "--save", "", "--dir", folder, *flags.split())
    tags: list[str] = []
    for tag in (f"{n:03}" for n in range(1000)):
        while not (reply := call(f"SET {{{tag}}} 1")).startswith((b"+", b"-MOVED")):
            time.sleep(0.05)
        if reply.startswith(b"+") and len(tags := [*tags, tag]) == int(slots):
            break
    threads = int(subprocess.check_output(["taskset", "-c", client_cores, "nproc"]))

    def drive(*numbers: object) -> str:
        words = ["taskset", "-c", client_cores, f"{folder}/load", PORT, *numbers, *tags]
        return subprocess.run(list(map(str, words)), stdout=subprocess.PIPE, text=True).stdout.strip()

    drive(1, 1, 2, 200, KEYS, 0, -1, 100, 0, 0, 0)
    for load in loads:
        connections, depth, reads, rate, signal = [*load.split(","), 0, 0][:5]
        time.sleep(3 if signal else 0.4)
        used, seconds = reading(pid), float(os.environ.get("SECS", 2))
        result = drive(nodes if signal else 1, min(threads, int(connections)), connections, depth, KEYS, reads, 0.99, seconds, rate,
                       pid if signal else 0, signal)
        print(f"{load}: {result}", *(f"{name} {sum / 1e9 / seconds:.1f}" for name, sum in ({} if signal else reading(pid) - used).items() if sum > 5e7 * seconds), flush=True)
