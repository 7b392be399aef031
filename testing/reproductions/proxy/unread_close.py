#!/usr/bin/env python3
"""Clients give up a deep pipeline just as a pause of its master ends, and write newer values through the same proxy.

The proxy is not reading their connections, since it has all the requests that it takes at once.
Expected: a newer value that was acknowledged stays.
"""
from rig import *

cluster = Cluster(6, [], ["--rebalance", "off"]).up()
port, rounds, lost = PORT + 70, setting("ROUNDS", 40), [0, 0]
cluster.argv["p"] = ["proxy", "--listen", "127.0.0.1:%d" % port, "--no-spin", "--cluster", "127.0.0.1:%d" % PORT]
cluster.start("p")
time.sleep(1)
master, reader = cluster.running[cluster.owner("t")], Conn(port)
for n in range(rounds):
    key, is_pooled = "{t}%d" % n, n % 2
    first, pooled = Conn(port), Conn(port)
    assert first("PING") == pooled("PING") == "PONG"
    master.send_signal(signal.SIGSTOP)
    first.sock.sendall(encode("SET", key, "old") * 2000)
    time.sleep(0.08)
    first.file.close(), first.sock.close()
    second = pooled if is_pooled else Conn(port)
    second.sock.sendall(encode("SET", key, "new"))
    time.sleep(0.002)
    master.send_signal(signal.SIGCONT)
    assert second.read() == "OK"
    time.sleep(0.3)
    lost[is_pooled] += reader("GET", key) != b"new"
finish(not any(lost), "%d of %d values from a new connection were replaced, and %d of %d from one that was open"
       % (lost[0], rounds // 2, lost[1], rounds // 2))
