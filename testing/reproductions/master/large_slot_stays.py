#!/usr/bin/env python3
"""A node is drained whose one slot takes 60% of its memory, while all the other nodes are empty.

Expected: the drain ends, and the keys can be read. FILL=0.3 is the control.
"""
from rig import *

cluster = Cluster(6, ["--memory", "64MiB", "--segment-size", "1MiB"], ["--rebalance", "off"]).up()
numbers, value = range(int(setting("FILL", 0.6) * 64 * MiB / 1050)), b"v" * 1000
assert cluster.load("t", numbers, value) is None
drain = subprocess.Popen([BIN, "drain", cluster.owner("t"), "--coordinators", cluster.coordinators], stdout=subprocess.DEVNULL)
try:
    drain.wait(40)
except subprocess.TimeoutExpired:
    drain.kill()
    finish(False, "the drain had not ended after 40 s")
unread = cluster.unread(["t"], numbers[::50], value)
finish(drain.returncode == 0 and not unread, "the drain ended, and %d keys could not be read" % unread)
