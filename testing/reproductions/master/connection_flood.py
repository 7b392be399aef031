#!/usr/bin/env python3
"""A node is flooded with connections, while a client writes over a new one, closes it, and writes over one that was open.

Expected: the newer value stays, also if that second connection is half-closed, and nobody gets an error. The waits of a
reader and a writer are only shown. RESET=1 has the flood reset its connections, and BUSY=n adds n pipelining clients.
It needs a C compiler.
"""
import fcntl, termios
from rig import *

FLOOD = """
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in to = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    struct linger linger = {atoi(words[2]), 0};
    for (unsigned n = 0;; n++) {
        int s = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
        struct sockaddr_in from = {AF_INET, 0, {htonl(0x7f010000 + n % 60000)}};
        bind(s, (void *)&from, sizeof from);
        setsockopt(s, SOL_SOCKET, SO_LINGER, &linger, sizeof linger);
        connect(s, (void *)&to, sizeof to);
        close(s);
    }
}"""
timeout = ["--failure-timeout", "5s"]
cluster = Cluster(5, timeout, ["--rebalance", "off", *timeout]).up()
port = PORT + cluster.nodes.index(cluster.owner("x"))
subprocess.run(["cc", "-xc", "-", "-o", cluster.dir + "/flood"], input=FLOOD, text=True, check=True)
busy, spare = [Conn(port) for _ in range(setting("BUSY", 0))], [Conn(port) for _ in range(600)]
waits, errors, tried = {"GET": [], "INCR": []}, [], []


def ask(command, client):
    while time.time() < end:
        began = time.time()
        errors.extend(it for it in [client(command, "{x}" + command)] if isinstance(it, Refusal))
        waits[command].append(time.time() - began)
        time.sleep(0.001)


def pipeline():
    requests, replies = encode("INCR", "{x}busy") * 50, range(50)
    while time.time() < end:
        [client.sock.sendall(requests) for client in busy]
        errors.extend(it for client in busy for _ in replies if (it := client.file.readline()).startswith(b"-"))


def overwrite():
    while time.time() < end and spare:
        new, old = spare.pop(), Conn(port)
        key, half_closes = "{x}%d" % new.sock.getsockname()[1], len(spare) % 2
        old.sock.sendall(encode("SET", key, "old"))
        old.sock.shutdown(socket.SHUT_WR)
        # A full queue drops packets, which is as if the network had delayed the close.
        while any(fcntl.ioctl(old.sock, termios.TIOCOUTQ, bytes(4))):
            time.sleep(0.001)
        new.sock.sendall(encode("SET", key, "new"))
        half_closes and new.sock.shutdown(socket.SHUT_WR)
        errors.extend(it for it in [new.read(), old.read()] if it != "OK")
        tried.append(checker[threading.current_thread().name]("GET", key))
        time.sleep(0.05)


threads = [threading.Thread(target=ask, args=(it, Conn(port))) for it in waits] + [threading.Thread(target=pipeline)] * bool(busy)
threads += [threading.Thread(target=overwrite) for _ in range(8)]
checker, end = {it.name: Conn(port) for it in threads}, time.time() + setting("SECONDS", 6)
for n in range(setting("FLOODS", 4)):
    cluster.running["flood%d" % n] = subprocess.Popen([cluster.dir + "/flood", str(port), str(setting("RESET", 0))])
[it.start() for it in threads]
time.sleep(end - time.time())
cluster.kill(*[it for it in cluster.running if it.startswith("flood")])
[it.join() for it in threads]
shown = ["%d %ss, median %.0f ms, longest %.0f ms" % (len(it), name, 1000 * sorted(it)[len(it) // 2], 1000 * max(it)) for name, it in waits.items()]
lost = len(tried) - tried.count(b"new")
finish(tried and not lost and not errors and not cluster.deaths(), "%d of %d values replaced; errors %s; %s" % (lost, len(tried), errors[:2], "; ".join(shown)))
