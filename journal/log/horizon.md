# A horizon for deletes and calls

## The problem

An independent review measured the [record of last writes](record-of-last-writes.md) at 16 bytes for each written key, deleted key and call. At 60,000 inserts and 15,000 deletes a second
that is 114 GB a day, for ever: 83 of written keys, 21 of deletes and 10 of calls. The contract now limits promise 11 to seven days, or what the operator sets, and promises that space levels off.

## Telling how old a write is

| Option | Verdict |
|---|---|
| Compare its timestamp with the wall clock, as the record of takedowns did | One coordinator whose clock jumps a month forward deletes the whole record. |
| Compare it with the log's newest timestamp | A log follows its replicas' clocks forward and never comes back. |
| Subtract the log's list of gaps | It holds 32 and joins the oldest, so a shard with many elections would stop ageing. Dropped collections have no log. |
| Use the objects' modification times | That is one more wall clock, and copying a bucket resets it. |
| **Count running time on the coordinator's monotonic clock** | Chosen. |

Every ten minutes the coordinator stores a mark, with its count and each collection's sealed frontier. What a mark covers has expired once the newest mark's count is a horizon and a step greater.
A new coordinator counts only from when it first saw the newest mark, so an outage or an election makes records last longer and never shorter. If no coordinator lasts for twenty minutes, nothing expires.

The first sketch had one timestamp in each mark. That is wrong after a jump has been corrected: the old collections' logs stay a year ahead, while new ones begin at the true time.

One case cannot use the frontiers. A name that is dropped and created every night passes its deletes from each collection to the next, and the entries do not say which log stamped them. At the second
inheritance they are dropped by the earlier of two wall clocks: the coordinator's in the expired mark, and the stream node's less the horizon. One forward jump cannot fool both.
It would take two jumps a horizon apart, or logs whose clocks ran behind both, and the entries then go early by that much.

## Expiring runs

| Option | Verdict |
|---|---|
| Drop old entries while merging | The oldest run is merged only when the rest have grown as large, so up to twice the horizon is kept, and an idle shard keeps everything. |
| Rewrite the oldest run at each step | It writes 14 GB a shard every ten minutes. |
| **Let no merge span over a quarter of the horizon, and delete runs whole** | Chosen. It keeps up to 25% more, writes nothing again, and leaves four to eight large runs. An eighth would halve the excess and double those. |

Readers take a missing run for a lost one: they store it again, or suspect every key. So a replica first stores an empty run that covers the expired interval. It needs no new object format, and also
stands for the inherited run, so that a shard does not inherit twice. Lookups ignore expired entries that are still in a run. Without that, a delete could outlive the write that relisted its key.

## Written keys

No takedown depends on them. They show that a deleted key was listed again, and that an upsert which is resent would overwrite a later one.

| Keep | A week at the rates above | What is lost |
|---|--:|---|
| All | 800 to 1,000 GB | Nothing |
| Only those that follow a delete | 218 to 272 GB | Every repeat of an identical upsert is suspected, as in a nightly job that sends unchanged rows |
| Only those that follow any write of the key | | It cannot be built, since telling needs the first write's entry |
| **All for 25 hours, then those that follow a delete** | 304 to 380 GB | A batch that is repeated to the byte after 25 hours to 7 days is suspected of being a retry |

The dropped keys are reported as a gap, which the guard already treats as a conflict, so no retry gets through that did not before. A repeated delete is exempt, since any write that it could undo follows a delete.
The first version computed that gap and never put it in the answer. `TestThinningHidesNoLaterWriteFromARetry` caught it.

## Calls from beyond the horizon

The gateway refuses a write whose send time or retry ID shows that it is older. A shard took any send time over a day old for a wrong clock and ignored it, so a REST upsert that was six days late undid a takedown.
The gateway now dates such a call itself. The shard's rule stays, because it also covers a log whose own clock has jumped. The cost is that a client with no `Connect`, and a clock over a week slow, cannot write.

The first version read the age from the gateway's table of clients, which passed its unit test. REST callers are not in that table, and both tests on real processes failed.

## What else grew for ever

| What | Rate | Now |
|---|---|---|
| A dropped collection's deletes and calls | Its whole record | The coordinator deletes them a horizon after the drop |
| etcd's notices of views | One for each collection | Deleted after the drop ([bug 277](../bugs/bug-277-notices-of-dropped-collections.md)) |
| A ledger's tombstones | One for 64 views, or 675 a day at a view every 2 s | The first four and the last few minutes' are kept |
| A log's records of members | Two for each change | The last 16 changes are kept, and every forced recovery |

