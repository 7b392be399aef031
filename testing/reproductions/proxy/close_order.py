#!/usr/bin/env python3
"""While the proxy is paused, clients write and close, and then write a newer value over another connection and half-close that.

Either connection may be accepted already, or wait in either order. Then deep pipelines time out behind a loader, once while the proxy is paused, and go on at a second proxy.
Expected: a newer value that was acknowledged stays.
"""
from rig import *
import itertools

cluster = Cluster(6, [], ["--rebalance", "off"]).up()
FIRST, SECOND, UNIX = PORT + 70, PORT + 71, cluster.dir + "/socket"
for name, flags in ("p", ["--listen", "127.0.0.1:%d" % FIRST, "--unix-socket", UNIX]), ("q", ["--listen", "127.0.0.1:%d" % SECOND]):
    cluster.argv[name] = ["proxy", *flags, "--no-spin", "--cluster", "127.0.0.1:%d" % PORT]
cluster.start("p", "q")
time.sleep(1)
reader, other, proxy = Conn(FIRST), Conn(SECOND), cluster.running["p"]
watched = lambda key: encode("WATCH", key) + encode("MULTI") + encode("INCR", key) + encode("EXEC")


def connect(is_unix):
    sock = socket.socket(socket.AF_UNIX if is_unix else socket.AF_INET)
    sock.connect(UNIX if is_unix else ("127.0.0.1", FIRST))
    return sock


def end(sock, data):
    sock.sendall(data)
    sock.shutdown(socket.SHUT_WR)


cases = list(itertools.product([False, True], ["neither", "older", "newer", "both"], ["older", "newer"], [0, 1000]))
early = 0
for turn in range(setting("ROUNDS", 5)):
    socks = [{it: connect(is_unix) for it in ("older", "newer") if accepted in (it, "both")} for is_unix, accepted, _, _ in cases]
    time.sleep(0.1)
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    keys = ["k%d-%d" % (turn, n) for n in range(len(cases))]
    for (is_unix, _, first, pings), pair, key in zip(cases, socks, keys):
        for it in first, "older", "newer":
            pair[it] = pair.get(it) or connect(is_unix)
        end(pair["older"], encode("CLIENT", "REPLY", "OFF") + watched("w" + key) * 3 + encode("PING") * pings + encode("SET", key, "old"))
        pair["older"].close()
        end(pair["newer"], encode("SET", key, "new"))
    proxy.send_signal(signal.SIGCONT)
    replies = [pair["newer"].makefile("rb").read() for pair in socks]
    assert set(replies) == {b"+OK\r\n"}, replies
    time.sleep(0.5)
    early += sum(reader("GET", key) != b"new" for key in keys)



def time_out(is_paused):
    keys = ["t%d-%d" % (is_paused, n) for n in range(20)]
    loader = connect(False)
    end(loader, encode("EVAL_RO", "for i = 1, 200000 do end", 0) * 1500 + b"".join(encode("GETEX", key) for key in keys))
    time.sleep(0.05)
    socks = [connect(False) for _ in keys]
    [sock.sendall(encode("SET", key, "old") * 600) for sock, key in zip(socks, keys)]
    time.sleep(0.2)
    if is_paused:
        proxy.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    [(sock.sendall(encode("SET", key, "old")), sock.close()) for sock, key in zip(socks, keys)]
    proxy.send_signal(signal.SIGCONT)
    assert all(other("SET", key, "new") == "OK" for key in keys)
    loader.makefile("rb").read(), time.sleep(0.5)
    return sum(other("GET", key) != b"new" for key in keys)


late, unseen = time_out(False), time_out(True)
finish(not early + late + unseen, "%d of %d values were replaced after a pause, %d of 20 after a timeout, and %d of 20 after one during a pause"
       % (early, len(cases) * (turn + 1), late, unseen))
