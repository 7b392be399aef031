# What the fixes cost a request

**Summary.** With the default settings, we could measure no cost of [the fixes](bugs/README.md) to reads or writes. With `--durability memory`, a lone `SET` takes 50 µs longer,
pipelined `SET`s are 12% slower, and their 99th percentile is 20 ms instead of 8. `--confirm-lease on` takes a lone `GET` to over 100 µs, so it is not the default.

Four nodes ran on one otherwise idle machine with 32 cores, and `redis-benchmark` sent values of 100 bytes to one master. The two commits took turns, three times each.
Each figure is the median, with the lowest and the highest in brackets. Times are means, and include the client's own. Pipelined means 32 connections with 32 requests each.

| | 3f21284 | 66d3fe3 | 66d3fe3 with `--confirm-lease on` |
|---|---|---|---|
| A lone `GET`, µs | 48 (45–56) | 42 (41–45) | 106 (103–111) |
| A lone `SET`, µs | 514 (485–547) | 489 (467–496) | 533 (518–536) |
| Pipelined `GET`s, thousands a second | 1,445 (1,445–1,482) | 1,452 (1,451–1,470) | 1,085 (1,057–1,168) |
| Pipelined `SET`s, thousands a second | 452 (416–475) | 472 (469–497) | 442 (402–443) |
| `--durability memory`: a lone `SET`, µs | 131 (123–145) | 182 (179–201) | |
| `--durability memory`: pipelined `SET`s, thousands a second | 604 (585–632) | 533 (524–539) | |
| `--durability memory`: their 99th percentile, ms | 8.1 (7.6–8.7) | 19.8 (19.1–20.5) | |

The default's figures include the limit on a request's processor time, the notes of heads, and the store's counter in each answer of a backup. We did not measure those one by one.

Two fixes bear on `--durability memory`, and we did not tell their shares apart. [Small writes now go through the disk's thread](bugs/hung-disk.md), and
[a head is synced before its close is confirmed](bugs/memory-mode-loses-old-keys.md).

The proxy, recoveries and the fixes that came after 66d3fe3 were not measured. Each bug's own file gives its cost in availability and formats.
