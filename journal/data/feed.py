"""Measures what the feed costs: python3 feed.py PROGRAM [off] [on]. It needs redis-benchmark."""

import socket
import subprocess
import sys
import tempfile
import time

NODE, PROXY = 7000, 6379


def ask(port: int, *words: object) -> bytes:
    """The reply as it came. An ECHO marks its end, so that parsing is not what is timed."""
    parts = [str(it).encode() for it in words]
    request = b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in parts)
    end = b"$7\r\nthe-end\r\n"
    with socket.create_connection(("127.0.0.1", port)) as line:
        line.sendall(b"*%d\r\n%sECHO the-end\r\n" % (len(parts), request))
        reply = bytearray()
        while not reply.endswith(end):
            chunk = line.recv(1 << 20)
            assert chunk, reply[:200]
            reply += chunk
    return bytes(reply[: -len(end)])


def figure(name: str) -> int:
    return int(ask(NODE, "INFO").split(f"\n{name}:".encode())[1].split()[0])


def rate(count: int, command: str, options: str = "-c 24 -P 64 --threads 4") -> str:
    words = f"redis-benchmark -p {NODE} -n {count} -r 1000000 --csv {options} {command}"
    row = subprocess.run(words.split(), capture_output=True, text=True, check=True).stdout
    cells = row.replace('"', "").splitlines()[-1].split(",")
    return f"{float(cells[1]) / 1000:.1f}k"


def read(port: int, cursor: str) -> tuple[str, int]:
    reply = ask(port, "FEEDREAD", cursor, "COUNT", 10000)
    assert reply.startswith(b"*3\r\n*1\r\n"), reply[:200]
    return reply.split(b"\r\n", 4)[3].decode(), len(reply)


def now() -> str:
    return read(NODE, ask(NODE, "FEED", "CURSOR").split()[1].decode())[0]


def time_reads(what: str, start: str) -> None:
    for port in NODE, PROXY:
        began, cursor, total = time.monotonic(), start, 0
        before = figure("feed_changes_read")
        while (step := read(port, cursor))[0] != cursor:
            cursor, total = step[0], total + step[1]
        took, count = time.monotonic() - began, figure("feed_changes_read") - before
        print(f" read {what} at {port}: {count} changes, {total >> 20} MiB, {took * 1000:.0f} ms")


def measure(is_on: bool) -> None:
    set_key = "SET key:__rand_int__ " + "x" * 100
    zadd = "ZADD board __rand_int__ player:__rand_int__"
    if is_on:
        assert ask(PROXY, "FEED", "ON") == b"+OK\r\n"
    before = figure("log_disk_bytes")
    alone = rate(2000, set_key, "-c 1")
    print(f" one client: SET {alone}, {(figure('log_disk_bytes') - before) // 2000} bytes each")
    print(f" SET {rate(3_000_000, set_key)}, GET {rate(4_000_000, 'GET key:__rand_int__')}", end="")
    print(f", ZADD {rate(600_000, zadd)}")
    start = now() if is_on else ""
    rate(100_000, set_key)
    if is_on:
        time_reads("SETs", start)
    for command in "COPY board {board}2", "COPY board far":
        start, began = now() if is_on else "", time.monotonic()
        reply = ask(PROXY, *command.split()).strip().decode()
        print(f" {command}: {reply}, {(time.monotonic() - began) * 1000:.0f} ms")
    if is_on:
        ask(PROXY, "DBSIZE")
        time_reads("a board", start)


for mode in sys.argv[2:]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        flags = "--nodes 5 --masters 1 --rebalance off --absorb 0 --memory 4GiB --disk-rate 0"
        local = [sys.argv[1], "local"]
        up = [*local, "up", "--dir", folder, "--detach", *flags.split()]
        subprocess.run(up, capture_output=True, check=True)
        try:
            print(f"feed {mode}")
            measure(mode == "on")
        finally:
            subprocess.run([*local, "down", "--dir", folder], capture_output=True, check=True)