Tombstones stop a coordinator that has slept from winning an old view's number. Larger blocks would only slow the growth, and reusing a ring of names needs an overwrite, which the store's interface lacks.
Since blocks are pruned in order, a listing of the newest tombstone says as much as all of them. A publisher now lists where it used to read one, so its safety was meant to rest on no clock. It does need one to [time the listing](../bugs/bug-295-paused-listing-of-tombstones.md).
Readers poll too often for that, at a dozen reads' price on S3, and list once a minute.

Three things still grow, with operators' actions and not with rows: the catalog's short entry for each dropped collection, from which restores warn; an empty object for each forced recovery that lost writes;
and etcd's entry for each node name, until etcd is next rebuilt.

## The soak

    go test -v ./test/soak -timeout 0 -duration 24m -horizon 1m

Eight processes shared four cores with other tests. One shard held 20,000 live rows while 7.2 million were written and deleted, and a second collection was created, filled and dropped every 2 s.
This was one run. Each figure is a mean over four minutes, summed over a role's nodes, and heaps were read after a collection.

| Minutes | 0 to 4 | to 8 | to 12 | to 16 | to 20 | to 24 |
|---|--:|--:|--:|--:|--:|--:|
| Deletes and calls in the store, KB | 5,658 | 6,972 | 6,975 | 6,978 | 6,972 | 6,949 |
| Written keys and logs' records, KB | 5,418 | 6,555 | 6,568 | 6,577 | 6,553 | 6,557 |
| Takedowns, KB | 5,144 | 6,098 | 6,095 | 6,098 | 6,096 | 6,095 |
| Rows and views, KB | 5,075 | 5,573 | 5,551 | 5,524 | 5,579 | 5,492 |
| Objects outside the catalog | 513 | 597 | 548 | 609 | 613 | 525 |
| **The catalog, KB** | 334 | 735 | 1,169 | 1,563 | 1,962 | 2,050 |
| **Its objects** | 119 | 137 | 156 | 168 | 186 | 198 |
| etcd's keys | 22 | 22 | 22 | 22 | 22 | 22 |
| Disk, MB: stream | 117.4 | 123.7 | 123.6 | 123.7 | 123.7 | 123.6 |
| query | 6.0 | 6.2 | 6.1 | 6.2 | 6.1 | 6.1 |
| meta | 16.9 | 17.1 | 17.1 | 17.1 | 17.2 | 17.2 |
| Heap, MB: stream | 101.5 | 128.1 | 130.5 | 133.2 | 133.7 | 135.0 |
| gateway | 146.4 | 148.1 | 148.4 | 148.0 | 149.0 | 149.0 |
| query | 31.6 | 33.6 | 34.0 | 34.3 | 35.1 | 35.0 |
| meta | 10.2 | 11.1 | 12.2 | 12.8 | 13.2 | 13.5 |
| index | 5.3 | 5.7 | 6.2 | 6.2 | 6.3 | 7.1 |

**The run failed on the catalog's bytes**, and passed on every other measure. Most of that rise ends near the seventeenth minute, which is when 256 names had been dropped, so it is probably the bounded list of drops in each kept version.
The rest is the [summaries](../cluster/catalog-pruning.md), which stay for ever. So promise 17 holds for churn of rows, and not quite for churn of collections. The heaps also crept up by 1 to 7 MB after the eighth minute, which was not traced.

With [the catalog's archive](../cluster/catalog-archive.md), a run of 14 minutes with a horizon of 20 s passed. The catalog's objects, by sixths, were 117, 115, 129, 114, 137 and 113.
The heaps again rose by 2 to 8 MB for each role after the first sixth. Heap profiles from the seventh and the fourteenth minute differed by 1 MB or less at every site, but for
a query node's codes (3 MB more) and a stream node's tombstones (5 MB less). The meta node's largest rise was in etcd's Raft log, which it trims every 10,000 entries. So we found no leak, but one of a megabyte in seven minutes would have been missed.

The default run of 90 s passes. With `-horizon 168h` it fails, as it should: the three records each grow by about 1.7 times between its last two thirds. It is too short to judge the catalog or the stream nodes' heaps, and allows for both.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Age is the time for which a coordinator has been running, which it records under `horizon/` in the store every ten minutes, or sixteen times in a shorter horizon. So a clock that jumps forward
expires nothing, and time for which the cluster is down does not count. Space is freed within about a quarter of the horizon more. A collection that takes a dropped one's name keeps that one's deletes for a horizon from its own creation.
