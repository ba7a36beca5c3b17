# The edit record

This is the design for partial updates. Steps 1 to 3 are built, with the [changes](#what-changed-in-building-it) at the end. Steps 4 to 6 are not.

## The problem

A price changes far more often than a photograph, but the only way to change it is to read the row and upsert it. That brings back a row that was deleted in between, and loses one of two concurrent edits.
Promise 16 asks for an edit that is atomic, needs no vector from the client, never revives a row, and merges with edits of other fields. The target is 20,000 a second at 10M rows.

Three facts make that hard. A leader writes blindly, and knows only the last few seconds of rows. Query nodes never follow the logs. And a filter must see the new value at T, on a row whose vector is sealed.

## The options

Costs are modelled from a profile of ef1d3e8, in which an inserted row takes, in µs at 128 / 768 dimensions: tagging 8 / 24, the log and the feed 29 / 110, the retry guard 4 / 6, seals 13 / 33, applying deltas 12 / 30,
and compaction at its long-run rate 39 / 188. Reading the old row is estimated at 15 / 25. Of that, the query node's part
was measured at 2.1 to 2.5 µs with a cached vector of 128 dimensions, and 0.3 to 0.4 without the vector. Sealing and applying a patch is estimated at 11 / 15.

| What the log holds | Cores for 20,000 a second | Reads | Verdict |
|---|---|---|---|
| A blind patch | 0.5 / 0.5 | Neither side can evaluate a filter, since one has the patch and the other the row. About 60,000 unsealed patches would go to every query node | It also cannot say whether the row exists, or test a version |
| All the new attributes, and the row's cell | 0.7 / 0.8 | About 220 of the 37,000 rows that a search scans have unsealed edits. Those that now pass need scoring, so most filtered searches take a second round. A compaction leaves the cell stale, with no vector to find another | Searches are the main job |
| The same, with an 8-bit code of the vector | 0.9 / 1.4 | Exact scores and returned vectors need a second path, for rows that are half growing and half sealed | Every read gains a case |
| The whole row, as an upsert | 2.2 / 7.8 | Unchanged | A third to a half of the cost is compacting vectors that did not move |
| **The whole row, sealed as a patch** | **1.2 / 3.1** | Unchanged | Chosen |

The expensive part of an upsert is not the log but what follows the seal. So the log and the mirrors get whole rows, and no read, mask, pin or delete by filter changes. Only the seal knows the difference.
The price is 10 / 61 MB/s in the log, and a vector read for each edit. Where query nodes have no room for the vectors, that read goes to the object store, and edits fail while it is down. If that matters, the third option is the way on.

## From the client to the log

1. The gateway reads the keys' rows, with their vectors, at any snapshot T₀. A Bounded one will do, because of step 3.
2. It sends each shard an `Attempt` whose `Write.Rows` are the rows that it found, **unedited**, with `Condition.UnchangedSince` = T₀ and a required extension:

       type Edit struct {
           Keys      []schema.Key   // every key of the call on this shard, found or not, in the call's order
           Patches   []schema.Patch // one for each key
           Homes     []uint32       // one for each of Write.Rows: its region, or 0 if it was growing
           Reverted  view.Number    // of the view that was read
           Version   VersionTest    // {Field, OrEqual}, or zero; from write_condition
           OnMissing Missing        // Skip, Fail or Insert
       }
       type Patch struct {
           Vector []float32 // nil unless it changes
           Ops    []FieldOp // {Field, Op, Value}; Op is Set, MergeJSON, Append or Remove
       }

3. The leader finds each key's current row. That is its newest change after T₀, committed or not, which `newestStates` already finds. If there is none, it is the row that was sent. It tests the version, applies the patch, and stamps the results as one write.
   A key that the call names twice is edited twice, in order. `Patch.Apply(row)` is a pure function that needs no schema. Each op carries any limit on its result's size.
4. The entry holds ordinary rows, and an ignorable extension with `Homes` and `Reverted`. A row's home is zeroed if its key changed after T₀, or its patch has a vector. Followers never apply a patch. The feed omits the extension.
5. The outcome lists the keys that were missing and those that failed the version test. Both are kept with the retry ID, as skipped keys are today. The reply's IDs and count have only the rows that were written.

The first plan was a loop of read and conditional write at the gateway, as for a delete by filter. A popular listing would starve in it. The leader holds every row that can cause a conflict, so it can merge instead, and an edit never conflicts.

If the leader cannot look back to T₀, because of a trim or `maxCheckedKeys`, it applies nothing and answers `Stale`. The gateway reads again. It must not skip only some keys, since a call is atomic on each shard.
Patches run on the Raft goroutine, so an attempt too large to go unstaged is handled differently: the gateway applies the patches and stages the results. The committing entry skips each key that changed after T₀, and holds its merged row inline.

## What the client sees

| Case | Result |
|---|---|
| The row is missing, deleted, expired or banned | It is skipped. A partial update never inserts, even if it has every field. Milvus does, so the compatibility guide must list this |
| `write_condition` with `on_missing` = `skip` or `error` | Skipped; or the shard applies nothing, and the error names the keys |
| With `insert`, which is pymilvus's default | A conditional upsert. It needs every required field. It is refused for a banned key, and skipped if the record of last writes has the key's delete, so it revives nothing within the horizon |
| The stored version is null | Any version is newer |
| An edit that is meant as a takedown, such as `status = "removed"` | It is a write, not a delete. A Bounded read may miss it for 2 s |

## From the log to the regions

6. `netEffect` gives a seal's row a home if all of its key's changes in the interval are edits that kept the vector, and the first has a home. The entry's extension therefore also says which rows kept it. The seal file still has the whole row.
7. The index node writes a **patch**, `{Key, Attrs}`, in the section of that region if the region is in `SealJob.Patchable` and `Reverted` is the job's. The key is then not listed as changed. Otherwise the row is sealed as any upsert is. A home is only a hint, so this fallback is always right.
8. `Patchable` has the regions of the next view that are not being compacted, and not damaged. **A compaction may start only from a frontier that includes every seal which listed its input.** The planner takes the region off the list, waits for those seals to be published, and then starts. Outputs and remnants then never meet a patch.
9. `segment.Replay` defines a region's rows, and gains a step for each delta: kill, add, then patch. A patch whose key has no live row in the region is damage. Compaction, backups and export read through it, so they see whole rows, and their formats do not change.
   A merged delta folds a patch into a row that it adds, drops one whose key changes later, and otherwise keeps the last. Each patch keeps its time, and a merged delta that folds one also keeps it, so a region that has had part of that delta applies only the rest.
10. A query node hides the old row, and appends a new one with the new attributes and a copy of the codes. Columns and scalar indexes stay append-only, and older views keep the old row. The new row refers to the old one's record on disk, so nothing is read or written there.
    The digest covers attributes, so owners that disagree are noticed.
11. `Region.Patched` counts patches. They do not count as added or dead rows in choosing compactions. A node sheds the dead codes as it does today, and rebuilds the region from its [image](../handoff/region-image.md) when half its rows are dead. Until images exist, a region is due when `Patched` exceeds its live rows.

The patch section is a required extension of the delta, and the cluster version gates it.

## The races

| Race | Why it is safe |
|---|---|
| A delete or a ban comes between the read and the write | It is a change after T₀, so the leader finds the row missing. This rests on the log's order, and on no clock |
| The row is deleted and listed again in between | The patch applies to the new row, as if the edit had been sent just then |
| Two edits of different fields | The second finds the first's row in the log, and patches that |
| The read hid a row that was deleted after T₀ | The leader sees that delete, and anything later |
| The leader changes | A new leader has every committed change, and its own uncommitted ones precede the edit |
| An attempt is repeated | Its ID applies once. That matters, since `Append` is not idempotent |
| An SDK resends an edit after a later one | The guard treats it as an upsert. Its fingerprint must cover the client's patches, not the rows that were read, and `guardedKeys` must return `Edit.Keys` |
| A delete by filter meets an edit | `OrMatches` tests the newest row, which is whole |
| The home is compacted before the seal | It has a new ID, or is not patchable, so the row is sealed whole. A row leaves a region that keeps its ID only by a change of its key, and there was none between the view's frontier and the edit |
| The view that was read is undone | `Reverted` differs, so the row is sealed whole |
| A field is added meanwhile | Ops name fields by their stable IDs |

Old values are erased as an overwritten row is, because every region is rewritten within the limit whether or not it is due. If rows come to have a second copy in another region, such a row gets no home.

## The order of work

Steps 1 to 3 are a complete feature at the cost of an upsert. Land and measure them first. Steps 4 to 6 must then show the gain that the table predicts.

| Step | Files |
|---|---|
| 1. `Patch`, `Apply`, and a fuzz test against a map | `data/schema/patch.go` |
| 2. The extension, the leader's merge and `Stale`. Script each race in the simulator | `protocol/edit.go`, `shard/edit.go`, one call in `shard/admit.go`, `shardclient/write.go` |
| 3. The operation, the API, the client, and the model, fuzzer and checker | `gateway/edit.go`, `milvus/edit.go`, `client/edit.go` |
| 4. Patches in deltas, `Replay` and merges | `storage/segment/{patch,seal,delta,track}.go`, `indexer/seal.go` |
| 5. Applying them, and a hit's region in the reply to a get | `sealed/patch.go`, one call in `sealed/advance.go` |
| 6. `Patchable`, `Patched` and the rule for starting a compaction | `coordinator/planner`, `storage/view` |

Steps 4 and 5 touch the files that checkpoints rewrite, so they come after those. Plant three bugs: the leader ignores a later delete, it patches the row that was sent when it has a newer one, and a seal patches a region that is being compacted.

## What changed in building it

| The design | What was built | Why |
|---|---|---|
| The gateway sends unedited rows, and the leader patches them all. Large edits take a second path | The gateway always patches, and sends the patches along. The leader patches again only the keys that changed after T₀ | Merging JSON is the costly part, and it would have run on the Raft goroutine for every row. It is also one path for every size: a staged edit's last entry just carries the amendment |
| A patch is a list of ops for each row | One list of ops for the call, and patches encoded as rows | Every client sends columns, so the rows of a call have the same fields. Decoding, validation and fingerprints are then those of an insert |
| The outcome has two lists of keys | It has one, with a key for each patch that did not apply | That list is already kept with retry IDs, in entries and snapshots. If a call names a key several times, the count determines which patches applied (`Edit.Applied`) |
| A Bounded read always does | Edits that are large, append, or need every row read at Strong | A refusal that only one leader discovers leaves the other shards applied. Reading the newest rows lets the gateway refuse the whole call first |
| The guard treats an edit as an upsert | An append also counts as harmful to repeat when its keys are unchanged | The guard lets a repeat through if nothing has touched its keys, since that is harmless for an upsert. It would have appended twice |

- A leader patches at most 1 MiB of rows again for one edit, and otherwise answers `Stale`. Two large edits of the same rows therefore take turns, and small ones never wait.
- After `Stale` the gateway resends only the stale shards' parts. Resending the whole call under its ID was simpler, but a gateway's IDs are remembered for 7 s, so a pause could apply an append twice.
  A part that has an attempt in doubt is never resent under a new ID, and ends as unknown.
- `on_missing = insert` without every required field acts as `error`. Refusing it outright would have refused pymilvus's default form of a price feed.
- It skips a banned key, where the design refused the call. In a test of a backfill beside a moderator, each resend of a batch of 16,000 met a new ban, for over a minute.
- The guard covers only the keys that an edit writes, and not all that it names as the design had it. Otherwise every pymilvus batch with a deleted listing in it was challenged, although skipping that listing undoes nothing.

## The cost of never inserting

Many of Milvus's own tests load their rows with `partial_update=True`, and then find none here. In a trial build, a partial update with every field inserted the keys that had no delete on record.
Of the 69 cases for pymilvus, about 53 fail for a difference in behaviour today, and 11 did in the trial. It was not kept, because promise 16 would then hold only within the horizon.
The trial also found that a conditional insert of over 1 MiB of deleted keys was `Stale` for ever, since skipped patches counted against the leader's limit. That is fixed.

## 20,000 edits a second

We timed 7886fdc4, which has the fix of [bug 349](../bugs/bug-349-mixed-traffic-stops-inserts.md), on an otherwise idle AMD EPYC machine. `tidewater up` had 26 cores, its logs on disk and its store in memory. The load had six more.

    tidewater bench --workload marketplace --soak --rows 10000000 --shards 4 --seed 36003 --as-pymilvus \
        --rate 3000 --edit-rate 20000 --warm-up 10s --duration 40s --recall-samples 0 --audit 5000

The three runs followed one another on one collection, with a restart before each.

| p99, ms: edits | Inserts | Deletes | Strong | Bounded | Busy cores | Rows rewritten for each inserted | Disk, bytes a row |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 48 | 45 | 50 | 26 | 18 | 15.9 | 4.8 | 1,537 |
| 55 | 54 | 55 | 29 | 20 | 15.7 | 4.9 | 1,666 |
| 42 | 40 | 42 | 25 | 16 | 15.5 | 4.5 | 1,764 |

**The target is met with steps 1 to 3 alone,** so edits are still sealed as whole rows. No call failed, no promise was broken, and every key that was read back was right.

These runs were too short for a steady state. They edited about 3M rows in all, the disks were still growing, and compaction rewrote 1.3 rows for each written, where its long-run rate is about 2.
Recall was not sampled. The benchmark's `soak` condition, which needs that sample, was therefore the one that each run missed.

## Rare cases

These details were moved here from [the guide](../../docs/guide/partial-updates.md), where they buried its recipe. They describe cluster version 38.

### What each field does

| The row has | Result |
|---|---|
| A field of the schema, or the vector | The value is replaced. A JSON field is replaced whole |
| A null | The field gets its default, or else null if it is nullable |
| A dynamic field | That member is replaced, and the others are kept |
| An array, with `ARRAY_APPEND` or `ARRAY_REMOVE` | The elements are appended, or removed wherever they occur. A null changes nothing |
| The same key as an earlier row | Both apply, in order |

The rows of one call must all have the same fields of the schema, and may differ in dynamic fields.
The Node SDK sends a missing field as a null, so its call is refused if a field is null in only some rows. Set nulls in a call of their own.
A row stays in its partition. If the call names one, the rows of the others count as deleted. An edit starts a row's time to live again.

### Retries and limits

- A resent or late edit is [guarded](../../docs/guide/retries.md) as an upsert is, so it cannot undo a later edit. An append applies once at most.
- If an SDK resends a call with `gt` whose reply was lost, the new reply lists none of the rows that the first attempt wrote. With a retry ID it lists them all.
- A call may have up to 16,384 rows, and the stored rows may take up to 128 MiB on each shard.
- A call that would take an array past its `max_capacity`, or the dynamic fields past 64 KiB, is refused whole. If a concurrent write causes that, or removes a row that `error` needs, the other shards may apply their parts, and the outcome is reported as unknown.
- An edit reads its rows, so unlike an insert it needs the query nodes. If they have no room for the vectors, it needs the object store too.
- It costs about as much as a get and an upsert of the same rows.
- `if_unchanged_since` and `PATH_REPLACE` are refused with a partial update.
