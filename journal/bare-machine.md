# A bare machine, and a real systemd

The README's two commands had run only where everything was installed already, and the units in `deploy/` only under
a stand-in. The commands needed no change. systemd showed four faults, which are below.

## The README's commands

Each root was `debootstrap --variant=minbase`, plus `gcc`, `libc6-dev`, `sudo`, `ca-certificates` and a copy of Rust 1.95.
It had no `make`, `git`, `cmake`, `pkg-config`, `protoc`, `python3` or `redis-cli`. An ordinary user with `sudo` ran the
commands in a fresh clone, in a chroot, on 4 cores of a busy machine.

| | Debian 12 | Debian 13 |
|---|---|---|
| `cargo run --release -- local up`, with only rustc and cargo | built in 239 s; takes writes | built in 149 s; takes writes |
| `scripts/test`, at 7900e1d | 323 tests passed, in 850 s | 323 tests passed, in 872 s |
| of which `scripts/install` | 66 s | 71 s |

With the fixes below, Debian 13 passed again: 338 tests, in 410 s on 8 cores. Under systemd, `scripts/install`
stopped and disabled the etcd and Prometheus that it had installed. Not tried: Ubuntu, and
the lines of `scripts/test` that have rustup add a missing rustfmt or clippy. `redis-cli` is the newcomer's to install.

## The units

Seven `systemd-nspawn` containers on a bridge were six machines and the operator's computer, with real `ssh` and `sudo`.
Every block of [operations.md](../docs/operations.md) was run as written, but for the build, whose program came from
the roots above. That was done on Debian 13 (systemd 257, etcd 3.5), and after the first, second and fourth fixes on
Debian 12 (systemd 252, etcd 3.4). From the fire drill on, `bench witness --size 1GB --rate 5000` watched. All shared 8 cores with
builds and tests. Each node held 200 MB.

| | Debian 13 | Debian 12 |
|---|---|---|
| `kill -9` of a node: the freeze | 803 ms | 666 ms |
| `systemctl stop` of a node: its hand-over | 3.4 s | 2.9 s |
| the same, or the `reboot` of a machine with all three units: the longest wait | under 50 ms | under 50 ms |
| the upgrade loop, and its longest freeze | 69 s, 55 ms | 73 s, 53 ms |
| such a machine is killed whole: the freeze | 1,082 ms | 1,536 ms |
| it is replaced by an empty one: the freeze | 1,263 ms | |
| stopping and starting everything: the outage | 12.0 s | 13.4 s |
| all reboot at once | 10.1 s | **the witness failed** |
| all are killed at once | 7.3 s | came back, unwatched |
| the verdict | nothing wrong or lost | none |

**The failure.** One machine came back 5 s after the others, since its etcd was slow to stop. Three logs' heads had
only restarted backups, that machine among them, so their keys got `-UNAVAILABLE` until it answered. That is
[the fourth limit](../docs/guarantees.md), and they came back by themselves. But the witness takes that answer for a failure,
and ends without checking its history. Afterwards all 931,098 keys were there; their values were not checked.
The run was not repeated. The witness is as strict as it was, unless it is given the new `--allow-unavailable`.

At the 60 MB/s of these hand-overs, a node of 60 GB would need 17 of the unit's 30 minutes. That is arithmetic.

## What was wrong

1. **A removed etcd stayed down.** etcd exits with 0 when it learns of its removal, and systemd also takes a death by SIGHUP
   for a clean exit. `Restart=on-failure` restarted neither. With `always`, the member was back as a new one within 9 s.
2. **etcd 3.5 logged a warning for every request**, 552 of one machine's 2,706 lines. The cause was our `Accept` header.
3. **A node whose `data-dir` was read-only joined, took slots, and was shown as `ok`.** That is what `ProtectSystem` makes of a
   folder that lacks `ReadWritePaths=`. Its only sign was warnings of damaged replicas. It now refuses to start.
4. The guide's step 8 crashed a node that did not have the key, and its `journalctl` showed nothing without `sudo`.

The units also got a filter of system calls and a few other limits. `systemd-analyze security` went from 4.5 to 2.1, `verify`
finds nothing, and no process was killed by the filter. A node still gets its short turns on a core.

## What containers cannot show

- They had no memory controller, and at most 20,000 open files. So `MemorySwapMax` and `LimitNOFILE` were accepted, but not tried.
- Their disks were in memory, so a killed machine kept what it had not synced.
- They had no way out to the network, so `apt-get` installed packages that were fetched beforehand.
