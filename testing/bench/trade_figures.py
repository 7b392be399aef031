#!/usr/bin/env python3
"""Measures requests across slots at some proxies, or at one Valkey server.

trade_figures.py widths PORT              one client's median times, by the number of keys
trade_figures.py rates CLIENTS PORT...    payments a second, with one process of clients for each port given
"""

import itertools
import multiprocessing
import random
import selectors
import socket
import statistics
import sys
import time
from collections.abc import Callable

PLAYERS, SECONDS = 100_000, 2
PAY = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])"


def encode(*words: str) -> bytes:
    return (f"*{len(words)}\r\n" + "".join(f"${len(it)}\r\n{it}\r\n" for it in words)).encode()


def connect(port: int) -> socket.socket:
    line = socket.create_connection(("127.0.0.1", port))
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return line


def median_ms(line: socket.socket, requests: list[bytes], lines: int, pause: float = 0) -> str:
    times, end = [], time.monotonic() + 0.3
    for request in itertools.cycle(requests):
        if pause:
            time.sleep(pause)
        began, left = time.monotonic(), lines
        line.sendall(request)
        while left:
            reply = line.recv(1 << 20)
            assert reply and b"-" not in reply, reply[:200]
            left -= reply.count(b"\n")
        times.append(time.monotonic() - began)
        if began > end and len(times) >= len(requests):
            break
    return f"{statistics.median(times) * 1000:.3g}"


def widths(port: int) -> None:
    line = connect(port)
    for width in (1, 2, 10, 100, 1000, 20_000):
        groups = [[f"k{random.randrange(PLAYERS)}" for _ in range(width)] for _ in range(max(3, 200 // width))]
        writes = [encode("MSET", *(word for key in keys for word in (key, "1"))) for keys in groups]
        reads = [encode("MGET", *keys) for keys in groups]
        print(f"{width} keys: MSET {median_ms(line, writes, 1)} MGET {median_ms(line, reads, 2 * width + 1)} ms")
        if width <= 2:
            print(f"2 ms apart: MSET {median_ms(line, writes, 1, 0.002)} ms")
        if width == 2:
            print(f"a pipeline of 100: MSET {median_ms(line, [b''.join(writes)], 100)} ms")


def pay(port: int, clients: int, kind: str) -> tuple[list[int], float]:
    weights = [(rank + 1) ** -0.99 for rank in range(PLAYERS)] if kind == "zipf" else None
    draws = iter(random.Random().choices(range(PLAYERS), weights, k=100_000))
    names = ("{%d}a", "{%d}b") if kind == "one-slot" else ("p%d", "p%d")
    pairs = [(a, a if kind == "one-slot" else b) for a, b in zip(draws, draws, strict=True)]
    requests = itertools.cycle([encode("EVAL", PAY, "2", names[0] % a, names[1] % b) for a, b in pairs])
    selector, counts, longest = selectors.DefaultSelector(), [0] * clients, 0.0
    lines = [connect(port) for _ in range(clients)]
    sent_at, end = [time.monotonic()] * clients, time.monotonic() + SECONDS
    for number, line in enumerate(lines):
        selector.register(line, selectors.EVENT_READ, number)
        line.sendall(next(requests))
    while selector.get_map():
        for (_, _, _, number), _ in selector.select():
            line = lines[number]
            reply, now = line.recv(4096), time.monotonic()
            assert reply.startswith(b":"), reply
            longest, sent_at[number] = max(longest, now - sent_at[number]), now
            if now < end:
                counts[number] += 1
                line.sendall(next(requests))
            else:
                selector.unregister(line)
    return counts, longest


def rates(clients: int, *ports: int) -> None:
    with multiprocessing.Pool(len(ports)) as pool:
        for kind in ("one-slot", "uniform", "zipf"):
            results = pool.starmap(pay, [(port, clients, kind) for port in ports])
            counts = [count for it, _ in results for count in it]
            longest_ms = max(it for _, it in results) * 1000
            print(f"{kind}: {sum(counts) // SECONDS}/s, {min(counts)}-{max(counts)} a client, max {longest_ms:.0f} ms")


if __name__ == "__main__":
    measures: dict[str, Callable[..., None]] = {"widths": widths, "rates": rates}
    measures[sys.argv[1]](*map(int, sys.argv[2:]))
