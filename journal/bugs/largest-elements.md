# Elements that were within the documented limit were refused

**State:** partly fixed.

**How it showed.** A list took elements of at most 1,048,571 bytes, although the error and the documents named 1,048,576.

**The cause.** The limit is that of a value in the log. An element shares its value with a byte for the type and two lengths, and with its score or its id.

**The fix.** The error mentions the header, and [the documents](../../docs/commands.md#limits) give it for each type. We did not raise the limit, because nodes of earlier releases would refuse to rewrite such an element's page.

**The test.** `the_largest_elements_are_those_that_the_documents_name` tries each type at its limit and one byte over, in a new key and beside others. It needs the new error.

**The cost.** The error's text is longer, and begins as before.

## What is still open

A branch of a sorted set holds the prefixes that tell its children apart, and takes four children however long those are. If members with one score share a prefix of about a third of the limit, the branch can be too large for the log.
Twelve members of 300,000 bytes that differed in their last byte were all taken. Of 400,000 bytes three were taken, of 600,000 two, and of the largest size one. Sets took all twelve.
A removal can join branches, and was refused too: 291 times in 60 random sets with segments of 64 KiB. `DEL` worked on each of those sets.

The tests are `known_bug_a_sorted_set_refuses_members_that_share_a_score_and_a_huge_prefix` and `known_bug_a_sorted_set_refuses_a_removal_among_members_with_huge_prefixes`.
No fix has been tried. One would be to cut a branch by its true size, down to two children.
