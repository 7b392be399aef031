#!/usr/bin/env python3
"""Five nodes are filled until writes get -OOM, which leaves the room that is kept for two failures. On the way, small keys are
written and deleted in a third of the slots of two nodes, which are then killed.

Expected: within 30 s all their keys are in memory again. It depends on how the slots are divided, so run it several times.
SHARE=0.001 is the control, with hardly any deletes.
"""
from rig import *

SHARE = setting("SHARE", 0.3)
cluster = Cluster(5, ["--memory", "32MiB", "--segment-size", "64KiB", "--disk-rate", 0]).up()
tags, value, victims = spread_tags(1200), b"x" * 1000, ["n1", "n4"]
owners = {tag: cluster.owner(tag) for tag in tags}
hot = [tag for victim in victims for tag in [tag for tag in tags if owners[tag] == victim][:80]]
script = "for _, key in ipairs(KEYS) do redis.call('SET', key, '') redis.call('DEL', key) end"
count = max(1, int(2 * 1030 * 3 * SHARE / 32))
for turn in range(100000):
    is_full = lambda: all([cluster.load(tag, range(2 * turn, 2 * turn + 2), value) for tag in tags])
    if is_full():
        time.sleep(1)
        if is_full():
            break
    for tag in hot:
        cluster.ask(tag, "EVAL", script, count, *["{%s}%x" % (tag, turn * count + n) for n in range(count)])
time.sleep(3), cluster.await_copied(30)
say("percent full:", cluster.fills())
assert not cluster.deaths()
cluster.kill(*victims)
survivors, began = [name for name in cluster.nodes if name not in victims], time.time()
time.sleep(2)
while (left := cluster.restoring(survivors)) and time.time() < began + 30:
    time.sleep(0.5)
say("percent full:", cluster.fills(), "DBSIZE:", [Conn(PORT + cluster.nodes.index(name))("DBSIZE") for name in survivors])
finish(not left, "%d slots are not in memory after %.0f s" % (left, time.time() - began))
