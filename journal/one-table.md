# One table of commands, and named states

## The problem

A review of release 0.5.0 counted a dozen files that listed commands by name, so a new command was silently missing from
some. The proxy linked the whole server to read the table, and the Rust client had its own partial copy to avoid that.
68 of the 90 files of `commands` imported each other in one circle. Ten fields of `Session` said what its front request
waited for, and three places each reset another subset of them.

## Where the functions go

The table names each command's function, and that is what tied it to the server.

| option | verdict |
|---|---|
| A second list in `commands`, from names to functions | Not built. It is another list by name, of over 200 lines, and a missing line shows only at run time. |
| A feature of `commands` that leaves the functions out | Not built. Cargo unites features, so the proxy would link them all the same. |
| The table is a macro, which `spec` and `commands` each expand with their own reader | Chosen. A command is one row, and a row without a function does not compile. The price is that `spec` spells paths of crates that it does not link, and that rustfmt leaves the rows alone. |

The commands on data moved to `datatypes`, where a `Call` has 8 fields in place of 24. Scripts, messages and `ONCE` keep the larger `Call`, which
contains the small one and dereferences to it. Borrowing two fields at once then needs `call.data.keys`.

A row can pass constants to its function. That replaced 59 functions of one line. Those that pass a `bool` stayed, since `true` in a row says nothing.

## The columns

They say what a command removes, which key is its destination, at which end it takes or adds, which item to prefetch, whether it is plain or blind,
what kind of script or subscription it has, and whether repeating it does harm. A match on one name stayed where it picks the code for that one command, as in the proxy's session.

`table.rs` in the port's tests draws requests from each usage line, runs them on keys of every type, and compares what has changed with the columns.
Six wrong columns were planted, and it found all six: a missing removal, a missing key, a wrong destination, a wrong end, a plain `EXPIRE` and a blind `GETSET`.
It does not check the columns for prefetching and repeating, nor `RESTORE`. Its first version stopped after 40 accepted requests, before `EXPIRE` had met a list.

Four small things changed, all where two lists had disagreed:

- `PFMERGE` no longer counts as removing elements. Its destination is a string.
- `XADD` counts as trimming wherever `MAXLEN` or `MINID` stands before its `*`. One list looked at three arguments, and another at all, even those of a push.
- The proxy's `HELLO` refuses a bad name before it tries the options after it, as a node does.
- The Rust client finds the first key of every command that the table knows, also of a read that its caller has called a write.

## The states

| what | now |
|---|---|
| the front request | `Front`, which is dropped whole. Its `Stage` is an enum. A job, a trade and a wait stayed fields, because one request can have two of them. |
| holds | One row for each `Cause` in the port's `hold.rs`. The old matches had catch-all arms, so a new cause got some policy unasked. |
| a trade's phase | `Phase`, in place of a flag and two options. A failure stayed a field, since it can come in any phase. |
| appends | `gate::enter` returns the `Pass` that an append needs, and the crate's `clippy.toml` forbids the log's own methods elsewhere. Locks and reservations are still checked by the request alone, since a commit's earlier records have no effect. |

## What it cost

Lines are those under `crates/*/src`. Instructions are callgrind's count for one request, from its bytes to its reply, in the port's test rig with a release build.
Each is the difference from the commit before, over 16,000 requests to 100 keys, sent 16 at a time.

| change | lines | `GET` | `SET` | `ONCE SET` | `HSET` | `RPUSH` | `MSET` |
|---|---|---|---|---|---|---|---|
| before | | 5,417 | 13,915 | 22,489 | 19,847 | 31,744 | 23,222 |
| the two crates | +128 | +28 | +37 | -89 | -72 | -102 | +54 |
| columns, states, rows with constants, and one `HELLO` | -187 | +1 | -72 | -128 | -1,250 | -1,275 | -681 |
| a hash table of names, in place of a binary search | +10 | -121 | -216 | -262 | -222 | -224 | -222 |

The second row gains because each write to a collection used to search its usage line and match its name. The proxy and the Rust client were not counted.
The guess that naming the states would save 200 lines was wrong: it added about 110. The rows with constants paid for that.

To show that the second row changes nothing else, 70 seeds from three ranges were traced at debug level before and after it, with the same simulated clients. All 3.4 million lines were the same.

## Not done: one machine for attempts

The Rust client, the proxy's tasks and the proxy's pipeline still have a loop of attempts each, because the proxy's door and both links were being changed at the same time.
Reading them showed this:

- All three share `Retries`, which decides whether and when to try again. The proxy's two also share `Course`, which has no I/O, so that is the machine to grow.
- `Course` needs the proxy's `Routes`, with its nodes and lanes. The client has addresses, `ASK` and a Valkey's map instead, and must stay `Send`.
- Settling differs in substance. The client asks under `SETTLE` and awaits the abandoned attempt first. The proxy also sends a harmless command under the ticket.
- The client decodes replies and the proxy passes them on, so the machine should see only an error's text.
