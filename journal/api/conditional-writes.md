# Conditional writes, and delete by filter

## The problem

A delete by filter read the matching keys at a Strong snapshot and then deleted them by key. A row that was
replaced between the two steps was deleted although it no longer matched. An outside test raced
`delete(state == "draft")` with an upsert that made the row live, and lost live rows with no fault injected.

The earlier tests missed it because none of them raced the two calls on a field that the upsert changed. The model
test does one thing at a time, and the simulator had no delete by filter at all. The behaviour was even written down in
docs/compatibility.md as a known difference, while docs/guarantees.md promised the opposite.

## The design

A write may carry a condition, "unchanged since T". The shard's leader checks it for each key when it stamps the write,
leaves out the keys that fail, and logs them as skipped. It works for puts as well as deletes, so partial updates can use it.

- **The leader decides, and the log holds only the result.** Followers and gateways apply plain writes, as before.
- **Uncommitted writes count.** The check covers the applied writes after T, the entries that this leader has proposed, and
  the entry being built. If the conditional write commits, so have all of those. A new leader has applied its whole log
  before it takes writes.
- **A repeated attempt gets the same answer.** The skipped keys are stored with the write's idempotency record, in the
  entry and in Raft snapshots. Without that, the delete count would be wrong after a failover, and a partial update could
  not know whether it had been applied.
- **Skipping is always safe.** If the log has been trimmed past T, or more than 262,144 keys have been written since, the
  leader skips every key. The writer has one reaction to a skipped key, whatever the reason: it reads the key again.
  This matters for large collections, where the scan takes longer than a seal. The second read is by key, in batches of
  2,048, so its snapshot is fresh.

## The options

These were weighed by reasoning; only the chosen one was built.

**All or nothing for each shard** is simpler, but one hot key would fail a page of 16,384 keys every time.

**An index from key to last write time on the leader** would make the check independent of the write rate, but every
insert would pay for it. Scanning the writes after T costs nothing unless a conditional write arrives.

**Only "unchanged since T", with retries,** never finishes for a key that is rewritten more often than once a round trip.

**Giving up on such a key** is linearizable while all writes are blind: the delete can be placed just before the upsert
that beat it. It stops being so with partial updates, which carry the old row forward, and it is hard to explain to somebody
who asked for a takedown.

**Letting the leader evaluate the filter** ends the race, because a changed key's newest row is in the leader's own log.
The risk is an expensive filter on the Raft goroutine. So the filter goes only with the second and later attempts, it is
evaluated only on rows that changed, and each check has a work limit. A delete whose keys are all skipped 50 times in a
row fails, and says how many rows are left. This is what we chose.

## How it is tested

`TestConditionalWrites` adds a client to the simulator that makes conditional puts and deletes, with repeats through other
gateways, under all the usual faults. The model requires that exactly the right keys are applied and reported. It is a
separate test so that the existing seeds replay as before. In 50 seeds, 34,708 keys were applied as unchanged and 1,571 as
still matching; 10,654 were skipped as changed and 1,239 because the log had been trimmed. Two planted bugs were caught:
ignoring proposed entries failed 12 of 16 seeds, and forgetting the skipped keys of a repeated attempt failed 14 of 16.

`TestDeleteByFilterUnderUpserts` runs the race on real processes, and requires an exact count while eight writers rewrite
the same 50 rows without pause. Before the fix, the race lost 31 of 60 live rows.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Conditional writes and deletes by filter

A [conditional write](../../internal/role/stream/shard/condition.go) carries a snapshot T, and the leader skips any key that has changed since T. Clients use this as [compare-and-set](../../docs/guide/compare-and-set.md).

A [delete by filter](../../internal/api/ops/delete_filter.go) reads the matching keys at some T, and deletes them with that condition. The gateway reads the skipped keys again, and repeats for those that still match.
The leader also skips the keys that an identical call, such as a retry, has [already covered](../../internal/role/stream/shard/covered.go).
Once a call that [may be its retry](../../internal/api/milvus/delete_attempt.go) has ended, an attempt deletes only rows that were written before that.
