# Reads behind a write that had timed out were refused

**State:** fixed. It was in no release.

**Found by** an independent test of [the fix a1c940ee](timeouts-one-by-one.md), with the script `reads_behind_refused_write`.

**How it showed.** With three of four machines up, a client pipelined a writing script and 60 `GET`s through the proxy. 19 got `-UNAVAILABLE`, although their master served reads.

**Cause.** That fix took a master for silent once any request had timed out there. But this one had only refused a write.

**Fix.** Outside its own slots, a timeout bars only requests of its own kind: reads, writes or messages.

**Cost.** At a master that really is silent, one request of each kind gets an attempt.

**Test.** `a_master_that_refuses_writes_is_still_asked_for_reads_and_messages`.

**An independent test of the fix** found that a mixed pipeline at a silent master gets several attempts for each kind (`silent`). With a timeout of 4 s, its last answer took 24.6 s, against 8 s before the fix. By reading, one kind's entry lapses during another's attempt. That is open.
