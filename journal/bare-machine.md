# Trying the manuals on a bare machine, and under a real systemd

**Summary.** The README's two commands had run only where everything was installed already, and the systemd units in
`deploy/` had run only under a stand-in for systemd. So we ran the commands on minimal Debian 12 and 13, and followed
the operations manual on seven containers with a real systemd. The commands needed no change. systemd showed four bugs,
of which the worst was that a node with a read-only data folder joined the cluster and looked healthy. All four are
fixed.

## The README's commands

Each root file system was `debootstrap --variant=minbase`, plus `gcc`, `libc6-dev`, `sudo`, `ca-certificates` and a copy
of Rust 1.95. It had no `make`, `git`, `cmake`, `pkg-config`, `protoc`, `python3` or `redis-cli`. An ordinary user with
`sudo` ran the commands in a fresh clone, in a chroot, on 4 cores of a busy machine.

| | Debian 12 | Debian 13 |
|---|---|---|
| `cargo run --release -- local up`, with only rustc and cargo | built in 239 s; takes writes | built in 149 s; takes writes |
| `scripts/test`, at 7900e1d | 323 tests passed, in 850 s | 323 tests passed, in 872 s |
| of which `scripts/install` | 66 s | 71 s |

With the fixes below, Debian 13 passed again, with 338 tests in 410 s on 8 cores. Under systemd, `scripts/install`
stopped and disabled the etcd and Prometheus that it had installed. We did not try Ubuntu, nor the lines of
`scripts/test` that have rustup add a missing rustfmt or clippy. Newcomers must install `redis-cli` themselves.

## The units

Seven `systemd-nspawn` containers on a bridge stood for six machines and the operator's computer, with real `ssh` and
`sudo`. We ran every block of [../docs/operating.md](../docs/operating.md) as it was written then, except the build, whose
program came from the runs above. We did that on Debian 13 (systemd 257, etcd 3.5), and then, after the first, second
and fourth fixes below, on Debian 12 (systemd 252, etcd 3.4).

From the manual's fire drill on, the *witness* (`bench witness --size 1GB --rate 5000`) sent load, timed the waits and
checked the answers. Everything shared 8 cores with builds and tests, and each node held 200 MB. A *freeze* is the time
for which a failed master's keys wait.

| | Debian 13 | Debian 12 |
|---|---|---|
| `kill -9` of a node: the freeze | 803 ms | 666 ms |
| `systemctl stop` of a node: the time to move its slots away | 3.4 s | 2.9 s |
| `systemctl stop`, or the `reboot` of a machine with all three units: the longest wait | under 50 ms | under 50 ms |
| a rolling upgrade: its duration, and its longest freeze | 69 s, 55 ms | 73 s, 53 ms |
| a machine with all three units is killed: the freeze | 1,082 ms | 1,536 ms |
| that machine is replaced by an empty one: the freeze | 1,263 ms | |
| stopping and starting everything: the outage | 12.0 s | 13.4 s |
| all reboot at once | 10.1 s | **the witness failed** |
| all are killed at once | 7.3 s | came back, unwatched |
| the verdict | nothing wrong or lost | none |

**Why the witness failed.** One machine came back 5 s after the others, since its etcd was slow to stop. For three
masters, all backups of the newest segment had restarted, and that machine was among them. A log's end is then proven
only when all three backups answer (rule: proof-of-end), so their keys got `-UNAVAILABLE` until that machine was back.
[The guarantees](../docs/limits.md#end-cannot-be-proven) state this limit, and the keys came back by themselves.

But the witness takes that answer for a failure, and ends without checking its history. Afterwards all 931,098 keys were
there, but their values were not checked. We did not repeat the run. The witness is as strict as it was, unless it is
given the new `--allow-unavailable`.

A stopping node moved its slots away at 60 MB/s. By arithmetic, a node of 60 GB would then need 17 of the 30 minutes
that its unit allows.

## What was wrong

1. **A removed member of etcd stayed down.** etcd exits with 0 when it learns of its removal, and systemd also takes a
   death by SIGHUP for a clean exit. `Restart=on-failure` restarted it in neither case. With `Restart=always`, the
   member was back as a new one within 9 s.
2. **etcd 3.5 logged a warning for every request**, which made 552 of one machine's 2,706 lines. The cause was our
   `Accept` header.
3. **A node whose `data-dir` was read-only joined, took slots, and was shown as `ok`.** `ProtectSystem` makes a folder
   read-only if it lacks `ReadWritePaths=`. The only sign was warnings of damaged replicas. Such a node now refuses to
   start.
4. **Two commands of the manual were wrong.** Its step 8 crashed a node that did not have the key in question, and its
   `journalctl` showed nothing without `sudo`.

The units also got a filter of system calls, and a few other limits. The exposure score of `systemd-analyze security`
went from 4.5 to 2.1, `systemd-analyze verify` finds nothing, and the filter killed no process. A node can still ask the
scheduler for short time slices.

## An earlier trial, with stand-ins

Before this, someone who had written none of the manual followed it on loopback addresses, with stand-ins for `ssh` and
`systemctl`. Every block worked (the one that installs etcd was left out), but these things were wrong:

- A node that reached no coordinator, which is the likeliest mistake, logged nothing. A coordinator without its store
  logged ten lines a second.
- A failed `add-user` left a file that made the next try fail. `bench witness` took a minute to report a wrong address.
- `scripts/install` left etcd and Prometheus running on a machine with systemd. On Ubuntu 22.04 it would have installed
  an etcd and a Java that are too old, without a word.

## What containers cannot show

- They had no memory controller, and at most 20,000 open files. So `MemorySwapMax` and `LimitNOFILE` were accepted, but
  not tried.
- Their disks were in memory, so a killed machine kept what it had not synced.
- They had no way out to the network, so `apt-get` installed packages that were fetched beforehand.
