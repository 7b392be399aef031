# A short manual

**Summary.** At 72ec694d the README had 48 kB, of which 38 were known issues, and the users' pages had 197 kB. The documents named old commits 69 times, and gave no figure for a read's latency. Each bug had added its sentence
to whichever page was nearest. The README now has under 6 kB, each page answers one question, and the lists that used to go stale are generated.

## Where the facts went

We wanted to lose no fact that was still true, and three places could take what a newcomer does not need.

| option | for | against |
|---|---|---|
| the journal | It needs no upkeep. | It describes past commits, so a limit that is moved there goes wrong unnoticed. |
| comments in the code | They change with the code. | Someone who writes a client does not read our source, and many facts span crates. |
| pages for developers | They can be looked up, and the users' pages can link to them. | They still need upkeep. |

We chose the last for whatever describes the present: [docs/internals.md](../docs/internals.md), [docs/store.md](../docs/store.md) and [testing/README.md](../testing/README.md).
History went to [changes-up-to-0.1.0.md](changes-up-to-0.1.0.md) and [unexplained-delays.md](unexplained-delays.md). The exact conditions of each known issue were already in [bugs/](bugs/README.md).

To find what had been dropped, a script listed every name in backquotes and every quantity of the old pages that the new ones lacked. That and a second reading brought back some twenty facts, such as the full text of the proxy's two errors.
The script cannot find a dropped sentence that has neither a name nor a number.

## The generated lists

- **Flags** come from the parser's own description, so their test needs a build of the program.
- **Metrics** come from the source of the calls that export them. A scrape would miss those that appear only with racks or after a recovery. Reading source can miss a call of a new shape, so a test on real processes checks that every metric which it scrapes is in the list.
- **Expected failures** are matched with the known issues by a comment at the end of each issue's line. An attribute on each test would have kept the text beside the code, but most issues have several tests in several crates, and their order of severity would have had no home.
  The list has no counts or line numbers, and git merges it as a union, since nearly every fix changes it.

## What we got wrong

We expected to label the figures as those of release 0.1.0. But the measurements that this repository's commands had made were all of earlier commits, so the first version of [docs/figures.md](../docs/figures.md) had to say that. `scripts/figures` now repeats the README's table in one command.
