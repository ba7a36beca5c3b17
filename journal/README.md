# Journal

One file for each key decision: the problem and how we knew, what we tried with its numbers, what
failed, and why we chose as we did. Figures are from the commit and machine that each entry names.

[The list of known bugs](bugs/README.md) has a file for each, and its state.

## The state of the work

**The brief's rates have held their p99 under steady compaction once:** [for 510 s on 256 cores](performance/full-load-on-a-small-budget.md), with 260M rows and seven faults, at a strong p99 of 62 ms.
**The goal of 300M rows for 30 minutes on 128 cores is not met,** and a query costs about what it did in ca3a802a, where it should cost half. Wide rows and 600 machines have not run on separate machines, whose budget is spent.

### The full load

For the next run:

1. **Repeat that layout for 30 minutes from 300M rows, with all eight faults aimed at leaders.** It needs about 400 core-hours. [A run at 430M rows](performance/full-load-on-stolen-hosts.md) missed, with twice the cells probed, so find out why those grew.
2. Give the logs disks of 25 GB. Replace any stream machine whose host steals half of its time during the load. Never pause the writes before a window.
3. Ask for 2.3 rows rewritten for each inserted. [1.45 was not the long-run rate](handoff/waves-of-compaction.md), and only a window of over 35 minutes can show that the waves have gone.
4. 100 cores were busy, so 128 is out of reach until a query costs half as much. [Gateways](performance/gateway-at-full-load.md) and query nodes both mostly wait for memory, and packets are a third of the cost.

The runs of [wide rows](performance/plan-for-wide-rows.md) and of 600 machines are planned and rehearsed. They would take about 290 core-hours, and 770 or more. The wide rows are not expected to pass on 96 cores.

### The cost of a query

[This release](performance/this-release.md) passes 1.05 times ca3a802a's rate at 10M × 128, which is within the noise, and 1.1 times at 5M × 768. It passes 3.7 times the first version's. 26 cores miss the full rates.
**In that last trial, with deletes equal to inserts, the cost of a query rose by 31 to 49% and the disk by 36% within four minutes, and we do not know why.** A long soak should come next. Faiss and Milvus were not measured again.

### The tail

On the rig, in three alternated runs with shortened phases, [the strong p99](log/strong-reads.md) is 24 to 39 ms with no fault and 13 to 52 while nodes stop. A kill or a pause costs 50 to 75 ms, and moving a lead 16 to 31. All are within their limits.

| Not shown, or worse | |
|---|---|
| The rig's `steady` and `calm`, failover at 70% of the highest rate, and the loss of a zone | Never run |
| An overload of the gateways | On real machines calls waited for up to 20 s. Bug 1720's cure also refuses a real overload after 1 to 2 s, where it took 0.5 |
| Repair and drains under load | Four or five times slower, so regions have one copy for longer |
| A starved gateway | It adopts no view until it has filed its growing rows, which has no bound in time. Seen only under the race detector |
| Each change by itself | The real machines took them in batches. Several have only a model or no timing, as their entries say |
| The price of the tail | The shorter waits cost a tenth more on gateways below saturation, and quicker rounds three stream cores |
| The slow corners (exact search, `like`, facets, many collections) | Untouched |

### The bugs of 9f9d0494

