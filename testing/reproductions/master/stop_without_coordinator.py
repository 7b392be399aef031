#!/usr/bin/env python3
"""A node with much data gets SIGTERM, and the coordinator stops once its slots have begun to move, as when a whole cluster is shut down.

Expected: no move can end, so the node exits after about 32 s.
"""
from rig import *

cluster = Cluster(6, ["--memory", "1GiB", "--segment-size", "1MiB"], ["--rebalance", "off"]).up()
tags = [tag for tag in spread_tags(60) if cluster.owner(tag) == "n0"]
for tag in tags:
    assert cluster.load(tag, range(3000), b"v" * 10000) is None
for port in range(PORT, PORT + 6):
    Conn(port)("CONFIG", "SET", "disk-rate", "2MB")
node, began = cluster.running["n0"], time.time()
node.send_signal(signal.SIGTERM)
while not cluster.status()["slots_moving"]:
    time.sleep(0.1)
time.sleep(1)
cluster.kill("c0", how=signal.SIGTERM)
try:
    node.wait(60)
except subprocess.TimeoutExpired:
    finish(False, "it had not exited after 60 s")
finish(node.returncode == 0, "it exited after %.0f s" % (time.time() - began))
