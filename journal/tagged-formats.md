# Formats that can change, for rolling upgrades

**Summary.** Our messages were encoded by position, so two builds that differed by one field misread each other, and an
upgrade that followed the manual left no coordinator active. Messages, the coordinators' records and file headers are
now CBOR with a number on each field (the `minicbor` crate), so a build can add a field without breaking the one before
it. Anything that an older build cannot ignore waits for the cluster's *feature level*, a number that an operator raises
after an upgrade. Tests roll a real cluster from the last release, and read each release's messages and files. The new
encoding costs 43 ns more for each append to a backup.

[docs/compatibility.md](../docs/compatibility.md) has the rules for changing a format.

## The problem

Everything was encoded with `postcard`, in which a field is known only by its position. The messages `Ping` and `Health`
gained fields while the wire version stayed at 3. So coordinators that were upgraded from 9aab08c to 39f1c40 accepted
each other's connections, misread each other's messages, and none of them stayed active. No test ran two builds.

## The encoding

| option | a new field costs | verdict |
|---|---|---|
| `postcard`, with a new version for each change | a copy of every old type, or a stop of the whole cluster | what we had; people forget the version |
| `prost` | the field, its twin in a second set of types, and two conversions, since our ids, tuples, addresses and enums with data have no Protobuf form | not built |
| `serde` with names on the wire | nothing | not built: a rename breaks it, and a file's header would outgrow its 128 bytes |
| **`minicbor`** (384319d) | one attribute on the type that we already use | chosen |

The log records in an append still travel behind the encoded message, without a copy. So the encoding's cost is paid
once for a whole batch of writes.

Two things in `minicbor` need care. A missing field is an error unless it is marked `default`, and the tests' samples
catch that. And an unknown variant inside an `Option` is skipped from where decoding stopped, which is right only if
nothing follows it in that `Option`. So new variants within messages must wait for a feature level.

## One number for compatibility

We considered a range of wire versions beside the feature levels. That would have been a second number that says the
same thing. So the handshake carries the range of levels that a build supports, and the wire version covers only the
framing.

The active coordinator does not know which standbys exist. We could have made it keep a list of them with a timeout.
Instead, the command that raises the level asks each coordinator itself. Safety does not rest on that, since a
coordinator that lacks the level stops when it reads the store.

## The samples that tests read

Hand-written samples would miss the next new message, so the samples are taken from simulated runs. Cutting a release
asks the decoder which variants exist, and fails if one of them has no sample. Our first idea for the test was to decode
each sample and encode it again. That cannot notice two fields that have swapped their numbers, so each sample also has
the text of its decoded value.

For files, the sample is a whole cluster's disks after a crash, together with the answers that the cluster gave. That
covers the backups' journal, the log's entries and the layouts of values. It needs no change when the code that reads
them is rewritten.

## What it uncovered

**A mutant had been caught by luck.** The new sizes of messages and journal records changed the course of the
simulator's seeds, and the mutant `SavedReadTrustsReplay` then escaped all 10,000. It had been caught only by seed 8431.
A script catches it now (fffb925).

**A cluster could not come back with every node at a new address.** The test of old files found this. No node was left
to confirm that the old addresses were dead, so each node was refused as a second one of its name. The coordinator now
admits it once the old address has been silent for three heartbeats.

A reviewer found that this fix (e4210f9) was safe, since a wrong verdict only costs a recovery, but that its test had
only one coordinator. With three, the active one heard no answers to its pings. So a standby took over and began the
wait again, until the nodes gave up. And where nodes got each other's addresses, each answered the pings for the other.
Both faults are fixed (301c64d), and tested with real processes.

## Measurements

We sent pipelined `SET`s of 100 bytes to one master among six nodes, with `--durability memory` and 48 connections with
pipelines of 16. The rates are thousands a second, in ten alternating runs on a quiet machine.

| | median | mean | range | time to encode an append and decode its answer | bytes of the two messages |
|---|---|---|---|---|---|
| `postcard`, 0630e08 | 555 | 554 | 496 to 618 | 76 ns | 27 and 19 |
| `minicbor`, 384319d | 565 | 553 | 470 to 609 | 119 ns | 37 and 25 |

The runs show no cost, but their noise is about as large as the 3% that we allow. The direct timing is the better
evidence: 43 ns for each of three backups is under 0.5% of even one client's batch of 16 writes.

For a trial, we cut 0284046 as a release, and a later build added one field to `Append` and one to `Health`. The test
rolled a cluster between the two. We also upgraded eight nodes and three coordinators under 15,000 requests a second, in
16 s. No request failed, the longest wait meanwhile was 23 ms, and none of 1.6 million answers was wrong.
