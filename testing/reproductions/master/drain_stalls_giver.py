#!/usr/bin/env python3
"""A node that is drained while its backups are behind stops for half a second, and is declared dead. No process fails. Default timeouts.

Fifty connections pipeline small writes to one slot of a node, faster than the disks take them. Others read its other slots, and follow
them to their new owners. The node is drained. For each key that a new owner asks it for, it walks through all of its unsaved writes.
Expected: the node goes on answering, and is not declared dead. A wait counts only as far as the node was running, and 150 ms are allowed.

This copy sends its PINGs from a process of its own, and takes a reply's time from the kernel. The original counts its own delays as waits."""
from rig import *
import multiprocessing, random, struct, traceback

NODES, KEYS, WRITERS = 12, 60000, 50
SO_TIMESTAMP = 29
is_over = False


def background(work, *args):
    def quietly():
        try:
            work(*args)
        except OSError:
            pass
    threading.Thread(target=quietly, daemon=True).start()


def discard(sock):
    while sock.recv(MiB):
        pass


def write(requests):
    sock = socket.create_connection(("127.0.0.1", PORT))
    background(discard, sock)
    while not is_over:
        sock.sendall(requests)


def read(tag):
    batches = [b"".join(encode("GET", "{%s}:%010d" % (tag, random.randrange(KEYS))) for _ in range(300)) for _ in range(20)]
    conn = Conn(PORT)
    while not str(reply := conn("EXISTS", "{%s}" % tag)).startswith("MOVED"):
        time.sleep(0.005)
    conn = Conn(int(reply.rsplit(":", 1)[1]))
    [conn.send(batch, 300) for batch in batches]


def ping(pid):
    """Returns the longest wait in 10 s, as far as the node was running, and in all."""
    def connect():
        sock = Conn(PORT).sock
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        return sock
    ran = lambda: int(open("/proc/%d/schedstat" % pid).read().split()[0]) / 1e9
    sock, longest, end = connect(), (0, 0), time.time() + 10
    while time.time() < end:
        ran_before, began = ran(), time.time()
        try:
            sock.sendall(encode("PING"))
            reply, stamps, *_ = sock.recvmsg(4096, 64)
        except OSError:
            reply, stamps = b"", []
        if not reply:
            sock = connect()
        seconds, micros = struct.unpack("ll", stamps[0][2]) if stamps else (time.time(), 0)
        waited = seconds + micros / 1e6 - began
        longest = max(longest, (min(waited, ran() - ran_before), waited))
        time.sleep(0.005)
    return longest


def main():
    global is_over
    pinger = multiprocessing.get_context("fork").Pool(1)
    cluster = Cluster(NODES, ["--disk-rate", 0, "--memory", "512MiB"], ["--rebalance", "off"]).up()
    tags = [tag for tag in spread_tags(NODES * 33) if cluster.owner(tag) == "n0"]
    for tag in tags:
        assert not cluster.load(tag, range(KEYS), b"v" * 80)
    for i in range(NODES):
        assert Conn(PORT + i)("CONFIG", "SET", "disk-rate", 3000000) == "OK"
    hot = tags.pop(len(tags) // 2)
    requests = b"".join(encode("SET", "{%s}%d" % (hot, n), "") for n in range(20000))
    [background(write, requests) for _ in range(WRITERS)], [background(read, tag) for tag in tags]
    time.sleep(3)

    log = Conn(PORT).info()["log"]
    drain = subprocess.Popen([BIN, "drain", "n0", "--coordinators", cluster.coordinators], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(drain.kill)
    longest = pinger.apply(ping, [cluster.running["n0"].pid])
    is_over = True
    died = Conn(PORT).info()["log"] != log
    assert any(cluster.owner(tag) != "n0" for tag in tags), "no slot has moved"
    assert not died or longest[0] > 0.15, "the node was declared dead for another reason"
    return longest[0] <= 0.15, "a PING waited %.0f ms, of which the node was running for %.0f; it was %sdeclared dead" \
        % (longest[1] * 1000, longest[0] * 1000, "" if died else "not ")


try:
    verdict = main()
except Exception:
    traceback.print_exc()
    sys.exit(2)
finish(*verdict)
