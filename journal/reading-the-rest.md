# Reading the rest

The driver, the client, the program, the simulator, the model, the examples and the manuals were read line by line by
someone who wrote none of them, and the manuals were then followed. **Nothing was found that loses data or gives a
wrong answer.** What was found is at the edges, where bytes come from strangers or a person types.

## Bugs

| what | how it was seen | cure |
|---|---|---|
| One request to the metrics port that announced a body, and did not send it, stopped `/health` until its connection closed. The manual says to restart a process whose `/health` fails. | with `curl`, beside such a request | a file of our own with limits, in place of a library that had none (fa9fedf) |
| A TLS caller could keep one read going for as long as it liked, on the serving thread and without a password. rustls limits empty records, and changes of keys, but not the two in turns. | by reading; a test then sent 20,000 pairs through one read | it is closed after 128 KiB without plaintext (60f3ebb) |
| The idle connections of a client whose machine lost power were never freed. | by reading; no test waits for it | TCP probes after five minutes (bb6cabf) |
| A transaction across two nodes' slots followed `MOVED` to and fro until its timeout. | by reading | the client refuses it (030c89b) |
| An old attempt's deadline could end a young attempt to connect to the same peer. | by reading; it cost one message | each deadline knows its attempt (3a0569c) |

The client also parsed an unfinished reply anew after each read. `HGETALL` of 100,000 fields (11 MB) took 63 to 279 ms,
and takes 38 to 94 now that the parser remembers its place: ten calls each, in alternating runs on a busy machine.

## The wait after a healed cut

On [separate machines](separate-machines.md) the Rust client three times waited about 1.1 s after a cut had healed.
Linux repeats a lost SYN after 1 s, and the client gave an attempt just that long. Peers give up after 175 ms.

**The first try at showing it failed:** in 24 cuts, nothing waited over 27 ms. Two things were missing. Slots move back
to a returning node only if there is data to even out. And a client calls a node that has left only to ask it for the
map, which it does while any request is slow, as was often so on those machines.

So: six local nodes with 40 MB, a client with 200 callers that asks for maps all the time, and each node in turn cut off
in one direction with `nft`, for 2 to 4 s. The table has the longest wait after each healing, in ms. The machine was busy.

| | first run | second run |
|---|---|---|
| one attempt at a time | 6, 4, **581**, 4, **628**, 9, 1, 2, 34, 12, 4, 4 | **397**, **123**, 10, **566**, 7, **374**, 4, **197**, **480**, **780**, 14, 22 |
| another every 100 ms, beside the first (76201c9) | 7, 3, 4, 3, 1, 7, 4, 6, 17, 10, 5, 4 | 20, 8, 8, 7, 8, 14, 4, 6, 10, 11, 12, 7 |

That is a cause, and it fits. In eight later cuts [between machines](separate-machines.md#what-went-wrong), no such wait was seen.

## Checks that let something pass

The load of `bench chaos` took any error on its ballast keys for a missing answer, even `-ERR`. In worlds with
short-lived receipts, the simulator took any `-ERR` to a `ONCE` for a refusal. Both now fail on an error that they do
not expect, and both still pass.

## Following the manuals

Every block of [operations.md](../docs/operations.md) but the one that installs etcd was run in order, on loopback
addresses, with a stand-in for `ssh` and `systemctl`. They worked. A real systemd
[came later](bare-machine.md).

- A node that reached no coordinator, the likeliest mistake, logged nothing. A coordinator without its store logged
  ten lines a second.
- A failed `add-user` left a file that made the next try fail. `bench witness` took a minute to report a wrong address.
- `scripts/install` left etcd and Prometheus running on a machine with systemd. On Ubuntu 22.04 it would have
  installed an etcd and a Java that are too old, without a word.

The tests run these programs. `etcd`, `promtool` and `java` come from Debian's packages. Valkey, and Go and Node if they
are missing or old, come from Python's. `cp`, `cat`, `bash` and, for all but root, `sudo` are assumed. The script was run
with Go and Node hidden, and later [on a bare machine](bare-machine.md).

## A test that failed

One run of the real tests, at a load of about 70 from other work, failed `redis_py_rides_out_failures`: a request waited
2.5 s, against a bound of 2. The logs show the replay done 162 ms after the verdict, and then every master leaving head
after head for slow disks, which were all one busy disk. No answer was wrong. It was not run again, and is not fixed.

## Left as it is

- The history's model lets a key with an expiry vanish at any time, so it would miss one that expires early.
- Masters whose backups have all stopped log every head that they leave, several a second.
