# Surviving the loss of a zone

**Summary.** With 24 racks in three zones, about one segment in twelve had all its backups in one zone, by calculation. A rack that is named `ZONE/RACK` is now in that zone. Masters spread over zones first, no zone gets a third juror, `status` judges zones as it does racks, and `absorb-zone` keeps the room.

| question | choice | why not otherwise |
|---|---|---|
| How does a node name its zone? | In its rack's name. | A field of its own would be lost by a coordinator of the last release, and so need a feature level. `host-racks` and `cluster.toml` would each need a twin, and two zones' racks `a01` would be one rack. The price is that a name which had a `/` changes its meaning. |
| How are zones weighed against racks? | A pair in one zone counts 7, and one in a rack 1 more. | Four nodes make six pairs, so no gain in racks is worth a pair in a zone, and the old greedy choice still finds the least. |
| Is room for a zone kept by default? | No. | It costs a third of the memory. Without it nothing is lost, but some slots wait for room. |

Segments that are down to one copy were already repaired first, by masters and by the coordinator. But one lost that rank if no backup could be found for it at the first try. That is mended, the order has a test, and `status` counts such segments.

The loss of a zone has been tried under load with 12 and 24 nodes in the simulator, and with nine real ones. Nothing was timed.
