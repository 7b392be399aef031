#!/usr/bin/env python3
"""A node is stopped for less than the failure timeout, while clients send it pipelines and hang up.

Expected: a client that waits, closes and writes a newer value keeps that value. One that shuts down its sending side
at once has every request run and answered. With TLS=1, they use TLS.
"""
import ssl, struct
from rig import *

timeout = ["--failure-timeout", "5s"]
cluster, context = Cluster(5, timeout, ["--rebalance", "off", *timeout]), None
if setting("TLS", 0):
    tls = cluster.dir + "/tls"
    subprocess.run([BIN, "certs", tls, "--nodes", "127.0.0.1", "--coordinators", "127.0.0.1", "--operators", "me"], check=True)
    folder = lambda word: next(at for at, _, files in os.walk(tls) if word in at[len(tls):] and files)
    for name, argv in cluster.argv.items():
        argv += ["--tls-dir", folder("node" if name in cluster.nodes else "coordinator")]
    cluster.status_flags = ["--tls-dir", folder("operator")]
    context = ssl.create_default_context(cafile=tls + "/client-ca.pem")
cluster.up()


def connect(port):
    client = Conn(port)
    if context:
        client.sock = context.wrap_socket(client.sock, server_hostname="127.0.0.1")
        client.file = client.sock.makefile("rb")
    return client


def end_session(client):
    """Sends the farewell of TLS, without waiting for the node's."""
    client.sock.setblocking(False)
    try:
        client.sock.unwrap()
    except ssl.SSLError:
        pass
    client.sock.settimeout(40)


def paused(during):
    node.send_signal(signal.SIGSTOP)
    os.waitpid(node.pid, os.WUNTRACED)
    during()
    node.send_signal(signal.SIGCONT)


def gives_up(key, count, earlier=0, farewell=False):
    old, new = connect(port), connect(port)
    assert new("PING") == "PONG" and all(old("GET", "{x}value") for _ in range(earlier))
    def during():
        old.sock.sendall(encode("SET", key, "old") * count)
        time.sleep(0.15)
        farewell and end_session(old)
        old.file.close(), old.sock.close()
        new.sock.sendall(encode("SET", key, "new"))
    paused(during)
    assert new.read() == "OK"
    time.sleep(0.2)
    return new("GET", key) == b"new"


def loads(key, count, unread=0, farewell=False):
    client, replies = connect(port), []
    client.sock.sendall(encode("GET", "{x}value") * unread)
    time.sleep(0.3)
    def load():
        client.sock.sendall(encode("INCR", key) * count)
        farewell and end_session(client)
        socket.socket.shutdown(client.sock, socket.SHUT_WR)
        time.sleep(0.3)
        replies.extend(client.read() for _ in range(unread + count))
    loader = threading.Thread(target=load)
    paused(lambda: (loader.start(), time.sleep(0.6)))
    loader.join()
    return replies[unread:] == list(range(1, count + 1))


def fills_socket(key):
    """Its requests fill the node's socket to the last byte, so that the close can leave only once the node reads."""
    client, request, counts = connect(port), encode("INCR", key), []
    room = lambda: struct.unpack_from("I", client.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232), 228)[0]
    def fill():
        while size := room():
            counts.append(size // len(request))
            client.sock.sendall(b"\n" * (size % len(request)) + request * counts[-1])
            time.sleep(0.3 if room() == size else 0.05)
        client.sock.shutdown(socket.SHUT_WR)
        time.sleep(0.3)
    paused(fill)
    return [client.read() for _ in range(sum(counts))] == list(range(1, sum(counts) + 1))


index = next(i for i in range(5) if connect(PORT + i)("SET", "{x}value", "v" * 1000) == "OK")
port, node, problems = PORT + index, cluster.running["n%d" % index], []
cases = [(gives_up, 1000, 0), (gives_up, 1000, 1), (gives_up, 1000, 500), (gives_up, 2000, 1)]
cases += [(loads, count, unread) for count in (1, 1000, 20000) for unread in (0, 10, 60, 100, 200, 3000)]
cases += [(loads, 1000, 0, True), (loads, 2000, 0, True)] if context else [(fills_socket,)]
cases += [(gives_up, 20000)] + ([(gives_up, 1000, 1, True)] if context else [])
for number, case in enumerate(cases):
    behaves, title = case[0]("{x}%d" % number, *case[1:]), "%s%s" % (case[0].__name__, list(case[1:]))
    say(title, "behaves" if behaves else "FAILS")
    problems += [title] * (not behaves)
assert not cluster.deaths(), "a node was declared dead"
finish(not problems, ", ".join(problems) or "every newer value stayed, and every loader was served")
