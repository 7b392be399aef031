#!/usr/bin/env python3
"""Runs a test as if it had a small machine to itself.

usage: isolate.py CORES COMMAND...

The command gets that many cores which no other test has, its own ports, /dev/shm and folder for
temporary files, and leaves no process or file behind. If it fails, its clusters' logs are kept in
target/failed. .config/nextest.toml runs every test this way.

Set LOCAL_CLUSTER_CORES to give its nodes the threads that they would have on a larger machine.
"""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TARGET = Path(__file__).resolve().parent.parent / "target"

# In a session of its own, the test gets a fair share of its cores however many threads other
# programs have. Tini reaps the servers that outlive their parents.
ENTER = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec setsid tini -- "$@"'


def open_lock(name: str) -> int:
    return os.open(TARGET / "cores" / name, os.O_CREAT | os.O_RDONLY, 0o666)


def claim(count: int, allowed: set[int]) -> set[int]:
    """Waits for so many free cores, and holds them until this process ends."""
    (TARGET / "cores").mkdir(parents=True, exist_ok=True)
    locks = {core: open_lock(str(core)) for core in allowed}
    # One claims at a time, or two could each hold a part of what the other waits for.
    turn = open_lock("turn")
    fcntl.flock(turn, fcntl.LOCK_EX)
    cores: set[int] = set()
    while True:
        for core in sorted(allowed - cores):
            try:
                fcntl.flock(locks[core], fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
            cores.add(core)
            if len(cores) == min(count, len(allowed)):
                os.close(turn)
                return cores
        time.sleep(0.02)


def stolen_seconds(cores: set[int]) -> float:
    """For how long a virtual machine's host has kept these cores waiting."""
    names = {f"cpu{core}" for core in cores}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[8]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK")


def keep_logs(scratch: Path) -> None:
    name = os.environ.get("NEXTEST_TEST_NAME", scratch.name)
    kept = TARGET / "failed" / name.replace("::", ".")
    for logs in scratch.rglob("logs"):
        copy = kept / logs.parent.relative_to(scratch).as_posix().lstrip(".")
        shutil.copytree(logs, copy, dirs_exist_ok=True)
        print(f"The logs of {logs.parent} are kept in {copy}.", file=sys.stderr)


def main(count: int, command: list[str]) -> int:
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    allowed = os.sched_getaffinity(0)
    cores = claim(count, allowed)
    os.sched_setaffinity(0, cores)
    stolen = stolen_seconds(cores)
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    # /tmp is often memory, where a sync costs nothing.
    parent = os.environ.get("TMPDIR", "/var/tmp")
    with tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True) as scratch:
        # Nodes get the threads that they would have on the whole machine, so that those are tested.
        machine = os.environ.get("LOCAL_CLUSTER_CORES", str(len(allowed)))
        variables = {"TMPDIR": scratch, "LOCAL_CLUSTER_CORES": machine}
        words = [*unshare, "sh", "-c", ENTER, "sh", *command]
        status = subprocess.call(words, env=os.environ | variables)
        if status != 0:
            print(
                f"It ran on cores {sorted(cores)}, from which the host stole "
                f"{stolen_seconds(cores) - stolen:.2f} s. The load was {os.getloadavg()[0]:.0f}.",
                file=sys.stderr,
            )
            keep_logs(Path(scratch))
    return status


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