Independent tests and reviews of 9f9d0494 and 2d2939cc made 66 reports, which have letters. Nine more tests then tried the newer work and the cures. All have numbers from 2000 in [the list](bugs/README.md#found-in-9f9d0494-and-in-the-work-since).

| Reports | State |
|---|---|
| Imports: O1, O3, O6, O7, W4, W5, G1, G3, G6 and G7 | Fixed, as 2040 to 2049. O2 had been fixed as 1327 |
| [Failed reads taken for gaps](handoff/failed-reads.md), and a long job's patience: J1 to J3, J9, D3, D5 and D9 | Fixed, as 2060 to 2065. Half of J4 is, and its case was not run |
| Conditions, [outcomes](api/one-outcome.md) and SDKs' answers: C1 to C14, and M12 | Fixed, as 2080 to 2094 |
| [Deadlines](handoff/deadlines-on-progress.md): D1, D2 and L1 | Fixed, as 2100 to 2102. A slow download remains (2185), and so does a slow folder |
| Stalls: S1 and A2 | Fixed, as 2000 to 2004. 2005 remains, and so does an undated gRPC call's relisting after a pause |
| Losses and wrong answers: M1, M2, M4 to M6, M8, M9, O4, O5 and A1 | **Not begun.** They have no number or test here yet |
| Long jobs and limits: D4, D6 to D8, J4 to J8, L2 to L4, G2, G4, G5 and G8 to G10 | **Not begun,** likewise |
| One rule for data of unknown age, in place of four readers of the record | **Not begun** |

The cures [cost the main job no processor time](performance/cost-of-the-cures-after-9f9d0494.md).

**Our own cures made eight new bugs** (2180, 2181, 2200, 2201 and 2216 to 2219), and let an old one through (2190). Two lost rows, and two undid a takedown. 2217 and 2219 are open. Each was found within minutes by somebody who had not written it, after its author's cases had passed.
The cures that deleted or stopped more than before were the dangerous ones. Where such a rule is in doubt, it now names the keys, or lets the call through on its safe side.

The tests' accounts, with their untried leads: [the core](testing/the-cores-new-paths.md), [the feed and the standby](testing/feed-versions-and-standby.md), [users and quotas](testing/independent-test-of-users-and-quotas.md), and the cures for [clients](testing/cures-for-clients.md), [stores and failovers](testing/fixes-of-store-and-failover.md), [imports](testing/the-fixes-to-imports.md) and [the last finds](testing/the-last-fixes.md).
[The promises that are new or reworded](testing/promises-since-9f9d0494.md) number 104. That entry also lists those which the cures narrowed, such as that a bulk import outlasts any loss of index nodes. None of the 29 that had been weakened before is fully restored.

### The known losses

These have numbers, tests that are expected to fail, and cures that nobody has tried:

| Bug | What remains | The next step |
|---|---|---|
| 2142, 2148, 2152 | An event relists a takedown after a switch to a replayed collection, a restore beside a related copy, or a create under a freed name | One rule for which records of deletes a collection inherits. Carrying every relative's would let a restore's own deletes, which have no versions, outrank the original's |
| 2149 | A newer event is skipped under a successor's own name | Let the leader judge it, since the switch has carried the versions |
| 2150 | `repeat-takedowns` deletes a row that an event has inserted | Repeat the deletes with their versions |
| 2095 | nginx drops the request ID of pymilvus 2.4 and Java, with its condition | The server cannot see the loss. No cure was built |
| 2153, 2164, 2169, 2205 | Wrong answers: a ban's cause in the feed, "refused" of a call that applied, and Node's `hasCollection` | Each file has a cure |
| 2211 | `repeat-takedowns` empties a collection whose alias the primary had moved away | Hold back the deletes from after that move |
| 2219 | After a truncate under a fast clock, an import into a name's fourth collection undoes a takedown in its second | Record that an inherited run holds other shards' keys |
| 2215 | A revocation also removes a grant on the name's former holder | Forget the name at a rename |

The older numbered losses are in [the faults of SDKs](../docs/sdk-faults.md). They were called impossible to fix, but twelve have a cure that refuses some honest calls, and none of those has been tried.
These narrow cases remain too, and have no test of their own:

| What remains | Why |
|---|---|
| A key that is listed again, purged or truncated, and then imported from old data is removed by a returning replica's delete | [Nothing keeps its listing time](log/listing-times.md). The key is logged |
| A returning replica's takedown in a gap of the record, after a recovery that was forced before version 37 | [Two histories look alike](log/returned-deletes.md) |
| A view's put that spans a forced recovery, while the store is also rolled back | [The fence is skipped then](bugs/bug-1500-view-put-across-a-force.md) |
| An old file with no keys, imported into a new collection, brings back its taken-down rows under new IDs | Filed under [1334](bugs/bug-1334-auto-id-row-returns-as-another.md) as beyond any server |
| After a switch or a restore of a collection that has never had a versioned delete, a replayed conditional upsert lists a takedown again | Its deletes are not passed on. [The guide](../docs/guide/event-streams.md#where-the-versions-go) has a way round |
| A versioned and a plain delete of one row at once, while takedowns are forwarded, may leave the version | Reasoned in [a review](reviews/review-of-the-feed-and-roles.md), and not seen |
| A promotion just after a name with imported bans, and no earlier holder, has moved | Reasoned in [a review](reviews/review-of-the-last-commits-and-changed-checks.md), and not seen |
| A related copy's delete during a restore, or its drop of a partition, does not stop a later `--release` of that key, if only the name's takedowns held the row | [The catalog lacks the restore's start](reviews/review-of-three-cures-and-the-standbys-feed.md). The operator has named a row that they know was taken down |
| A primary acknowledges writes for up to 0.4 s after `promote` has called it fenced | [Only the guide was corrected](bugs/bug-1940-fence-is-not-immediate.md). They are lost as other uncopied writes are |
| Consent to a gap covers one that appears after the refused run | [Found by reading](handoff/failed-reads.md) |
| A user who gives a collection the name of a dropped one is not checked against that one's bans | The remainder of bug 1741 |

A switch still compares both collections on one gateway. The comparison by buckets is [designed](api/late-copies.md), and not built.

### The new features

| Feature | What it still lacks |
|---|---|
| [The change feed](log/change-feed.md) | Its costs are untimed, and its rate was 26,000 to 104,000 changes a second against a goal of 75,000. No metric, no repair of a lost segment, and no export to S3. A segment does not replace a seal's other objects |
| Versioned deletes | They and the feed are in the promise check, in profiles that CI does not run, and not in the fuzzer. A backup or a switch copies the whole record of deletes |
| [The standby](cluster/standby.md) | No run at scale, no simulation and no checksums. [A review](reviews/review-of-the-standby.md) found four bugs, and the next found a fifth |
| [Users and roles](api/operations-layer.md) | 100 of Milvus's 166 tests of them pass. The simulator runs the layer without logs. Reads and changes of definition are still coded in the API |
| [Quotas and shares](api/quotas-and-shares.md) | Shares pace only searches of over eight vectors, which then lose five sixths of their throughput. Floods of small calls still hurt. A quota once let in 15% too much. Nobody independent has tried the shares |

### Work that is in history, and not in the tree

Apply it with `git cherry-pick -m 1`. CI has not run on it.

| Commit | Work | State |
|---|---|---|
| f82dd479 | [Five log replicas on stolen hosts](log/stolen-followers.md), and a scenario of the rig that robs a node | **It lost: take only the scenario.** In one run reads failed for 13 s, which is unexplained and may be a bug of the product |

### The closing check

- [An independent check](testing/closing-check-of-this-release.md) of 228 promises, with TLS and in both layouts, found no lost write, undone takedown or wrong answer. 141 held, 28 are broken by known bugs, and 59 were not checked. Its cores were crowded, so it says little of the limits on time.
- **[The whole fault suite](testing/closing-check-of-this-release.md#after-that-review) did not pass.** 120 of 123 scenarios did, and one failed as expected. One found bug 1931, which is fixed. `busy-machines` could not set its scene, for a reason that we did not find.
- The release archive and `go install` [each ran the tutorial](testing/a-new-users-start.md), and the archive has no dead link. [A review](reviews/review-of-the-shortened-manual.md) compared the shortened manual with the old one.
- Bug 309 has no test that is expected to fail, and nor has any known issue without a number.
- [The code for nodes older than ca3a802a stays](cluster/cluster-version.md), and the model test, the fuzzer and the benchmark still have a model each.

### CI and the tests

- [One scheduler](testing/ci-stages.md#whole-runs) runs every stage, in a little over 40 minutes on 32 cores. That entry lists every whole run.
- [The hunt under stalls](testing/stall-hunt.md) ran all but 14 of the older jobs that share cores, once each. Most cases of the bugs from 2120 on had only 2 to 20 such runs, and the imports' new ones 12, where the aim is 50.
- Only five runs of the fuzzer on fresh seeds have followed the cures, where the aim is 100. They preceded the last cures.
- The cures of 2212, 2213 and 2218 had only a short independent test, and those of 2210, 2214 and 2216 only a reading. That test also saw `repeat-takedowns` warn of an unrelated collection whose name the primary had used in passing. It changed no row.
- [A reader](reviews/review-of-the-changed-checks-after-9f9d0494.md) checked the changed tests. Two of its three looser ones are restored. The simultaneous start of `TestIdenticalNewCallsOutwaitAPausedHome` is a known issue, with no test.
- CI had refused the work before, because [eight clusters saturated its disk](testing/fault-suite-disk.md). The fault suite now runs one at a time, which is an easier condition. On a disk five times slower than ours, `every-workload` still fails.
- The fuzzer failed 1 of 24 fresh seeds, and that bug is fixed. With more restores it found another at once, so vary its weights.
- `make test` passed on two cores, in 62 minutes with warm caches, at 6547f7f8. `make check` in two minutes and `make mutants` have not been shown on this build. The newest cases have no recorded durations.
- No cluster in CI is large enough to reach pooled samples of recall, the store's fan-out or seal jobs sent as differences. [A review](reviews/review-of-the-speed-work.md) forced them on once.
- [Bug 148's case](bugs/bug-148-identical-calls-from-several-threads.md) asserted more than is promised, and is now expected to fail. Two tests with set lateness must pass.
- [Two](reviews/review-of-the-last-commits-and-changed-checks.md) [readings](reviews/second-reading-of-the-changed-checks.md) list the checks that are looser than they were. 184 is still open, 196 is unexplained, and 890 has stopped showing for no known reason.
- The model of takedowns once lacked a key after a bulk import. We inferred that the model was wrong, so suspect a loss if it shows again.

### Numbers in use

| What | Taken |
|---|---|
| Cluster versions | Up to 38. The last that was released is 36 |
| Tags of a write in a log entry | Up to 16 |
| Bits of a guard | Up to 22, and 30 and 31 |
| Kinds of message | Those in `test/houserules/testdata/wire.golden`. The highest is 254, and many lower ones are free |
| Bugs | Up to 2229 |

## The log, and what a query may see

- [The log](log/log.md)
- [Old, empty and damaged disks](log/old-disks.md)
- [Full disks](log/full-disks.md)
- [Large inserts, and capacity for deletes](log/large-inserts.md)
- [Recovering a shard whose replicas will not return](log/force-recover.md)
- [Forced recovery needs proof](log/force-needs-proof.md)
- [A returning replica's deletes](log/returned-deletes.md)
- [A log disk that has failed](log/failed-disks.md)
- [Snapshots and ticks](log/snapshots-and-ticks.md)
- [A leader that no gateway can reach](log/hidden-leader.md)
- [Slow and lossy nodes](log/slow-nodes.md)
- [Where replicas and regions go after a fault](log/after-a-fault.md)
- [Takedown leases](log/takedown-leases.md)
- [Bans](log/bans.md)
- [Repairing the ledger of bans](log/repairing-bans.md)
- [The bans of a free name](api/bans-of-a-free-name.md)
- [Retries, delayed requests and takedowns](log/retries.md)
- [A review of retries, staged inserts and limits](reviews/review-of-retries-and-limits.md)
- [Where the growing rows are searched](log/growing-rows.md)
- [The layout of a gateway's growing rows](log/growing-layout.md)
- [Aliases and rename](api/aliases-and-rename.md), databases and truncate
- [A change of model: the old collection decides](api/change-of-model.md)
- [A name keeps its takedowns](api/a-name-keeps-its-takedowns.md)
- [Late copies: the name that a write uses says what it is](api/late-copies.md)
- [Stamps: a copy records which write it was made from](api/row-stamps.md)
- [The edit record](log/edit-record.md): partial updates
- [Listing times: a forced collection's rows say when they were listed](log/listing-times.md)
- [Early elections, and a shorter notice](log/early-elections.md)
- [A window for inserts](log/insert-window.md)
- [How many shards and read replicas](log/fewest-shards.md)
- [The change feed, from a retained log](log/change-feed.md)
- [Versioned deletes](log/versioned-deletes.md)
- [What a strong read pays over a bounded one](log/strong-reads.md)
- [Leaders and read replicas on hosts that steal time](log/stolen-leaders.md)
- [Followers on hosts that steal time](log/stolen-followers.md)
- [Inheriting the growing rows' codes, and not waiting for a stalled reader](log/inheriting-growing-rows.md)

## From growing to sealed

- [Handoff, and what may be deleted](handoff/handoff.md)
- [Loading a region from its image alone](handoff/salvage-from-images.md)
- [Deletes and compaction](handoff/deletes-and-compaction.md)
- [A budget for compaction, and seals that never wait](handoff/compaction-budget.md)
- [Cheaper compaction](handoff/cheaper-compaction.md)
- [Mending a damaged region when its owners disagree](handoff/damaged-and-disputed.md)
- [The files in the object store](handoff/segment-files.md)
- [Bulk load](handoff/bulk-load.md)
- [A load's memory and disk, backfills, and waves of splits](handoff/load-memory.md)
- [Query nodes without float32, and a smaller store](handoff/vectors-on-disk.md)
- [Lending encoded rows](handoff/lending-encoded-rows.md)
- [Backups, takedowns and erasure](handoff/backups-and-erasure.md)
- [Drops and other catalog changes](handoff/catalog-changes.md)
- [A panic in one collection](handoff/panics.md)
- [A restore that can prove it knows every takedown](handoff/restore-and-takedowns.md)
- [One rule for restores, which never orders two histories](handoff/restore-rule.md)
- [Telling a restarted import from a new one](handoff/restarted-imports.md)
- [A file never overrules a takedown](handoff/imports-and-takedowns.md), which replaced that
- [Erasing the filters that a restored collection keeps](handoff/erasing-kept-filters.md)
- [Merging the small files of the record of takedowns](handoff/merging-takedowns.md)
- [The region image](handoff/region-image.md), a design for warm restarts and checkpoints (superseded)
- [Checkpoints with deletion vectors](handoff/checkpoints.md), and halving the store's reads
- [Warm restarts](handoff/warm-restart.md)
- [Splitting after a load, and searches after a pause](handoff/after-a-load-or-a-pause.md)
- [Waves of compaction at the full load](handoff/waves-of-compaction.md)
- [Seals on a slow store: fewer trips, and from node to node](handoff/trips-to-the-store.md)
- [One copy from the writer](handoff/one-copy-from-the-writer.md), and seals on a starved store
- [Settings that were changed after a backup](handoff/settings-after-a-backup.md)

## Searching

- [Short codes: signs against 4-bit product quantisation](search/short-codes.md)
- [A leaner scan of the cells](search/leaner-scan.md)
- [The routing table](search/routing-table.md)
- [Routing among 86,000 regions: a second table against a graph](search/routing-levels.md)
- [Better cells: their size, a second assignment, and rewriting sooner](search/cell-quality.md)
- [When a search stops](search/stopping-rule.md), which replaced [one nprobe for all](search/recall-tuning.md)
- [Probing fewer cells](search/fewer-cells.md)
- [A layout for filters: lists by value](search/filter-layout.md), which replaced most of [filtered search, and ranges](search/filters.md)
- [Indexing arrays and points](search/indexing-arrays.md)
- [Get by ID](search/get-by-id.md)
- [Exact search by error bounds](search/exact-search.md)
- [A read is a source, a filter, a collector and a projection](search/collector.md)
- [A page of results is several plain reads of one snapshot](search/pages.md)
- [One order for rows with equal scores](search/equal-scores.md)
- [Queries with a limit](search/queries-with-a-limit.md)
- [The query node](search/query-node.md)
- [Memory a live row](search/memory.md)
- [Wide vectors: originals larger than memory](search/wide-vectors.md)
- [Cheaper searches of wide vectors, and of many rows](search/wide-searches.md)
- [Why the log stalled during seals, compaction and trims](log/log-stalls.md)
- [Synthetic rows with the spectrum of real embeddings](search/real-spectrum.md)
- [Short codes on principal axes, and one table for a query](search/principal-axes.md)
- [Second cells, batched routing and cheaper samples: measured, not built](search/next-steps-for-search.md)
- [What probing lineages costs](search/cost-of-lineages.md)
- [Cheaper recall samples](search/cheaper-samples.md)
- [Probing less on text embeddings](search/effort-on-text.md)
- [Fewer reranks](search/fewer-reranks.md)
- [Cheaper routing and tagging](search/cheaper-routing.md)
- [What searching costs in a cluster](search/search-budget.md)
- [Filters that exclude the query's own neighbourhood](search/distant-filters.md)
- [Long rows under IP: measured, not cured](search/long-rows-under-ip.md)
- [Sizing regions by their real bytes](search/wide-rows.md)
- [Which machines hold a region](cluster/placement.md)
- [Zones: surviving the loss of a rack](cluster/zones.md)
- [Why searches get more recall than they ask for](search/surplus-recall.md)
- [Sub-cells and further entries](search/sub-cells.md), which lost
- [A query node's time at 260M rows, against its roofline](search/query-node-roofline.md)
- [Pooling samples among gateways that have their own read replicas](search/pooling-samples.md)
- [Settling close calls after the merge](search/close-calls.md)
- [Fewer rounds in a large collection](search/fewer-rounds.md)

## The cluster

- [A write carries the epoch that decoded it](cluster/writes-carry-their-epoch.md)
- [A change takes effect at one moment](cluster/one-moment.md)
- [The read replica's call](cluster/read-replica-call.md)
- [Stateless gateways](cluster/stateless-gateways.md)
- [The object store, and ledgers in it](cluster/object-store.md)
- [Retries to S3, and what check-store proves](cluster/s3-retries.md)
- [An etcd that can be thrown away](cluster/metadata.md)
- [Messages between nodes](cluster/transport.md)
- [Letting binary formats gain fields](cluster/extensions.md)
- [One cluster version, raised by the operator](cluster/cluster-version.md)
- [Pruning the catalog](cluster/catalog-pruning.md)
- [Forgetting the catalog's past](cluster/catalog-archive.md)
- [Fields and types that can be added](api/field-ids.md)
- [Partitions as a hidden field](api/partitions.md), [expiry as a filter and then a delete](api/time-to-live.md), and [one clock for expiry](api/one-clock-for-expiry.md)
- [Narrow vectors](api/narrow-vectors.md)
- [What a query costs apart from routing and scanning](cluster/batching.md)
- [The cost of handling a request](performance/request-path.md)
- [Waiting only when processors are scarce](cluster/waiting-under-pressure.md)
- [Past saturation, and the cost of waking up](cluster/overload.md)
- [Queries a core, in a steady state](performance/steady-state.md)
- [Every role on every machine, and the cost of a query](cluster/shared-machines.md)
- [Priorities on a machine that runs every role](cluster/priorities.md)
- [One owner for admission](cluster/admission.md)
- [From one machine to fifty](performance/scaling.md)
- [A thousand nodes](cluster/thousand-nodes.md)
- [Planning for 86,000 regions](cluster/planning-at-scale.md)
- [Where the slowest searches came from](cluster/tails.md)
- [The full load](performance/full-load.md)
- [The full load on fewer cores](performance/fewer-cores.md)
- [The full load, on what was left of the budget](performance/full-load-on-a-small-budget.md)
- [Cheaper writes](performance/cheaper-writes.md)
- [Six hundred machines](performance/six-hundred-machines.md)
- [Views as differences](cluster/view-differences.md)
- [Declaring each call once, and keeping JSON for control messages](cluster/typed-calls.md)
- [Batching while clients have latency to spare](cluster/batching-for-open-loops.md)
- [An overload ends when its cause does](cluster/overload-by-delay.md)
- [What sets the p99 when nodes stop on the rig](cluster/stopped-nodes-on-the-rig.md)
- [Steering searches by price, and noticing a stopped node](cluster/steering-by-price.md)
- [Pacing repair by the latency of searches](cluster/paced-repair.md)
- [A standby is a copy of the store](cluster/standby.md)

## The API

- [One table of the SDKs' quirks](api/sdk-quirks.md)
- [The choice of API](api/api.md)
- [Importing files as they are saved](api/import-of-saved-files.md)
- [Bans and compare-and-set, as clients see them](api/bans-api.md)
- [REST on the gRPC port, and what stock clients found](api/rest-and-clients.md)
- [A gRPC server of our own](api/own-grpc-server.md)
- [Costly reads: cancellation, a meter and classes](api/costly-reads.md)
- [Stalled and oversized requests, and strangers](api/stalled-requests.md)
- [Conditional writes, and delete by filter](api/conditional-writes.md)
- [A delete by a misspelt field](api/misspelt-fields.md)
- [A comparison with a missing member is unknown](api/json-unknown.md)
- [An upsert keeps its row's partition](api/upserts-keep-partitions.md)
- [Overlapping deletes by filter](api/overlapping-deletes-by-filter.md)
- [Long reads and iterators keep their snapshots](api/pinned-snapshots.md)
- [One layer for every operation, with users and roles](api/operations-layer.md)
- [Quotas and fair shares](api/quotas-and-shares.md)

## How fast it is

- [What the fixes after 9c5d3a5 cost](performance/cost-of-the-fixes-after-9c5d3a5.md)
- [What the cures after ca3a802a cost](performance/cost-of-the-cures.md)
- [Figures of earlier builds](performance/earlier-builds.md)
- [A search with many vectors](performance/many-vectors.md)
- [The benchmark](performance/benchmark.md)
- [The marketplace workload, and real embeddings](performance/marketplace-workload.md)
- [The baseline](performance/baseline.md)
- [One machine, against 5685f9e](performance/one-machine.md)
- [The sealed search against Faiss](performance/against-faiss.md)
- [Milvus under the same workload](performance/peers.md)
- [A rig for the large run's tail](performance/rig.md)
- [The stalls that came once a minute](performance/periodic-stalls.md)
- [A plan for the full load on 128 cores](performance/plan-for-the-full-load.md)
- [The full load, on hosts that steal time](performance/full-load-on-stolen-hosts.md)
- [Making a slow call name what it waited for](performance/naming-the-straggler.md)
- [Where the time goes at the full load](performance/where-the-time-goes.md)
- [A gateway at the full load](performance/gateway-at-full-load.md)
- [A plan for wide rows in three zones](performance/plan-for-wide-rows.md)

## Whether it keeps its promises

- [Fixes ported from the work that CI refused](testing/ported-fixes.md)
- [The simulator](testing/simulator.md)
- [A seeded model of takedowns, names, restores, imports and forced recovery](testing/a-model-of-takedowns.md)
- [The fault suite and its checker](testing/fault-suite.md)
- [How many of the fault suite's clusters may share a disk](testing/fault-suite-disk.md)
- [The fault suite's other calls: catalog changes, bulk deletes, iterators, restores and retries](testing/fault-suite-workloads.md)
- [Planted bugs: do the checks work?](testing/planted-bugs.md)
- [The last result for each promise](testing/promise-results.md)
- [What the closing checks of earlier releases showed](testing/closing-checks.md)
- [The API fuzzer](testing/api-fuzzer.md)
- [Fuzzing the limits](testing/fuzzing-the-limits.md)
- [Tests that failed now and then](testing/flaky-tests.md)
- [The soak that failed](testing/the-soak-that-failed.md)
- [Races in the Go tests](testing/races-in-the-go-tests.md)
- [Races in the regression cases](testing/races-in-the-regression-cases.md)
- [Four leads that nobody had reproduced](testing/leads.md)
- [The fault scenarios on S3](testing/fault-suite-on-s3.md)
- [What a fresh pair of eyes found](reviews/review.md)
- [A review of the takedown fixes](reviews/review-of-takedown-fixes.md)
- [A review of the search path](reviews/review-of-the-search-path.md)
- [A review of the reads that need the object store](reviews/review-of-reads-from-the-store.md)
- [A review of damage and full disks](reviews/review-of-damage-and-full-disks.md)
- [A review of what a busy node does differently](reviews/review-of-busy-nodes.md)
- [What independent testers found](testing/testers.md)
- [The differences that Milvus's own tests find](testing/milvus-differences.md)
- [The gRPC server under h2spec](testing/h2spec.md)
- [Runs of the promise check](testing/promise-checks.md)
- [The promises, checked on 0f898bb2](testing/promises-checked-on-0f898bb2.md)
- [The promises, checked on 2e07c86e](testing/promises-checked-on-2e07c86e.md)
- [The closing check of this release](testing/closing-check-of-this-release.md)
- [Rolling upgrades from 9c5d3a5](testing/rolling-upgrades.md)
- [A new user's start, and the release archive](testing/a-new-users-start.md)
- [The project's own checks, after the fixes of the known bugs](testing/checks-after-the-fixes.md)
- [Review of the fixes for clocks, drops and retry IDs](reviews/review-of-clocks-and-drops.md)
- [An independent review of masks, ports and callers](reviews/review-of-masks-and-callers.md)
- [Review of the fixes for bugs 47 to 52, 56, 66 and 110](reviews/review-of-progress.md)
- [Review of the fixes to restores, backups and auto IDs](reviews/review-of-restores-and-auto-ids.md)
- [An independent review of the fixes for bugs 41 to 45, 108 and 109](reviews/review-of-the-fixes-to-recall.md)
- [A review of how the fixes work together](reviews/review-of-the-round.md)
- [Review of the fixes to the log and to force-recover](reviews/review-of-the-log.md)
- [An independent review of the retry guard](reviews/review-of-the-retry-guard.md)
- [Review of the fixes for the object store and node folders](reviews/review-of-the-store.md)
- [Review of the fixes for values and filters](reviews/review-of-values-and-filters.md)
- [An independent review of the limits on deletes, shards and floods, and of slow links](reviews/review-of-bounds.md)
- [An independent review of the fixes for bugs 89, 151 and 152](reviews/review-of-slow-nodes-and-stores.md)
- [An independent review of the fixes for bugs 161, 162, 164, 169 and 177 to 181](reviews/review-of-the-last-fixes.md)
- [A review of the fixes of bugs 185 to 189](reviews/review-of-bugs-185-to-189.md)
- [What clients send, and the guard that is built on it](api/what-clients-send.md)
- [Inserts that stall for less than the race window](api/stalled-inserts.md)
- [Guarding callers that we do not know](api/unknown-callers.md)
- [Charging a conflict once](api/charging-a-conflict-once.md)
- [The record of last writes](log/record-of-last-writes.md)
- [A horizon for deletes and calls](log/horizon.md)
- [Idle collections](log/idle-collections.md)
- [Review of the challenge and of gaps in that record](reviews/review-of-the-challenge.md)
- [Review of the fixes of bugs 32, 127, 128, 130, 131 and 148](reviews/review-of-identical-calls.md)
- [An independent review of the restore rule and of bans](reviews/review-of-the-restore-rule-and-bans.md)
- [Review of the fixes for outages](reviews/review-of-outages.md)
- [An independent review of the fixes for bugs 68, 157, 158, 168 and 170](reviews/review-of-placement-and-indexes.md)
- [An independent review of the horizon, pruning, the upgrade and the guard](reviews/review-of-the-horizon.md)
- [An independent review of edits, names, partitions and expiry](reviews/review-of-edits-and-names.md)
- [An independent review of recall, pages, new types and import](reviews/review-of-answers-and-values.md)
- [An independent review of security](reviews/review-of-security.md)
- [An independent review of the gRPC server and stateless gateways](reviews/review-of-the-grpc-server-and-stateless-gateways.md)
- [An independent review of checkpoints, images, direct writes and idle collections](reviews/review-of-durability-and-erasure.md)
- [An independent review of the short codes, the order of ties and compaction's budget](reviews/review-of-short-codes-and-the-budget.md)
- [Review of the fixes of bugs 136 and 140 to 144](reviews/review-of-the-gaps-in-restores.md)
- [Review of the small cures and forced recovery](reviews/review-of-the-small-cures-and-forced-recovery.md)
- [Review of a name's takedowns, and of imports](reviews/review-of-names-and-imports.md)
- [Review of the stamps and the model](reviews/review-of-stamps-and-the-model.md)
- [Review of CI's scheduler](reviews/review-of-the-scheduler.md)
- [The stages of CI, and the data of earlier releases](testing/ci-stages.md)
- [A review of the last cures](reviews/review-of-the-last-cures.md)
- [A review of the work on the tail](reviews/review-of-the-work-on-the-tail.md)
- [A review of the change feed, roles, versioned deletes and searches by keyword](reviews/review-of-the-feed-and-roles.md)
- [A review of the standby](reviews/review-of-the-standby.md)
- [A review of the speed work](reviews/review-of-the-speed-work.md)
- [A review of the last commits, and of the changed checks](reviews/review-of-the-last-commits-and-changed-checks.md)
- [A review of three cures, and of the feed across a promotion](reviews/review-of-three-cures-and-the-standbys-feed.md)
- [A review of the shortened manual](reviews/review-of-the-shortened-manual.md)
- [A second reading of the changed checks, and of the last code](reviews/second-reading-of-the-changed-checks.md)

## The work of e5c8c0f2

These were written before the fixes that led to ca3a802a, so their figures predate those.

- [Bringing it back](cluster/bringing-back-e5c8c0f2.md), and what stayed in history
- [The state of the merge](testing/merging-the-unlanded-work.md): what has been run, and what remains
- Written since: [a bulk import never overrules a takedown](handoff/bulk-import-and-takedowns.md), [what the audit log proves](log/what-the-audit-log-proves.md), [the order of rows under a decay](search/order-under-a-decay.md),
  [folding to ASCII, and old stemmers](search/folding-and-stemming.md), and [text, sparse and hybrid search through gRPC and REST](performance/text-through-grpc-and-rest.md)
- [A stream node's fault in a busy cluster](log/saturation.md)
- [The audit log](log/audit-log.md)
- [Copies that are owed at a switch](api/copies-owed-at-a-switch.md)
- [What the catalogue's features cost](api/cost-of-the-catalogue.md): grouping under load, pages by offset, and a collection that uses none
- [Building an import's regions directly](handoff/bulk-import.md)
- [Guessing a ceiling for searches that visit many nodes](search/guessed-ceiling.md)
- [Giving each query the cells that it needs](search/cells-for-each-query.md)
- [Scoring close pairs again, to probe fewer cells](search/close-pairs.md)
- [Regrouping cells for routing: measured, not built](search/regrouping-cells.md)
- [Overlapping the misses of the TLB](search/overlapping-misses.md)
- [Calibrating a collection of a million cells](search/calibrating-a-large-collection.md)
- [Why a cluster's cells are worse than fresh ones, and a quicker k-means](search/quicker-k-means.md)
- [Larger cells, to keep the routing table under 4 GB](search/larger-cells.md)
- [Text and further vectors are attributes, with postings inside each region](search/text-and-hybrid.md)
- [Text nodes are a cache in front of the regions' own postings](search/text-nodes.md)
- [A keyword search takes all of a node's regions together](search/keyword-cost.md)
- [Hundreds of gateways](cluster/hundreds-of-gateways.md)
- [Levelling searches as well as rows](cluster/levelling-heat.md)
- [A mailbox for the read replica's client of the logs](cluster/follower-mailbox.md)
- [Reloading tokens and certificates](cluster/reloading-credentials.md)
- [Archives, containers and the chart](cluster/installing.md)
- [IAM roles, and the other assumptions about object stores](cluster/iam-roles.md)
- [Holding a released version's messages fixed](cluster/released-messages.md)
- [Searches in batches](performance/batched-searches.md), [the search of growing rows](performance/growing-search.md), and [a read replica at full size](performance/replica-at-full-size.md)
- [The full load under steady compaction](performance/steady-full-load.md)
- [The full load, with room for a fault](performance/full-load-with-headroom.md)
- [Cheaper checkpoints, loads and retry IDs](performance/cheaper-upkeep.md)
- [Faster imports and query iterators](performance/import-and-iterators.md)
- [26 cores, against the release](performance/against-the-release.md)
- [A rehearsal for 600 machines, with 1,000 processes](performance/rehearsal-for-600-machines.md)
- [Slow queries, traces and the dashboard](api/slow-queries-and-traces.md)
- [A console with history](api/console.md)
- [Results up to ef1d3e8](performance/earlier-results.md)
- [This release, against ca3a802a and d776977](performance/this-release.md)
- [The figures up to f45bd0b0](performance/figures-up-to-f45bd0b0.md), and [capacity from earlier builds](performance/capacity-from-earlier-builds.md)
- [Milvus's own tests, run whole](testing/milvus-suite.md)
- [Checks of earlier builds](testing/earlier-checks.md)
- [The closing check](testing/closing-check.md)
- [An independent review of text and hybrid search](reviews/review-of-text-and-hybrid-search.md)
- [An independent review of the fixes of bugs 310 to 331, and of the audit log](reviews/review-of-fixes-and-the-audit-log.md)
- [An independent review of batched searches, the calibrator's limits and cheaper upkeep](reviews/review-of-batched-searches.md)
- [An independent review of imports, tokens and the log of slow queries](reviews/review-of-imports-and-tokens.md)
- [A new user's trial of the release](reviews/trial-of-the-release.md)
- [An independent trial of the upgrade, the audit log and the console](reviews/trial-of-the-upgrade-and-the-audit-log.md)
- [A newcomer's reading: ten questions put to the docs and the code](reviews/a-newcomers-reading.md)
- [Checks of stateless gateways, checkpoints, warm restarts and batched searches](testing/checks-of-the-new-design.md)
- [Why a cluster with stateless gateways stalled for 50 s](testing/starved-stateless-cluster.md)
