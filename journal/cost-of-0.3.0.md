# What release 0.3.0 costs

**Summary.** The freeze after a silent failure fell from 409 ms in 0.1.0 to 95 ms, and a crash's is level. After a crash, a burst of thousands of keys is back later: 116 ms against 75.
A direct read still takes twice as long as in 0.1.0, [as it did in 0.2.0](cost-of-0.2.0.md). We wanted a median over 100 faults, and do not have one.

## Method

Release 0.1.0 is 72ec694d, and 97c73b1c stands for 0.3.0. Later commits were not compared.
The two took turns, three times each and with no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each run had the first three commands of `scripts/figures`, from that commit's release build. We did not measure memory.

The host disturbed runs 1 and 2: the machine's processors waited over 130 s for it in each. **We discount both.** The others waited 7 to 21 s, where the runs for 0.2.0 waited about 1 s, so do not compare these figures with those.

## Medians

| | 0.1.0 | 0.3.0 | 0.1.0 with run 1 | 0.3.0 with run 2 |
|---|---|---|---|---|
| lone `GET`, median µs | 56 (52–61) | 121 (102–128) | 59 (52–65) | 118 (101–128) |
| the same through the proxy | 83 (75–95) | 84 (81–90) | 88 (75–106) | 86 (81–90) |
| lone `GET`, p99 µs | 157 (116–180) | 237 (221–266) | 163 (116–261) | 242 (221–353) |
| the same through the proxy | 223 (197–241) | 219 (183–229) | 226 (197–722) | 227 (183–343) |
| lone `SET`, median µs | 602 (497–731) | 528 (489–692) | 613 (497–1,042) | 591 (489–708) |
| the same through the proxy | 687 (667–806) | 747 (596–978) | 748 (667–1,078) | 783 (596–1,033) |
| pipelined `GET`s, thousands a second | 947 (780–1,073) | 674 (617–729) | 804 (751–1,073) | 631 (514–729) |
| the same through the proxy | 692 (647–844) | 650 (598–800) | 666 (579–844) | 659 (577–800) |
| pipelined `SET`s, thousands a second | 397 (349–444) | 389 (366–437) | 392 (317–444) | 367 (318–437) |
| the same through the proxy | 187 (163–212) | 185 (159–200) | 176 (155–212) | 178 (144–200) |
| pipelined `SET`s to one slot, thousands a second | 424 (371–479) | 416 (358–464) | 422 (371–479) | 414 (358–464) |
| the same through the proxy | 317 (244–360) | 347 (334–367) | 292 (235–360) | 343 (247–367) |
| bare loopback round trip, µs | 39 (32–41) | 39 (33–52) | 38 (32–51) | 39 (33–52) |
| crash: any key answers, ms | 40 (36–44) | 37 (36–37) | 44 (36–62) | 37 (36–110) |
| crash: thousands have answered, ms | 75 (74–76) | 116 (112–119) | 76 (74–118) | 119 (112–175) |
| crash: worst wait of other keys, ms | 26 (25–26) | 38 (36–40) | 26 (25–35) | 40 (36–78) |
| crash: death declared, ms | 3 (2–3) | 4 (3–4) | 2 (2–3) | 4 (3–8) |
| crash: log proven complete, ms | 9 (8–10) | 7 (6–7) | 8 (7–10) | 7 (6–14) |
| crash: directories loaded, ms | 28 (25–31) | 22 (19–25) | 31 (25–42) | 25 (19–59) |
| crash: all in memory, ms | 788 (786–790) | 790 (788–791) | 790 (786–814) | 791 (788–959) |
| silence: any key answers, ms | 409 (402–415) | 95 (91–99) | 415 (402–434) | 94 (91–99) |
| silence: thousands have answered, ms | 448 (446–450) | 132 (127–136) | 450 (446–509) | 136 (127–156) |
| silence: worst wait of other keys, ms | 48 (26–69) | 45 (39–50) | 48 (26–69) | 50 (39–67) |
| silence: death declared, ms | 364 (362–365) | 53 (52–54) | 365 (362–373) | 52 (46–54) |
| silence: log proven complete, ms | 368 (365–371) | 57 (56–57) | 371 (365–376) | 56 (48–57) |
| silence: directories loaded, ms | 394 (386–402) | 66 (66–66) | 402 (386–420) | 66 (60–66) |
| silence: all in memory, ms | 1,142 (1,135–1,148) | 828 (822–834) | 1,148 (1,135–1,284) | 834 (822–1,028) |

- **After a crash, the burst and the other keys' worst wait were worse in all three pairs.** We did not look for the cause.
- Of a silent freeze's 95 ms, the verdict takes 53, the proof 4 and the directories 9. The last 29 pass before the client's sample of cold keys has been read and written.
- The ranges of writes, and of requests through the proxy, overlap. We claim no change in them.

