# The parts of a snapshot held halves of transactions, and no snapshot was of one instant

**State:** fixed, from feature level 8 on. It covers K20, K26 and W5.

**Who found it.** The manual admitted the first. An independent audit found the second.

**How it showed.** One client moved coins between 100 pairs of keys, and another incremented 16 keys in turn. With release 0.4.0, three parts that ran together had all 100 pairs torn, in three runs of three, and `restore --dry-run` approved them.
Two of three whole snapshots had an increment without the one before it.

**Cause.** Each part found a cut of its own, and that cut ended each master wherever a round had found it.

**Fix.** The rule [`snapshots-share-an-instant`](../../docs/rules.md#snapshots-share-an-instant). [instants.md](../instants.md) has the options and the cost. The same six runs then had no torn pair and no write out of order, also when the node at which the parts meet was killed.

The manifest and the RDB file of a part both name its cut. `restore` refuses different names within a folder, among files that are named one by one, and between such a file and the manifests beside it.
At level 7 each part gets a random name. Parts of earlier releases have none, and are loaded as before, since nothing in them says whether they are torn. So at level 8 a node refuses to be followed by such a part.

**What remains.** Separate commands on separate machines, each with one file and no other part's manifest, cannot compare cuts. Functions are read just after the instant.

**Tests.** `parts_in_separate_folders_show_one_instant_and_do_not_mix_with_later_ones` on real processes, `a_hold_hides_later_writes_from_everybody_until_it_is_ended` in the client port, and those of `meeting.rs`.
The simulator has `nor_does_one_that_ends_at_an_instant_and_its_holds_harm_no_request`, with the mutant `InstantIgnoresVerdicts`.
