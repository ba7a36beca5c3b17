# An independent review of edits, names, partitions and expiry

It covered partial updates, aliases, rename, databases, truncate, dropped partitions, expiry and the catalog's archive.
The method was to read each against the others, and then try every suspicion with pymilvus on a local cluster.

## What broke

[Bugs 310 to 315](../bugs/README.md), each where two features meet. The lesson of 310, 311 and 314 is that everything which goes by a name must be listed when names begin to move.

Two smaller faults were fixed too.

- A database and a collection whose names had over 254 characters together failed with an error from the store.
- A backup or export that overlapped the end of a partition's drop could have its rows, under a definition that lacked the partition. This was found by reading, and has no test.

## What held

The [change of model](../../docs/guide/aliases.md#change-the-embedding-model) was followed under traffic for about 45 s, once with each kind of gateway, after those fixes. Five stream nodes were killed and restarted in each run,
one of them during the switch. A relay lost its replies and broke its connections every 3 s, and a field and a partition were added.

| Calls in the two runs | Result |
|---|---|
| 3,701 deletes, deletes by filter and bans, and 6,271 rounds of Bounded reads | No row showed after its takedown, and no other row was lost |
| 4,866 partial updates, each copied with a `write_condition` | No row ended with an older version |
| 3,553 appends across three shards, beside deletes of some of their keys | None was lost, and none applied twice |

## Unsteady tests

The new tests were run with all their processes stopped for 1 to 2 s at random moments. That showed two faults, both mended.

- The failpoint action `pause` sent the process a signal that another thread could take, so its caller ran on. In 5 of 16 runs a gateway switched an alias after it should have stopped. The caller now waits to be continued.
- A change of name that conflicts with an earlier one is stopped if a stall makes it look delayed. The tests repeat such calls.

## Not tried

- The catalog's archive was only read. No way was found for it to hide a takedown without a gap being reported.
- Erasure of expired rows' bytes, skewed clocks, and the retries of any SDK but pymilvus.
