# Formats that can change

**Summary.** Messages, store records and file headers are now CBOR with a number on each field (`minicbor`), so a build can
add a field without breaking the one before. Anything that an older build cannot ignore waits for a *feature level* in the
map, which an operator raises after an upgrade. Tests roll a real cluster from the last release, and read each release's
messages and files. [docs/compatibility.md](../docs/compatibility.md) has the rules.

## The problem

Everything was encoded with `postcard`, in which a field is known only by its position. `Ping` and `Health` gained fields
while the wire version stayed at 3. So coordinators that were upgraded from 9aab08c to 39f1c40, as the manual said,
accepted each other's connections and misread each other's messages, and none of them stayed active. No test ran two builds.

## The encoding

| option | a new field costs | verdict |
|---|---|---|
| `postcard`, with a new version for each change | a copy of every old type, or a stop of the whole cluster | what we had; people forget the version |
| `prost` | the field, its twin in a second set of types, and two conversions, since our ids, tuples, addresses and enums with data have no Protobuf form | not built |
| `serde` with names on the wire | nothing | not built: a rename breaks it, and a file's header would outgrow its 128 bytes |
| **`minicbor`** (384319d) | one attribute on the type that we already use | chosen |

The records of an append still travel behind the encoded message, without a copy. So the encoding's cost is paid once for
a batch of writes.

Two things in `minicbor` need care. A missing field is an error unless it is marked `default`; the fixtures catch that. And
an unknown variant inside an `Option` is skipped from where decoding stopped, which is right only if nothing follows it in that
`Option`. So new variants within messages wait for a level.

## One number for compatibility

We considered a range of wire versions beside the feature levels. It would have been a second number that says the same
thing. So the hello carries the range of levels, and the wire version covers only the framing.

The active coordinator does not know which standbys exist. Rather than have it keep a list with a timeout, the command that
raises the level asks each coordinator itself. Safety does not rest on that, since a coordinator that lacks the level stops when it reads
the store.

## The fixtures

Hand-written samples would miss the next message, so the samples are taken from simulated runs. Cutting a release asks the
decoder which variants exist, and fails if one has no sample. A first idea was to decode each sample and encode it again. That
cannot notice two fields that have swapped their numbers, so each sample also has the text of its value.

For files, the fixture is a whole cluster's disks after a crash, with the answers that it gave. That covers the journal, the
entries and the layouts of values, and needs no change when the code that reads them is rewritten.

## What changed by the way

The new sizes of messages and journal records changed the course of the simulator's seeds, and the mutant
`SavedReadTrustsReplay` then escaped all 10,000. It had been caught only by seed 8431. A script catches it now (fffb925).

The test of old files found that a cluster could not come back with every node at a new address. No witness was left to
have the old addresses declared dead, so each node was refused as a second one of its name. The coordinator now admits it
once the old address has been silent for three heartbeats.

## Measurements

Pipelined `SET`s of 100 bytes to one master among six nodes, with `--durability memory` and 48 connections of depth 16. Ten
alternating runs on a quiet machine, in thousands a second:

| | median | mean | range | encoding an append and decoding its answer | their bytes |
|---|---|---|---|---|---|
| `postcard`, 0630e08 | 555 | 554 | 496 to 618 | 76 ns | 27 and 19 |
| `minicbor`, 384319d | 565 | 553 | 470 to 609 | 119 ns | 37 and 25 |

The runs show no cost, but their noise is about as large as the 3% that we allow. The direct timing is the better evidence:
43 ns for each of three backups is under 0.5% of even one client's batch of 16 writes.

For a trial, 0284046 was cut as a release, and a later build added a field to `Append` and one to `Health`. The test rolled
between the two. Eight nodes and three coordinators were also upgraded under 15,000 requests a second, in 16 s. No request
failed, the longest wait meanwhile was 23 ms, and none of 1.6 million answers was wrong.
