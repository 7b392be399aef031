#!/usr/bin/env python3
"""Clients leave input that the proxy has not yet taken, and write newer values through the same proxy. There is no fault.

Then clients that half-close share keys and slots with others, which must cost nobody a write or a reply.
Expected: a newer value that was acknowledged stays, and no reply is an error. The waits are only shown.
"""
from rig import *
from concurrent.futures import ThreadPoolExecutor

cluster = Cluster(6, [], ["--rebalance", "off"]).up()
port, problems = PORT + 70, []
cluster.argv["p"] = ["proxy", "--listen", "127.0.0.1:%d" % port, "--no-spin", "--split-writes", "--cluster", "127.0.0.1:%d" % PORT]
cluster.start("p")
time.sleep(1)
reader = Conn(port)
transaction = lambda *words: encode("MULTI") + encode(*words) + encode("EXEC")


def half_close(data):
    """The close leaves with the last request."""
    client = Conn(port, 120)
    client.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    client.sock.sendall(data)
    client.sock.shutdown(socket.SHUT_WR)
    return client


def errors_in(client, count):
    replies = client.file.read().split(b"\r\n")[:-1]
    return sum(it.startswith(b"-") for it in replies) + (len(replies) < count)


def note(count, text):
    say(count, text)
    if count:
        problems.append("%d %s" % (count, text))


def beside(load, *keys):
    """Returns the load's result, and the longest wait of a write to each key meanwhile."""
    def probe(key):
        client, longest = Conn(port, 120), 0
        while not loading.done():
            began = time.time()
            assert client("SET", key, 1) == "OK"
            longest = max(longest, time.time() - began)
            time.sleep(0.005)
        return "%s %.2f s" % (key, longest)
    with ThreadPoolExecutor(len(keys) + 1) as pool:
        began, loading = time.time(), pool.submit(load)
        waits = ", ".join(pool.map(probe, keys))
        return loading.result(), "in %.1f s; longest waits: %s" % (time.time() - began, waits)


lost, rounds = 0, setting("ROUNDS", 60)
for n in range(rounds):
    key = "k%d" % n
    before = encode("CLIENT", "REPLY", "OFF") + transaction("INCR", "other") * 20
    rest = [encode("WATCH", "w{%s}" % key) + transaction("SET", key, "old"),
            encode("GET", "other") * 600 + encode("SET", key, "old"),
            encode("EVAL", "return redis.call('SET', ARGV[1], 'old')", 0, key),
            encode("PUBLISH", "news", 1) + encode("EVAL", "return redis.call('SET', ARGV[1], 'old')", 1, "w{%s}" % key, key),
            encode("DBSIZE") + encode("DEL", key, "unused")][n % 5]
    client = half_close(before + rest)
    client.file.close(), client.sock.close()
    assert (reader if n % 2 else Conn(port))("SET", key, "new") == "OK"
    time.sleep(0.1)
    lost += reader("GET", key) != b"new"
note(lost, "of %d newer values were replaced" % rounds)

failed = 0
for n in range(3):
    slow = half_close((encode("WATCH", "w") + transaction("INCR", "w")) * 800 + encode("INCR", "counter"))
    began, script = time.time(), half_close(encode("INCR", "counter"))
    failed += errors_in(script, 1)
    say("the script waited %.2f s" % (time.time() - began))
    failed += errors_in(slow, 3201)
note(failed + 6 - int(reader("GET", "counter")), "errors or lost writes of a script beside a slow client")


def loaders(count, data, replies):
    with ThreadPoolExecutor(count) as pool:
        return sum(pool.map(lambda n: errors_in(half_close(data(n)), replies), range(count)))


same = b"".join(encode("INCR", "same%d" % (n % 1000)) for n in range(3000))
errors, times = beside(lambda: loaders(16, lambda n: same, 3000), "same5x", "{same5}x")
note(errors + 48 - int(reader("GET", "same999")), "errors or lost writes of 16 loaders of the same keys, " + times)
errors, times = beside(lambda: loaders(32, lambda n: encode("INCR", "{t}%d" % n) * 3000, 3000), "{t}x", "u")
note(errors, "errors of 32 loaders of one slot, " + times)
errors, times = beside(lambda: loaders(1, lambda n: transaction("SET", "{t}a", 1) * 2000, 6000), "{t}a", "{t}x", "u")
note(errors, "errors of a loader of transactions, " + times)
many = b"".join(encode("SET", "many%d" % n, 1) for n in range(300000))
errors, times = beside(lambda: loaders(1, lambda n: many, 300000), "many299999", "u")
note(errors, "errors of a loader of 300,000 keys, " + times)


def crowd():
    def write_and_close(_):
        for _ in range(1000):
            client = half_close(encode("INCR", "{c}count"))
            client.file.close(), client.sock.close()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_and_close, range(8)))
    reader("INCRBY", "{c}count", 0)
    time.sleep(1)
    return 8000 - int(reader("GET", "{c}count"))


missing, times = beside(crowd, "{c}x", "u")
note(missing, "lost writes of a crowd of 8,000, " + times)
say("the proxy's peak was %d MiB" % cluster.peak_mib("p"))
finish(not problems, "; ".join(problems) or "no value was replaced, and nobody got an error")
