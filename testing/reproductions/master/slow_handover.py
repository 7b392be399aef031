#!/usr/bin/env python3
"""A node gets SIGTERM, and each of its slots takes over 32 s to move, as slots of a gigabyte do. Slow disks stand in for the size.

Expected: it hands over all its slots before it exits. RATE=100MB is the control.
"""
from rig import *

cluster = Cluster(6, ["--memory", "1GiB", "--segment-size", "1MiB"], ["--rebalance", "off"]).up()
tags = [tag for tag in spread_tags(60) if cluster.owner(tag) == "n0"]
for tag in tags:
    assert cluster.load(tag, range(3000), b"v" * 10000) is None
for port in range(PORT, PORT + 6):
    Conn(port)("CONFIG", "SET", "disk-rate", setting("RATE", "2MB"))
began = time.time()
cluster.kill("n0", how=signal.SIGTERM)
took = time.time() - began
time.sleep(1)
sizes = [it["log_bytes"] for it in cluster.status()["recoveries"] if not it["copied"]]
finish(not sizes, "it exited after %.0f s, and left %d MB to be recovered" % (took, sum(sizes) / 1e6))
