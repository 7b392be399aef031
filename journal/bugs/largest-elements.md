# Elements that were within the documented limit were refused

**State:** fixed, but for two members of nearly the largest size that share a score and almost all their bytes.

**How it showed.** A list took elements of at most 1,048,571 bytes, although the error and the documents named 1,048,576.

**The cause.** The limit is that of a value in the log. An element shares its value with a byte for the type and two lengths, and with its score or its id.

**The fix.** The error mentions the header, and [the documents](../../docs/commands.md#limits) give it for each type. We did not raise the limit, because nodes of earlier releases would refuse to rewrite such an element's page.

**The test.** `the_largest_elements_are_those_that_the_documents_name` tries each type at its limit and one byte over, in a new key and beside others. It needs the new error.

**The cost.** The error's text is longer, and begins as before.

## Members of a sorted set with huge prefixes

**How it showed.** Of twelve members with one score that differed in their last byte, three were taken at 400,000 bytes, and two at 600,000. A removal was refused too: 291 times in 60 random sets with segments of 64 KiB.

**The cause.** A branch holds the prefixes that tell its children apart, and took four children however long those were. So it could be too large for a value of the log. A removal could join two branches into such a one.

**The fix.** A branch is cut until its true size fits a value, down to two children. Branches are joined only if their prefixes take at most an eighth of a value ([`node.rs`](../../crates/keyspace/src/tree/node.rs)).
The format has not changed, and earlier releases already write branches with one or two children.

**The tests.** `a_sorted_set_takes_members_that_share_a_score_and_a_huge_prefix` and `a_sorted_set_allows_every_removal_among_members_with_huge_prefixes` were expected failures. `members_with_huge_prefixes_keep_their_order` checks ranks.

**The cost.** Trees with such prefixes are deeper.

**What remains.** A split can write such a prefix at every level, and one request may write only one segment. We added 150 members in rising, falling and random order, and removed them again. No removal was refused. So many were taken before the first refusal, in the worst order:

| bytes of each member | with segments of 8 MiB | of 4 MiB |
|---|---|---|
| 400,000 | all | 31 |
| 600,000 | 42 | 6 |
| 1,048,400 | 8 | not tried |
| 1,048,563 | 1, since the prefix and the branch's header exceed a value | not tried |

A branch would have to refer to a long prefix in place of holding it, which earlier releases could not read.
[Long requests](../jobs.md) have since lifted the limit of one segment (`a_sorted_set_takes_many_members_that_share_a_score_and_a_huge_prefix`). At 87fcd747, real nodes took all 60 members of 600,000 bytes that we tried, and all 12 of 1,048,400.
Only the last row remains (`known_bug_two_of_the_largest_members_cannot_share_a_score_and_all_but_one_byte`).

**Attacked.** Over a million random additions and removals of ordinary and huge members were checked against a model, with segments of 4 KiB, 64 KiB and 8 MiB, and with a recovery in each run. No answer was wrong, no removal was refused, and no page was left.
Nor was a removal refused when we added and removed one member hundreds of times, so that the tallies on its path were folded. With the two small sizes, 14 of 346,000 additions of an ordinary member to such a set were refused.
Lists, sets, hashes and sorted sets with prefixes of up to 3 kB gave the same log, byte for byte, as before the fix.
Real nodes of `be3a1d5` read and changed the new trees, and this build then read and emptied them. That release refused 232 of 568 removals in them with the same error, so its limit returns after a rollback.
