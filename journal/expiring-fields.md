# Fields that expire

**Summary.** A hash keeps its fields' deadlines apart from the fields: a small one in its header, and a large one in a second tree. To expire fields is to
write one time and one count into the header, however many they are. Reclaiming them comes later, a few at a time. A hash without deadlines is stored as before, byte for byte.

## The problem

Games keep buffs and tickets as fields with `HEXPIRE`, and `restore` dropped a whole inventory if one field had a deadline. We had [decided against such fields](large-hashes.md#decided-on-paper), because each read of a page would be a possible write.
Three things had to hold:

- **An expiry is a saved write** (rule: only-saved-is-shown), or the next owner's slower clock would bring a field back.
- **No request's work grows with the hash.** A million fields can be given one deadline, and the first deadline can come when the hash already has a million fields.
- **Nothing is kept only in memory** that a request needs, since keys are served before the replay ends.

## Where the deadlines are

Only the last was built. The others' costs are calculated.

| option | verdict |
|---|---|
| In front of each value, in a new type of hash. | The first `HEXPIRE` rewrites the whole hash. Finding the next field to expire needs an index besides. |
| A flag in each item, and the earliest deadline in each branch. | A change writes one leaf, where ours writes up to three. But items and branches of every type would pay for the check, and `HLEN` would have to visit every leaf that has an expired field. |
| A hidden sorted set beside the hash. | It needs a header and an anchor of its own, and `RENAME`, `COPY`, `DEL` and the check after a loss would each have to keep two collections together. |
| **A second tree in the same pages.** | Every collection already reserves a second root, which the sweeper frees. One tree holds both directions, since no deadline has the top bit: deadline to name below it, and name to deadline above. Chosen. |

The price is memory. A large hash stores the name of a field with a deadline three times, and a small one twice.

## What an expiry writes

| option | verdict |
|---|---|
| Whoever opens the hash deletes all that has expired. | It is the simplest. But after a common deadline an `HGET` would become a job that runs for seconds. |
| A request deletes only the fields that it names. | Valkey does about that, and its `HLEN` and `EXISTS` count expired fields. Ours must be linearizable. |
| **The header records up to when fields have expired, and how many that is.** | The tree's counts give that number in one descent. Until they are reclaimed, a read also looks up its field's deadline. Chosen. |

The header also has the last deadline, and a bit for "every field has one". Such a key simply expires then, and its pages are freed like those of any deleted collection.

The log indexes these hashes by when they are due, as it sees their entries written or replayed. That index serves only the sweeper. A write that sets deadlines also reclaims two expired fields for each, so one busy hash cannot outrun it.

## What is left

- `HRANDFIELD` draws by rank, so it first reclaims all expired fields. After a mass expiry that makes it a job.
- So does a deadline that is earlier than fields which have expired and are not reclaimed. That takes a clock which has gone back.
- The index takes about 30 bytes for each such hash, outside `--memory`.
- The aim of Valkey's speed is not shown to be met. One short run of `scatterback-bench compare changes`, with a development build on three busy cores, gave a third to all of its rate. No release build has been measured.
