#!/usr/bin/env python3
"""Clients of a proxy give up a write during a failover, close their connections, and write newer values.

Expected: a newer value that was acknowledged stays. FAULT=none is the control.
"""
from rig import *

cluster = Cluster(6, [], ["--rebalance", "off"]).up()
cluster.argv["p"] = ["proxy", "--listen", "127.0.0.1:%d" % (PORT + 70), "--no-spin", "--cluster", "127.0.0.1:%d" % PORT]
cluster.start("p")
time.sleep(1)
master = cluster.owner("t")
keys = ["{t}%d" % n for n in range(100)]
first, second = ([Conn(PORT + 70) for _ in keys] for _ in range(2))
assert all(conn("PING") == "PONG" for conn in first + second)
if setting("FAULT", "pause") == "pause":
    cluster.running[master].send_signal(signal.SIGSTOP)
for n, (conn, key) in enumerate(zip(first, keys)):
    # Every other client has a read before its write.
    conn.sock.sendall(encode("GET", key) * (n % 2) + encode("SET", key, "old"))
time.sleep(0.2)
for conn in first:
    conn.file.close(), conn.sock.close()
for conn, key in zip(second, keys):
    conn.sock.sendall(encode("SET", key, "new"))
assert all(conn.read() == "OK" for conn in second)
time.sleep(1)
lost = [n for n, key in enumerate(keys) if second[0]("GET", key) != b"new"]
finish(not lost, "%d of 50 acknowledged values were replaced by a lone write that had been given up, and %d of 50 by a pipelined one"
       % (sum(n % 2 == 0 for n in lost), sum(n % 2 for n in lost)))
