# What a ban looks like to a client, and compare-and-set

[The ledger](../log/bans.md) says how bans are kept. This entry has the choices that callers see.

## A batch with one banned key

A queue consumer sends a hundred edits, and one is of a banned listing. The batch may span shards, and each shard decides by itself.

| Option | For | Against |
|---|---|---|
| Skip the row and succeed, with `err_index` | No honest row is late | `MilvusClient` does not show `err_index`, so an acknowledged row would be missing |
| Skip the row, and fail | One round trip, and the same result with any shard count | It breaks "atomic on each shard", and every caller must learn a third outcome |
| Each shard refuses its own part | Free | The call ends as "outcome unknown" whenever it spans shards, and which rows were stored depends on their hashes |
| Ask every shard first, then write (chosen) | "Refused" means what it always did | One more round trip, though no sync |
| Keep a Bloom filter of the bans in each gateway, and ask only on a hit | No round trip as a rule | Every gateway reads the whole ledger at each start, and must track gaps in its feeds. Not built |

The check is skipped for a call on one shard, and in a collection with no bans. The leader answers "none banned" from memory, since the write is checked again anyway.
A refusal goes through the log, because a deposed leader might not know of a lift. The cost is in [the ledger's measurements](../log/bans.md#measurements).

The refusal has code 1100, which no SDK retries. It comes before the guard's verdict, so a banned write is not first challenged.

One history made "refused" untrue: a batch applies, its reply is lost, a key is banned, and the SDK resends the batch. Its other rows are stored.
So after a refusal the gateway asks the shards whether the call's fingerprint has applied, and if so reports an unknown outcome. It does not ask if every key is banned.
Nothing of such a call is left, and the commonest check of a ban, inserting the very same row again, should read "refused".

## Lifting by ID

`bans/lift` requires the IDs. Lifting "whatever this key has" is friendlier, but a proxy could deliver that request after the next ban, which is the class of bug that bans exist to end.
The command line looks the IDs up first, and then sends them.

A ban that is resent after its own lift is the mirror case. The leader deletes only the keys that are banned once the write's records count, so the relisted row stays, and the call fails.
A second ban of a banned key is always logged. Treating it as done would let a lift that raced it remove both.

## Bans by filter are still guarded

The plan was that no ban is ever challenged. That is right for keys. A resent ban by filter, though, would ban for good the rows that were listed after its first attempt.
It therefore takes the path of a delete by filter, with its check for misspelt fields, and is challenged only if an identical call has already run to its end.

## The property

A gateway that has lost its leases may not know that `tidewater.deletes_are_bans` has been set, and would confirm a plain delete. Shards could have refused deletes from
an older epoch, but that would fail honest deletes at every change of index. Instead the gateway looks again once the shards have answered, since their replies carry the epoch,
and repeats the call as a ban. A delete by filter looks after each scan, before it deletes, because a filter cannot find a row that has gone.

## The Go client's transport

Milvus's protocol has no call for bans, and the client has only gRPC connections. A `.proto` of our own would need a generator, and an HTTP client would need its own failover.
Four extra methods carry the REST bodies in a `BytesValue`, so there is one implementation, with one table of permissions.

## Compare-and-set

The existing condition scans the log after the snapshot, and the log is trimmed every two seconds or so. An editor that paused for three would always have failed.
A client's condition therefore uses the tables of recent writes, which every replica keeps anyway, and falls back on the log.
Those tables' index of uncommitted writes had a fault, which a counter with four editors found at once: [bug 282](../bugs/bug-282-retry-in-the-same-entry.md).

The condition goes key by key. All-or-nothing cannot be had across shards, and a race would then end as "outcome unknown", which is useless for a counter.
The third outcome, `partial`, reaches only callers who ask for a condition.

REST replies first gained `session_ts` unconditionally. That changed a reply that the manual prints in full, so a read now asks for it.
