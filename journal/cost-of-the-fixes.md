# What the fixes cost a request

**Summary.** With the default settings, we could measure no cost of the first hundred [fixes](bugs/README.md) to reads or writes. [The later ones](#the-later-fixes-and-the-proxy) cost more, above all to writes of several keys. [With all of them](#after-release-be3a1d5), pipelines are 12 to 21% slower at a node, and 22 to 26% through the proxy. With `--durability memory`, a lone `SET` takes 50 µs longer,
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

## The later fixes, and the proxy

The set-up was the same, with the default settings. The machine was less steady, and the first run of 3f21284 was slow throughout. Only the `MSET`s of ten keys and the proxy's pipelined `GET`s have ranges that do not overlap.
But nearly every median is worse, so there is probably a smaller cost to the others too.

| | 3f21284 | ff96e6d |
|---|---|---|
| A lone `GET`, µs | 51 (48–70) | 63 (58–69) |
| A lone `SET`, µs | 518 (518–873) | 624 (581–754) |
| Pipelined `GET`s, thousands a second | 1,137 (925–1,354) | 1,093 (915–1,183) |
| Pipelined `SET`s | 404 (275–424) | 356 (342–370) |
| Pipelined `MSET`s of two keys | 302 (254–319) | 237 (237–287) |
| Pipelined `MSET`s of ten keys | 104 (70–108) | 58 (52–62) |
| Pipelined `ZADD`s to one large set | 56 (52–67) | 54 (54–60) |
| Pipelined `HSET`s to one large hash | 147 (108–148) | 132 (111–142) |
| Through the proxy: a lone `GET`, µs | 86 (77–98) | 90 (78–98) |
| Through the proxy: a lone `SET`, µs | 685 (676–809) | 838 (722–846) |
| Through the proxy: pipelined `GET`s, thousands a second | 981 (864–1,342) | 826 (722–859) |
| Through the proxy: pipelined `SET`s | 245 (176–274) | 192 (190–232) |

An `MSET` now [ties its keys together](bugs/torn-transactions.md). Each bug's own file gives its cost in availability and formats.

The last fixes added system calls to connections and to the proxy's pipelines. In these runs all ranges overlap. The medians suggest that the proxy is 6 to 15% slower.

| | 3f21284 | fcd18ff |
|---|---|---|
| A lone `GET`, µs | 51 (51–60) | 49 (46–53) |
| A lone `SET`, µs | 476 (465–502) | 458 (452–522) |
| Pipelined `GET`s, thousands a second | 1,521 (1,224–1,663) | 1,475 (1,318–1,552) |
| Pipelined `SET`s | 494 (406–523) | 486 (411–523) |
| Through the proxy: a lone `GET`, µs | 66 (66–83) | 76 (75–81) |
| Through the proxy: a lone `SET`, µs | 602 (492–684) | 656 (605–668) |
| Through the proxy: pipelined `GET`s, thousands a second | 1,479 (1,197–1,480) | 1,351 (1,229–1,391) |
| Through the proxy: pipelined `SET`s | 293 (275–295) | 275 (259–295) |

A thousand nodes on one machine [need about a quarter more processor time](bugs/thousand-on-one-machine.md).

On nodes that are 70% full, writes under `--durability memory` [pay much more](workloads-after-the-fixes.md#churn).

## After release be3a1d5

Nodes and proxies now [order later writes behind a departed client's](bugs/precedence.md), which adds a system call to each turn of a node that reads. The set-up was the same, with the default settings.
These figures are for all the fixes together. The ranges overlap only for the lone `GET`s and the proxy's lone `SET`.

| | 3f21284 | f1c3988f |
|---|---|---|
| A lone `GET`, µs | 43 (43–46) | 49 (44–53) |
| A lone `SET`, µs | 444 (417–446) | 538 (512–586) |
| Pipelined `GET`s, thousands a second | 1,982 (1,969–1,983) | 1,722 (1,534–1,807) |
| Pipelined `SET`s | 489 (437–518) | 405 (396–423) |
| Through the proxy: a lone `GET`, µs | 75 (63–89) | 77 (72–81) |
| Through the proxy: a lone `SET`, µs | 539 (502–637) | 685 (583–692) |
| Through the proxy: pipelined `GET`s, thousands a second | 1,234 (1,044–1,347) | 943 (891–952) |
| Through the proxy: pipelined `SET`s | 324 (265–340) | 251 (234–260) |

The last fixes have the kernel note the time of each packet. The commits took turns five times each. Pipelines are 12 to 21% slower at a node, and 22 to 26% through the proxy.

| | 3f21284 | c973a552 |
|---|---|---|
| A lone `GET`, µs | 53 (50–55) | 59 (52–68) |
| A lone `SET`, µs | 485 (431–504) | 514 (464–612) |
| Pipelined `GET`s, thousands a second | 1,380 (1,263–1,549) | 1,095 (971–1,251) |
| Pipelined `SET`s | 494 (478–540) | 435 (357–459) |
| Through the proxy: a lone `GET`, µs | 84 (74–97) | 82 (69–93) |
| Through the proxy: a lone `SET`, µs | 534 (519–597) | 689 (598–797) |
| Through the proxy: pipelined `GET`s, thousands a second | 1,159 (1,086–1,272) | 857 (765–947) |
| Through the proxy: pipelined `SET`s | 296 (277–309) | 231 (214–276) |
