# A short manual

**Summary.** At 72ec694d the README had 48 kB, of which 38 were known issues, and the users' pages had 197 kB. The documents named old commits 69 times, and gave no figure for a read's latency. Each bug had added its sentence
to whichever page was nearest. The README now has under 6 kB, each page answers one question, and the lists that used to go stale are generated.

## Where the facts went

We wanted to lose no fact that was still true, and three places could take what a newcomer does not need.

| option | for | against |
|---|---|---|
| the journal | It needs no upkeep. | It describes past commits, so a limit that is moved there goes wrong unnoticed. |
| comments in the code | They change with the code. | Someone who writes a client does not read our source, and many facts span crates. |
| pages for developers | They can be looked up, and the users' pages can link to them. | They still need upkeep. |

We chose the last for whatever describes the present: [docs/internals.md](../docs/internals.md), [docs/store.md](../docs/store.md) and [testing/README.md](../testing/README.md).
History went to [changes-up-to-0.1.0.md](changes-up-to-0.1.0.md) and [unexplained-delays.md](unexplained-delays.md). The exact conditions of each known issue were already in [bugs/](bugs/README.md).

To find what had been dropped, a script listed every name in backquotes and every quantity of the old pages that the new ones lacked. That and a second reading brought back some twenty facts, such as the full text of the proxy's two errors.
The script cannot find a dropped sentence that has neither a name nor a number.

## The generated lists

- **Flags** come from the parser's own description, so their test needs a build of the program.
- **Metrics** come from the source of the calls that export them. A scrape would miss those that appear only with racks or after a recovery. Reading source can miss a call of a new shape, so a test on real processes checks that every metric which it scrapes is in the list.
- **Expected failures** are matched with the known issues by a comment at the end of each issue's line. An attribute on each test would have kept the text beside the code, but most issues have several tests in several crates, and their order of severity would have had no home.
  The list has no counts or line numbers, and git merges it as a union, since nearly every fix changes it.

## What we got wrong

We expected to label the figures as those of release 0.1.0. But the measurements that this repository's commands had made were all of earlier commits, so the first version of [docs/figures.md](../docs/figures.md) had to say that. `scripts/figures` now repeats the README's table in one command.

## The second cut

By 0.6.0 the known issues had grown to 20 kB of 79 entries, and the changelog to 57 kB. The aim was 110 kB for the users' pages.

| option | verdict |
|---|---|
| Cut sentences until the sum is 110 kB. | The pages had few words to spare, so each cut lost a limit or a remedy. We did this only for what concerns levels at which the program no longer runs. |
| Give users only the bugs that one fault can bring, as symptom, trigger and remedy. | Taken: 4.6 kB. The full list is now [written once](../testing/expected-failures.md), beside the tests, and the generator of its table is gone. |
| Move thresholds to the internals, and give each topic its own page. | Taken. It makes no byte vanish, but deploying fell from 27 to 13 kB, and the guarantees from 24 to 17. |
| Keep only the upgrade steps of old releases. | Taken. [The rest](changes-up-to-0.5.0.md) is history. |

**The aim is missed.** Six new features brought their own pages, and [the bars](bars-of-0.6.0.md) have the sum.

## A trial by a newcomer

A model that had seen only the README, the changelog, `docs/`, `examples/`, `deploy/` and the program's output played an operator who knows Redis. It used d41011e2, and 72ec694d as release 0.1.0, and read the source only afterwards.
Eight hosts were network, mount and host-name namespaces on one machine. Small stand-ins for `ssh`, `sudo` and `systemctl` let the generated `fleet` and `install` run unchanged, with each unit's own command and user.

| step | what happened |
|---|---|
| `local up`, and applications | redis-py worked through the proxy and directly, also with TLS, and so did the services in Python and Node. |
| `cargo install --locked --path` | It took 2 min 41 s. Outside the checkout, `local up --store etcd` and `generate` worked. |
| Setting up six nodes, three coordinators and five members, with TLS and users | All slots were served within 9 s, at the first attempt, with either release. |
| Upgrading under 1,400 to 1,900 `INCR`s a second through 0.1.0's proxy, with one node rolled back and forward | 164,256 were acknowledged and stored, none got an error, and the slowest took 0.24 s. The level was refused while an old node ran. Once it was raised, an old node exited and said why. |
| `kill -9` of all servers | The cluster came back by itself. With `/dev/shm` emptied too, it waited for `confirm-disks`. In a second such cut, 9,536 `INCR`s were acknowledged and stored, with no error. The first cut's count was not checked, because the trial missed the command's second question. |
| Adding and draining a node, a snapshot and its restore, and a clean stop of everything | They worked as written, but for the flags below. |
| The runbook's "The store has no quorum" with three disks wiped, and "Data is gone for good" with four | The store came back. After `accept-loss` of six logs, `restore` brought back 6,520 of the snapshot's 39,429 keys, and found the rest there. |

For 3 TB of 500-byte values under keys of 30 bytes, at 160,000 reads and 40,000 writes a second, the manual gave 3.4 TB of data, and so 59 + 2 nodes with `memory = "64GiB"`, and five machines for the store and the coordinators.
Each node needs 67 GiB of RAM, four cores and a disk of 600 GB, which is written about 360 GB a day. It gets 3,300 requests a second, and is reloaded in 9 s.

| where it stumbled | what was mended |
|---|---|
| Sizing had no rule for the rate of requests, and did not say that this cluster would fire `RecoveryWouldBeSlow` from its first day. The rules for disks, the network and cores had to be read twice. | The table has both, and those rules are rewritten. |
| No page said where the data goes, and so where to mount the disk. | `data-dir` is among the settings for the hardware. |
| The small `cluster.toml` gave Prometheus no targets, and the steps did not mention `[addresses]`. `status` said `NO QUORUM` in the first second. | The steps say so. |
| `snapshot` as printed said `no cluster is serving` of a healthy cluster with TLS. `restore --dry-run` needed a cluster. | The example has the flags, and the error names `--ca-file`. |
| The runbook's `etcdctl` timed out, and its `redis-cli` was refused, on a generated cluster. | Both have their credentials, and were run so. |
| After a power cut, `status` began with an error that the runbook did not show. What tells a power cut from a crash was only under Containers. | The runbook shows the error, and the fire drill says how to rehearse a cut. |
| A drained node is not "forgotten". It stays in `status`, and is named as a silent backup for which to wait. | The pages say so, and it is a known issue. Leaving it out is not safe yet, since the map does not tell a finished drain from a node that died during one. |
| During the roll, `status` listed one host under both versions, once as the node and once as the coordinator. Nothing said how to roll back one node. | The coordinator is marked, and the page has the step. |
| "Wipe its disk, since its keys stay valid" meant private keys. | Such places say "private keys" or "certificates". |

A reading as an editor then found that the changelog described late writes in three places, one of them out of date, and that the runbook left out two alerts which page. Those, and about twenty hard sentences, are mended.

The trial could not try systemd itself and the units' sandboxes, real `ssh`, installing etcd, or a real power cut, which also drops unsynced writes and changes the boot id.
It did not try racks and `fleet roll`, rolling back coordinators, the witness, Prometheus, replacing certificates, or "The store has gone back". The sizing was not checked against hardware.
