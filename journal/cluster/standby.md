# A standby is a copy of the store

## The problem

A second site had only backups, so a failover lost every write since the last one, and brought back every row deleted since. The targets were a lag under 15 s on a store with 50 ms a request,
and a consistent snapshot, no older than reported, whenever the primary or the copier is killed.

## The design

None of the losing options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is copied | The store's objects | The change feed into a running cluster: it needs nodes, and would reopen every question of retries and restores |
| How a kill is survived | The catalog and the views are staged, and a checkpoint names them. Nothing is deleted before the next checkpoint | Writing them in place: a copier that was paused could put a view after the promotion's own |
| How files are kept while they are copied | They are not. A round that loses one fails, and the next keeps what it had copied | Holds: the copier would write to the primary, and could delay its erasure |
| Which data files | Those that the newest view names | A listing: most are seal files and deltas that are gone in seconds |
| Records, which are merged | Two listings in each round, and a deletion only after two rounds without the object | One listing, which can miss a merge's inputs and its output |
| How the logs begin again | New founders, whose empty state is that of a snapshot at the promotion | `force-recover`: it asks the old nodes, which may be running, and leaves one replica |
| The cluster's ID | Kept, with every old address taken out of the catalog and the views | A new one: restored copies name their originals by it, and would have become unrelated |
| The fence | A flag in the old catalog. Gateways refuse calls, and the rest go on sealing | A later epoch for its logs: a healthy leader never reads that, and the last takedowns would not be sealed |
| A ban that is later than the view | Kept, and its row deleted before the collection opens | Leaving it out: the ledger's files are merged, so they cannot be cut at a time |

A new log must begin after every record that was copied, even of a seal that was never published. Otherwise the record of last writes would take an old run for the new log's.
For the same reason the copier looks for a promotion between listing the records and copying them.

## Measurements

One run of 60 s, on shared and busy cores: 8 shards, 128 dimensions, 5,000 rows and 1,250 deletes a second, with a change feed. Both stores were folders, and each of the copier's requests was delayed by 50 ms.

| | Median | Worst |
|---|---|---|
| A round, of 47 | 1.2 s | 2.0 s |
| The age of the standby's frontier, just before each checkpoint | 3.5 s | 4.3 s |

No round failed. That is a twelfth of the full rate of writes, with no limit on bandwidth, so the target is not proved at the full load.

## What was run

- The copier and the promotion were each killed after every one of their changes to the store, in memory.
- `TestAPromotedStandbyHasWhatItReports` kills the copier and the primary under churn, and compares the new cluster with the writes up to the reported time. It ran on 20 seeds, in both layouts of gateways.
- `TestTakedownsOutliveAPromotion` and `test_standby.py`, 20 times each: erasure, an alias, a versioned delete, bans that are later than the view, the fence, the last takedowns, and a drill.
- By hand, once: two promotions in a row, the first on the primary's own ports, with three meta nodes, a TTL, auto IDs, a dropped partition, a restored copy and a restart of every node.
  Each new cluster answered 7 s after `tidewater up` began.

## What is still open

- Nothing ran at scale, and the simulator has no promotion. [An independent review](../reviews/review-of-the-standby.md) has since tried S3, restores, bulk imports and drops.
- The copier lists every record twice a round, so a long audit log makes rounds slower. A link that is slower than the primary's writes to its store never catches up.
- The fence takes effect when a gateway next reads the catalog, and the command does not wait for that. The fenced cluster still takes changes of definition that need no log.
- The last takedowns are repeated by a scan of the keys, without their versions. The logs' unsealed ones need the old nodes to run.
- The folders to copy are listed in the copier. A new kind of record must be added there.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

After a restore or a change of names, the next copy waits for that collection's seal. It also needs a moment in which no collection's definition changes.

Every ban that was copied holds, even one that is later than its collection's time. Calls wait until the rows of those keys are gone. If a collection has bans and string keys, that takes a scan of its keys.

### The primary's last takedowns

Until this step, a row that was taken down in the lost interval is visible again.

    tidewater repeat-takedowns PRIMARY-STORE --node NEW-CLUSTER

It fences the primary, copies its bans and lifts, and deletes the rows that it has deleted since each collection's time. It scans a collection's keys once for each million deletes, and can be repeated.
It knows only what the primary has sealed, and prints how far that is. If the primary's nodes can run, start them, wait for them to seal, and run it again.

- It spares, and names, a key that a plain insert or upsert has listed in the new cluster, or that has been deleted and listed again there. An edit alone spares none, even with a `write_condition`.
- Its deletes have no [versions](../../docs/guide/event-streams.md). It also deletes a key that the primary deleted and listed again in the lost interval, unless you have sent both again in that order. List those again with a plain upsert.
- It repeats no change of definition, such as a drop, and leaves out the collections that the standby never had. It warns of each name that the primary has since dropped or moved: do the same here, since its last takedowns went to another collection.
