#!/usr/bin/env python3
"""Clients hang up with input that the proxy has not yet taken, while others write through the same proxy or a second one.

Expected: a client that times out behind a loader can go on at the other proxy. No user that may not write holds up a write,
and neither does a client that blocks, reads nothing or sends nonsense. A script without keys does not spread an outage.
"""
from rig import *
from concurrent.futures import ThreadPoolExecutor
import random

folder = tempfile.mkdtemp(prefix="repro-", dir=os.environ.get("DATA", "/dev/shm"))
atexit.register(shutil.rmtree, folder)
os.umask(0o077)
PASSWORD = "a-password-of-some-length"
with open(folder + "/password", "w") as file:
    file.write(PASSWORD)
with open(folder + "/users.toml", "w") as file:
    file.writelines('[%s]\nrole = "%s"\npassword-file = "%s/password"\n' % (it, it, folder) for it in ("read-only", "read-write"))
cluster = Cluster(6, ["--users-file", folder + "/users.toml"], ["--rebalance", "off"]).up()
FIRST, SECOND, UNIX, problems = PORT + 70, PORT + 71, folder + "/socket", []
for name, flags in ("p", ["--listen", "127.0.0.1:%d" % FIRST, "--unix-socket", UNIX]), ("q", ["--listen", "127.0.0.1:%d" % SECOND]):
    cluster.argv[name] = ["proxy", *flags, "--no-spin", "--split-writes", "--cluster", "127.0.0.1:%d,127.0.0.1:%d" % (PORT, PORT + 1),
                          "--user", "read-only", "--password-file", folder + "/password"]
cluster.start("p", "q")
time.sleep(1)
WRITER, READER = encode("AUTH", "read-write", PASSWORD), encode("AUTH", "read-only", PASSWORD)
WATCHED = encode("WATCH", "w") + encode("MULTI") + encode("INCR", "w") + encode("EXEC")
SCRIPT = encode("EVAL", "return 1", 0)


def writer(port=FIRST):
    client = Conn(port, 120)
    assert client.send(WRITER, 1) == ["OK"]
    return client


def half_close(data, is_unix=False):
    sock = socket.socket(socket.AF_UNIX if is_unix else socket.AF_INET)
    sock.connect(UNIX if is_unix else ("127.0.0.1", FIRST))
    if not is_unix:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    sock.sendall(data)
    sock.shutdown(socket.SHUT_WR)
    return sock


def drain(sock):
    with sock:
        try:
            return sock.makefile("rb").read()
        except ConnectionResetError:
            return b""


def note(is_problem, text):
    say("PROBLEM:" if is_problem else "ok:", text)
    problems.extend([text] * bool(is_problem))


def beside(text, load, key="unrelated", limit=1.0):
    client, longest, errors = writer(), 0, 0
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(load)
        while not loading.done():
            began = time.time()
            errors += client("SET", key, 1) != "OK"
            longest = max(longest, time.time() - began)
            time.sleep(0.005)
        loading.result()
    note(errors or longest > limit, "%s: another key waited %.2f s, and got %d errors" % (text, longest, errors))


other, replaced = writer(SECOND), 0
keys = ["t%d" % n for n in range(20)]
clients = [writer() for _ in keys]
loader = half_close(WRITER + encode("EVAL_RO", "for i = 1, 200000 do end", 0) * 500 + b"".join(encode("GETEX", key) for key in keys))
time.sleep(0.05)
[client.sock.sendall(encode("SET", key, "old")) for client, key in zip(clients, keys)]
time.sleep(0.1)
[(client.file.close(), client.sock.close()) for client in clients]
assert all(other("SET", key, "new") == "OK" for key in keys)
drain(loader), time.sleep(0.5)
replaced = sum(other("GET", key) != b"new" for key in keys)
note(replaced, "%d of 20 values were replaced after a timeout behind a loader" % replaced)

slow = encode("EVAL_RO", "for i = 1, 200000 do end", 0) * 2000
for name, login in ("HELLO", encode("HELLO")), ("a wrong password", encode("AUTH", "read-write", "guess")):
    beside("a read-only user with %s and a script" % name, lambda: drain(half_close(READER + slow + login + SCRIPT)))
beside("a writer with read-only scripts", lambda: drain(half_close(WRITER + slow)))


def strangers():
    guesses = b"".join(encode("AUTH", "read-write", n) for n in range(15)) + SCRIPT
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda _: drain(half_close(guesses)), range(3000)))


beside("3,000 strangers with wrong passwords and a script", strangers)
beside("a pop without a timeout, and a script", lambda: drain(half_close(WRITER + encode("BLPOP", "none", 0) + SCRIPT)))
other("SET", "large", "v" * MiB)
beside("200 MiB of unread replies, and a script", lambda: (half_close(WRITER + encode("GET", "large") * 200 + SCRIPT), time.sleep(3)), limit=2.5)

replaced, client, rounds = 0, writer(), 150
for n in range(rounds):
    odd = [b"\r\n", b"*0\r\n", b"*-1\r\n", b"NOSUCH a\r\n", b"SET\r\n", b"EVAL x\r\n", b"EVAL x 9 a\r\n", b"EVAL x -1\r\n", b"HELLO 9 AUTH\r\n",
           b'SET "a\\x41" \'b\'\r\n', b"MULTI\r\nSET\r\nEXEC\r\n", b"ZUNIONSTORE a 99999999999 b\r\n", b"AUTH\r\n", b"MSET a\r\n", encode("")]
    end = [b"", b"*2\r\n$3\r\nGE", b"*x\r\n", b'SET "a\r\n', b"*1\r\n$99999999999\r\n", random.randbytes(50)][n % 6]
    body = b"".join(random.choices(odd, k=20)) + encode("SET", "a", "v" * (20 * MiB)) * (n % 50 == 0)
    sock = half_close(WRITER + encode("CLIENT", "REPLY", "OFF") + WATCHED * 10 + body + encode("SET", "f", "old") + end, n % 2 == 0)
    assert client("SET", "f", "new") == "OK"
    drain(sock)
    replaced += client("GET", "f") != b"new"
note(replaced, "%d of %d values were replaced by input with nonsense in it" % (replaced, rounds))


def owner(key):
    node = Conn(PORT)
    node.send(WRITER, 1)
    reply = node("GET", key)
    return "n%d" % (int(reply.rsplit(":", 1)[1]) - PORT) if isinstance(reply, Refusal) else "n0"


def hang():
    cluster.running[victim].send_signal(signal.SIGSTOP)
    say("the departed client got", drain(half_close(WRITER + encode("GET", lost) + SCRIPT)))


lost = next(key for key in map(str, range(99)) if owner(key) not in ("n0", "n1", owner("unrelated")))
victim = owner(lost)
beside("a script behind a read of a hung master", hang, limit=2)
time.sleep(1)
connected = writer().info().get("connected_clients")
say("the proxy has %s clients, and its peak was %d MiB" % (connected, cluster.peak_mib("p")))
sock, waiter, began = half_close(WRITER + WATCHED * 20000 + SCRIPT), writer(), time.time()
waiter.sock.sendall(encode("SET", "last", 1))
time.sleep(0.1)
codes = cluster.kill("p", how=signal.SIGTERM)
note(codes != [0] or waiter.read() != "OK", "SIGTERM behind a loader ended the proxy after %.1f s" % (time.time() - began))
finish(not problems, "; ".join(problems) or "no value was replaced, and nobody was held up")
