# A test that stalled the disks with a rate that is now refused

`a_read_waits_neither_for_half_a_value_nor_for_an_unsaved_write` kept a write of 16 KiB unsaved with `CONFIG SET disk-rate 100`. That is [now refused](../bugs/misread-settings.md), and the least rate is 20 kB a second.

The test now uses that rate, a write of 1 MB, and segments that take such a value as one entry. The write stays unsaved for 50 s, where it was 160 s.
The checks are the same: a read is answered while the write is in the log and has no reply. If the write were saved too soon, the test would fail, and not pass.

## A second reading

As strict. The cluster keeps its fixed slots and its failure timeout of 1 s, and the write must still have no reply when the read has its own. A read that waited for it would fail that.
