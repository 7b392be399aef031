#!/usr/bin/env python3
"""Clients keep hanging up at a node behind requests that only read, while a shared connection sends a write every 5 ms.

Expected: no write waits for much over a second, and none is refused. SLOW=0 has each client send only a PING.
"""
from rig import *

timeout = ["--failure-timeout", "5s"]
cluster = Cluster(5, timeout, ["--rebalance", "off", *timeout]).up()
port, end = PORT + cluster.nodes.index(cluster.owner("x")), time.time() + 12
slow = encode("EVAL", "for i = 1, 100000 do end", 0) * setting("SLOW", 400) + encode("PING")


def hang_up():
    while time.time() < end:
        client = Conn(port)
        client.sock.sendall(slow)
        client.sock.shutdown(socket.SHUT_WR)
        client.file.read()


def write():
    while time.time() < end:
        sent.append(time.time())
        shared.sock.sendall(encode("SET", "{x}k", "v"))
        time.sleep(0.005)
    shared.sock.sendall(encode("PING"))


shared, sent, waits, refused = Conn(port), [], [], 0
for target in [write, hang_up, hang_up, hang_up]:
    threading.Thread(target=target).start()
    time.sleep(0.1)
while (reply := shared.read()) != "PONG":
    waits.append(time.time() - sent[len(waits)])
    refused += reply != "OK"
figures = (len(waits), refused, 1000 * sorted(waits)[len(waits) // 2], 1000 * max(waits))
finish(max(waits) < 2 and not refused, "%d writes, %d refused, median %.0f ms, longest %.0f ms" % figures)
