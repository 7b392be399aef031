#!/usr/bin/env python3
"""Clients of a proxy give up a write during a failover, close their connections, and write newer values.

Expected: a newer value that was acknowledged stays. FAULT=none is the control.
PATIENCE is how many seconds they wait. With PROXIES=2, the newer values go through another proxy.
"""
from rig import *

cluster = Cluster(6, [], ["--rebalance", "off"]).up()
ports = [PORT + 70, PORT + 69 + setting("PROXIES", 1)]
for port in set(ports):
    cluster.argv["p%d" % port] = ["proxy", "--listen", "127.0.0.1:%d" % port, "--no-spin", "--cluster", "127.0.0.1:%d" % PORT]
    cluster.start("p%d" % port)
time.sleep(1)
master = cluster.owner("t")
keys = ["{t}%d" % n for n in range(100)]
first, second = ([Conn(port) for _ in keys] for port in ports)
assert all(conn("PING") == "PONG" for conn in first + second)
if setting("FAULT", "pause") == "pause":
    cluster.running[master].send_signal(signal.SIGSTOP)
for n, (conn, key) in enumerate(zip(first, keys)):
    # Every other client has a read before its write.
    conn.sock.sendall(encode("GET", key) * (n % 2) + encode("SET", key, "old"))
time.sleep(setting("PATIENCE", 0.2))
for conn in first:
    conn.file.close(), conn.sock.close()
for conn, key in zip(second, keys):
    conn.sock.sendall(encode("SET", key, "new"))
assert all(conn.read() == "OK" for conn in second)
time.sleep(1)
lost = [n for n, key in enumerate(keys) if second[0]("GET", key) != b"new"]
finish(not lost, "%d of 50 acknowledged values were replaced by a lone write that had been given up, and %d of 50 by a pipelined one"
       % (sum(n % 2 == 0 for n in lost), sum(n % 2 for n in lost)))
