# A pipeline that is refused in part

## The problem

During a slow replay, a node held a request for 100 ms, answered `-TRYAGAIN`, and ran the next. That spared the healthy keys on a shared connection. But stock clients retry by themselves, and report success:

- redis-py and ioredis send the refused command again. `DEL k` and then `SET k new` left `k` deleted.
- go-redis sends the whole batch again if its first command was refused, and so ran the others twice.

Valkey refuses a single key only with `-MOVED`, which it repeats for the rest of the slot's commands. So the libraries never met this.

## The options

| option | why not |
|---|---|
| An error that no library retries | Applications would see errors in every slow replay, and their own retries would still change the order. |
| Refuse the slot's later commands too | go-redis still repeats those of other slots. |
| Refuse after 100 ms, with all later writes | It is right, but each slow fetch fails the healthy writes too. And each refusal has a race, which is described below. |
| Hold without a limit | go-redis times out after some seconds, and repeats a batch that has partly run. |
| Close the connection | The same. |
| **Hold for 2 s, and then refuse the slot's later commands and all later writes** (602549fa) | This is the choice. |

The refusal stands for what the client has sent before it can have seen it: all that is read until the refusal leaves, and the rest of a full socket.
`-MOVED`, `-OOM`, `-UNAVAILABLE` and `-LATE` do the same for their slot, since their causes can pass between two commands. Proxies and the Rust client order their own retries, and opt out with `CLIENT NO-HOLD ON`.

## The results

These are wrong keys among those whose calls all succeeded, with 16 callers that connect after the crash, and a replay at 2 MB/s. Each is one run.

| client | 72ec694d | now | 72ec694d, seeks of 8 ms | now |
|---|---|---|---|---|
| redis-py | 17 of 27,540 | 0 of 37,260 | 358 of 5,520 | 0 of 5,160 |
| ioredis | 113 of 30,300 | 0 of 36,360 | 1,492 of 6,840 | 0 of 5,580 |
| go-redis | 128 of 41,160 | 0 of 32,220 | 44 of 240 | 0 of 4,680 |

Holding alone did that, since no request was refused.

**A wrong guess.** We then forced refusals, with seeks of 20 ms and 200 callers. redis-py and go-redis had no wrong key, but ioredis had 2,300 of 12,000, although both commands of each pair were refused.
It sends each command that got `-TRYAGAIN` to a random node, and follows the redirection from there, so the two race. Refusing in order is therefore not enough: at most one of them may be retried.
Those behind a slot's first `-TRYAGAIN` now get `-UNAVAILABLE`, which means no effect too, and which no library retries. A `-MOVED` to the node itself would keep the order, but some clients take that for a fault.
In the same scene ioredis then had 0 wrong of 8,860 and 0 of 20,489. That scene is an overload, and the callers see it: ioredis got 21,000 to 39,000 errors, and in one run every batch of go-redis had one.

## The costs

- On a shared connection, healthy keys wait behind a held one for as long as its fetch takes, and for 2 s at most.
- A loader that never pauses has the rest of its writes refused after one `-TRYAGAIN`.
- A node cannot see where a batch ends. A command that is still on the network when the refusal leaves looks like a retry, and runs. After a hold of 2 s the batch has long arrived, but not always after a refusal at once.

## A second reader's attacks

- **`-OOM` spread to reads and deletions.** With 100 callers of ioredis on one slot of a full node, 76% of the `GET`s and 82% of the `DEL`s got it. Release 0.1.0 served them all. No library retries that error, so it no longer stops what is behind it (abcf03b0).
- **Moves, crashes and pauses showed no error.** The same callers made 134,000 calls through two drains, and 388,000 through a crash and two pauses. When a node closes a connection, ioredis sends its commands again in any order, which left 7 and 41 keys wrong in two runs, and 10 with 0.1.0.
- **Proxies and the Rust client of 0.1.0** send `CLIENT NO-HOLD ON` too, so nothing changes for them.
- **Holding seems to delay a recovery's newest keys.** In a small, cold recovery on three busy cores, a probe of one fresh key in each slot ended after 386, 418 and 510 ms, and with 0.1.0 after 339, 120 and 219 ms. The other figures were alike, and no answer was wrong. We guess that probes waited behind a held one. It needs measuring on a quiet machine.
