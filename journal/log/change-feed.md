# The change feed, from a retained log

## The problem

A warehouse could follow a collection only by exporting all of it. The log has every change in order, but is trimmed within seconds,
and a seal file has only the net effect. The targets were 75,000 changes a second for one consumer, at most 10 s behind,
under 1% for a collection with no feed and under 5% for one with a feed. Erasure and deletes in a full store come before the feed.

## The design

With a feed, each shard's seal stores one more object, a **log segment**. It is uploaded beside the seal file and the records, so the seal takes no more trips in turn.
[The design page](../../docs/design/handoff-and-compaction.md#the-retained-log) has the path. These were the choices. None of the losing options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a view lists segments | Folders of up to 64 seals, "runs". Sixteen hours at a seal a second are 900 entries of 27 bytes | Every file: 920,000 names with 16 shards. Index files: a further job, and a further kind of file to lose |
| How a reader tells published segments from abandoned ones | A seal that is given up ends its run, so nothing abandoned lies within a run's listed times | A random name for each attempt, which the view would have to list |
| When the view gets its runs | When it is made final. A draft may be made before the shards have said what they stored | In the draft, which would put the uploads back on the critical path |
| How far to serve | The floor | The frontier, which a reverted view lowers |
| A cursor | The collection, a timestamp, and a count within that timestamp | A file and an offset, which would not survive a change in the number of shards |
| A retention beyond the limit on erasure | Accepted, and cut to two thirds of the limit. Each page gives the time in force | Refusing it: only the meta nodes know the limit. Rewriting segments without their deleted rows: it needs a join with every later delete |
| A store that is full | The seal goes on, the archive starts again, and its old runs are deleted. Cursors expire, with an error | Waiting, which holds up deletes. Skipping the seal, which is a silent loss |
| Changes of definition | The cursor has a checksum of the last description sent, and a page begins with the present one if that differs | Logging each definition. The logs hold only its epoch, so their entries would have had to change |
| A bulk import | Refused while the feed is on | Ending every cursor at its view |

**Turning it on.** The coordinator learns of the catalog late, and could seal a write without a segment after the client's call had returned.
So that call waits for a view that has the feed, and no such view is made while an unarchived seal is still to come. The view holds the definition's epoch, so that a coordinator with an old catalog does not turn the feed off.

**Forced recovery.** The writes that it gives up are in no published view, and the planner starts again, with a new run. Hedged attempts share a segment's name.
One that finds the name taken compares the bytes, and fails the seal if an old log and a forced one disagree.

**Replacing the other objects** was not done. The segment's first part has every time, cause, key and ban, and is read without the rows. The records of deletes, bans and last writes could be built from it
once it also has the calls' fingerprints, the audit's causes and the rows' cells, which are trailing extensions. But leaders, restores and the audit log read those records as soon as a log is trimmed,
so each would first have to read unindexed segments too. Until then a collection with a feed uploads its rows once more.

## Measurements

All are from four cores that other work kept saturated, with a folder as the store. They are rough.

    go test ./test/operations -run TestFeedRate -feed-rate -v

One Go consumer reads a backlog of 100,000 rows of 128 dimensions from four shards, four times in each run. The runs were in this order.

| The client's decoder | Thousand changes a second | Consumer, µs a change | Gateway, µs a change |
|---|---|---|---|
| `encoding/json` | 43, 49, 48, 46 | 10.9 to 11.5 | 6.7 to 7.8 |
| One pass | 89, 93, 91, 104 | 4.5 to 5.7 | 4.5 to 5.2 |
| `encoding/json` | 32, 47, 35, 43 | 10.9 to 12.6 | 5.9 to 8.4 |
| One pass | 26, 31, 32, 42 | 6.6 to 7.6 | 6.5 to 8.7 |

So 75,000 a second was reached in one run of two, and is not proved. The consumer and the gateway take turns, and each page also costs about eight trips to the store, which a folder hides.
The client asks for packed vectors. The command and plain REST spell each float in decimal, and were not timed.

Encoding a second of the full load takes 28 to 35 ms as log segments, against 49 to 53 as seal files (`BenchmarkEncodingASecondOfWrites`). The larger cost is uploading the rows again, about 32 MB/s in all.
That was not measured on a cluster, so neither was the limit of 5%. With no feed a seal makes no further request, and a view has no further byte. A collection that has ever been altered
costs a new coordinator one listing and one read of a view. That is a count from the code, and was not timed either.

## What was run

- The simulator's `TestChangeFeed`, on 50 seeds: every view's whole feed is compared with the logs, under faults, offers and expiry. It catches both planted bugs.
- The planner's tests in `archive_test.go`: a model under faults on 12 seeds, starting, stopping, an old catalog, a full store, and erasure with a clock that is a year ahead.
- Four tests on real clusters, in `test/operations/change_feed*_test.go`: a seeded replay through kills, a rename, a new field, a ban, a truncate and a compaction; a forced recovery; an export and an expired cursor; and the guide's consumer, with expiry.
  Each ran 8 times, not the usual 20, and 4 of those with stateless gateways. One run failed: see below.
- By hand, once: pymilvus with string keys in a second database, a partial update, a dropped partition, `--follow`, and a restored copy.

## What failed, and wrong guesses

- The first planted bug let a run go on after an abandoned seal. The simulator missed it on 15 seeds, because such a seal's segments are also deleted at once. A test of the planner now makes that deletion fail, and catches it.
- The second let the sweeper condemn listed runs, and was missed on 4 seeds, because only a whole listing would look at those. It was replaced too.
- The test of a forced recovery failed once with stateless gateways. It expected the command to count the lost rows, which takes a surviving mirror. It now expects only the demand for consent.
- A restored copy's feed can have a lift before its ban, since those records have no order. The guide says so.

## What is still open

- Nothing ran on S3, under the rig, in a rolling upgrade from version 37, or on a store that was really full. The full store is tested only in the planner, with a stand-in for the shards.
- The feed is not in the promise check or the fuzzer, and has no metric. [An independent review](../reviews/review-of-the-feed-and-roles.md) has since tested it. No test asserts the refusal of a bulk import, or that the audit log waits for segments.
- On S3, segments may take the last room that a seal file or a delta needed. Seals then fail until runs expire, or a segment is itself refused. A folder's free space is known, and there the planner stops archiving.
- A lost or damaged segment is not repaired or reported. The feed fails at that point until the run has expired.
- A backup's hold does not keep segments. A standby that copies the store must allow for that.
- `--follow` ends at a rename, unless it was given an alias. Its last cursor works with the new name.
- Exports cannot go to S3 yet.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### The retained log

For a collection with a [change feed](../../docs/guide/change-feed.md), each shard's seal also stores its changes in order, as a [log segment](../../internal/storage/segment/log.go). That upload runs beside the others.

- The [planner](../../internal/role/coordinator/planner/archive.go) puts up to 64 seals in one folder, a **run**, and the view lists the runs. A seal that is given up ends its run, so a run's listed part has only published seals.
- A gateway [merges](../../internal/storage/archive/archive.go) the shards' segments by time, up to the floor, since a later view may still be undone.
- A view drops a run once it is older than the retention, and its folder is then [deleted](../../internal/role/coordinator/planner/archive_sweep.go). The audit log calls no row erased while a segment may have it.