## Every run

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| commit | 72ec694d | 97c73b1c | 72ec694d | 97c73b1c | 72ec694d | 97c73b1c |
| the processors' wait for the host, s | **136.3** | **147.6** | 20.8 | 7.5 | 11.5 | 13.6 |
| seconds for the run | 123 | 111 | 105 | 108 | 105 | 102 |
| lone `GET`, median µs | 59, 65, 61 | 127, 106, 101 | 61, 52, 53 | 124, 102, 104 | 54, 58, 60 | 128, 125, 118 |
| the same through the proxy | 106, 91, 88 | 87, 82, 89 | 90, 84, 75 | 82, 82, 89 | 77, 95, 81 | 90, 86, 81 |
| lone `GET`, p99 µs | 182, 261, 206 | 268, 353, 241 | 144, 163, 180 | 232, 221, 242 | 116, 157, 157 | 221, 266, 256 |
| the same through the proxy | 722, 274, 252 | 343, 240, 249 | 226, 226, 220 | 183, 217, 220 | 197, 241, 208 | 227, 229, 214 |
| lone `SET`, median µs | 947, 1042, 771 | 599, 696, 708 | 513, 731, 610 | 591, 489, 534 | 497, 593, 613 | 522, 496, 692 |
| the same through the proxy | 1078, 815, 1007 | 884, 967, 1033 | 748, 806, 667 | 663, 596, 774 | 691, 677, 682 | 978, 783, 720 |
| pipelined `GET`s, thousands a second | 754, 751, 755 | 532, 514, 579 | 804, 780, 964 | 631, 729, 669 | 1034, 929, 1073 | 617, 679, 725 |
| the same through the proxy | 579, 623, 737 | 659, 577, 723 | 666, 718, 647 | 800, 610, 635 | 727, 844, 649 | 664, 598, 730 |
| pipelined `SET`s, thousands a second | 358, 317, 392 | 359, 326, 318 | 399, 349, 395 | 437, 407, 371 | 444, 388, 422 | 367, 409, 366 |
| the same through the proxy | 168, 155, 172 | 144, 163, 148 | 184, 163, 212 | 200, 184, 186 | 198, 189, 176 | 159, 186, 178 |
| pipelined `SET`s to one slot, thousands a second | 395, 430, 389 | 394, 402, 416 | 422, 371, 416 | 358, 414, 449 | 426, 425, 479 | 464, 392, 418 |
| the same through the proxy | 239, 235, 292 | 294, 247, 267 | 275, 244, 309 | 349, 367, 343 | 355, 325, 360 | 347, 334, 346 |
| bare loopback round trip, µs | 37, 36, 51 | 37, 47, 45 | 39, 41, 32 | 37, 42, 39 | 34, 38, 41 | 33, 52, 39 |
| crash: any key answers, ms | 62 | 110 | 44 | 36 | 36 | 37 |
| crash: thousands have answered, ms | 118 | 175 | 76 | 112 | 74 | 119 |
| crash: worst wait of other keys, ms | 35 | 78 | 26 | 36 | 25 | 40 |
| crash: death declared, ms | 2 | 8 | 3 | 4 | 2 | 3 |
| crash: log proven complete, ms | 7 | 14 | 10 | 7 | 8 | 6 |
| crash: directories loaded, ms | 42 | 59 | 31 | 19 | 25 | 25 |
| crash: all in memory, ms | 814 | 959 | 790 | 788 | 786 | 791 |
| silence: any key answers, ms | 434 | 94 | 415 | 91 | 402 | 99 |
| silence: thousands have answered, ms | 509 | 156 | 450 | 127 | 446 | 136 |
| silence: worst wait of other keys, ms | 48 | 67 | 26 | 39 | 69 | 50 |
| silence: death declared, ms | 373 | 46 | 365 | 52 | 362 | 54 |
| silence: log proven complete, ms | 376 | 48 | 371 | 56 | 365 | 57 |
| silence: directories loaded, ms | 420 | 60 | 402 | 66 | 386 | 66 |
| silence: all in memory, ms | 1284 | 1028 | 1148 | 834 | 1135 | 822 |

Every command succeeded. In the twelve recoveries, no request failed or got a wrong answer, and no living node was declared dead.

## Runs that the host spoiled

These are of 9c246afe, on another such machine. The host disturbed them far more, so we discount their times, and they were not repeated.

**Many faults.** We ran `recovery --fault FAULT --nodes 8 --size 20MB --warm-up-seconds 1` for 201 s, in which the processors waited 913 s for the host. Only ten faults fitted.
The median freeze was 108 (64–193) ms for seven silent failures, and 26 (23–112) ms for three crashes. No request failed, and no living node was declared dead. The times are in ms.

| fault | death declared | any key answers | thousands have answered | worst wait of other keys |
|---|---|---|---|---|
| silence | 110 | 184 | 451 | 172 |
| crash | 8 | 112 | 382 | 149 |
| silence | 52 | 108 | 222 | 91 |
| silence | 74 | 193 | 434 | 179 |
| crash | 1 | 26 | 128 | 49 |
| silence | 50 | 120 | 320 | 73 |
| silence | 48 | 65 | 142 | 54 |
| crash | 3 | 23 | 137 | 51 |
| silence | 50 | 93 | 183 | 42 |
| silence | 45 | 64 | 178 | 49 |

**A crash among 100 nodes, at 75,000 requests a second from a stock client, failed five of its limits.** The host withheld 31% of the CPU time, and the load's generator was itself 1.7 s late at the median. None of 8 million answers was wrong, and no living node was declared dead.

| | seen | allowed |
|---|---|---|
| a sample of keys back, ms | 3,106 | 120 |
| all keys back, ms | 2,490 | 250 |
| all in memory, ms | 4,432 | 1,200 |
| other keys' longest wait, ms | 1,821 | 150 |
| requests a second | 53,034 | at least 67,500 |

**Four workloads in which a machine goes dark did not start**, because this machine lacked `nft`.
