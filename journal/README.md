# Journal

One file for each key decision: the problem and how we knew, what we tried with its numbers, what
failed, and why we chose as we did. Figures are from the commit and machine that each entry names.

[The list of known bugs](bugs/README.md) has a file for each, and its state.

## The state of the work

**The brief's full load has never passed under steady compaction.** No work on the tail or on the cost of a query has begun since ca3a802a. The known losses came first.

### The known losses

Four rules and some small cures are on main, behind cluster version 36: [names](api/a-name-keeps-its-takedowns.md), [imports](handoff/imports-and-takedowns.md), [forced recovery](log/force-needs-proof.md) and [stamps](api/row-stamps.md).
An independent review tried each, and [a seeded model](testing/a-model-of-takedowns.md) mixes them. [Their cost](performance/cost-of-the-cures.md) is measured.
These can still lose a takedown or give a wrong answer, and a server could perhaps prevent them. Each is in the [known issues](../docs/known-issues.md).

| What remains | Why, or what would cure it |
|---|---|
| Bugs [1260](bugs/bug-1260-late-copy-revives-an-expired-row.md), [1261](bugs/bug-1261-switch-loses-an-added-default.md) and [1262](bugs/bug-1262-old-export-overrules-returned-deletes.md) | The review of the stamps found them. Each has a failing case, and comes before any speed work. The first two have [cures in history](#work-that-is-in-history-and-not-in-the-tree). 1262 needs an import's read time in the log |
| A name passes to plain copies of rows that were read, and taken down, before the new collection was created | The check counts from the creation, or from an import's `--as-of`. Counting the whole horizon would close it, but would refuse every rebuild that lists an old key again. We kept the narrower rule |
| A plain copy lands after its original is dropped, or is repeated after a canary, or is stale only by a removed dynamic field | It sends what a new listing does. See [stamps](api/row-stamps.md) and [late copies](api/late-copies.md) |
| A returning replica's takedown, where the record has a gap | [Three cases](log/returned-deletes.md) in which the stamps cannot decide |
| A move misses a second of takedowns if a gateway's and a stream node's clocks are both fast | [Bug 1221](bugs/bug-1221-fast-clock-at-creation-hides-takedowns.md) |
| Bans synced under a dropped collection's name hide a lost file | [Repairing bans](log/repairing-bans.md) |
| A grown file with auto IDs adds its former last batch again | Batches are named by their contents |
| An import can undo a move between partitions of the last milliseconds | It lacks the leader's correction that [an upsert has](api/upserts-keep-partitions.md) |
| Long rows under IP lower recall | [Measured, not cured](search/long-rows-under-ip.md). The cure changes the view's format |

A switch still compares both collections on one gateway. The comparison by buckets is [designed](api/late-copies.md), and not built.
The model has no concurrent steps, lifts, expiry, partitions, string keys or auto IDs.

### Work that is in history, and not in the tree

CI has run on neither. Apply them in this order.

| Work | Apply it with | What it still needs |
|---|---|---|
| The cures of 1260 and 1261, a mended `copy()` in the guide, and the options for 1262 | `git cherry-pick e3e2c401..570702c8` | 20 runs of its cases, which have had three; the other cases of switches; the model; the fault scenario `aliases`; a line in the changelog |
| Text and hybrid search, further vectors, the audit log, bulk import, batched searches and the slow-query log, as cluster version 37 | `git cherry-pick -m 1 2d2939cc` | All of CI, an independent test and benchmarks. Its `journal/testing/merging-the-unlanded-work.md` has the exact list. It already follows the four rules |

### CI and the tests

- [One scheduler](testing/ci-stages.md#whole-runs) runs every stage. It has not reached the goal of 20 minutes, since timed cases keep cores that they hardly use.
- Its one whole run failed one case of 1,904 jobs, on shared cores. Cores are now shared less, and no whole run has followed that change.
- Not yet shown with it: `make check` in two minutes, `make test` on two cores, and `make mutants`. The whole fault suite has not run on the cures.
- The slow index node's test failed once more, beside other work. [Bug 1120](bugs/bug-1120-slow-seal-not-hedged-while-logs-fill.md) is the likely cause and is fixed, but that test's margin is thin. 184 and 196 are still unexplained.
- These failed on a starved machine, and their causes are not proved: `test_every_write_after_every_change[remote-paused]` and `[remote-cut-off]`, 893's control, and promise 9 in the fault scenario `aliases`, whose set-up has changed.

### Numbers in use

| What | Taken |
|---|---|
| Cluster versions | 36 on main. 37 by the unmerged work |
| Tags of a write in a log entry | Up to 11. The unmerged work has 6 and 7 |
| Bits of a guard | Up to 17, and 30 and 31. The unmerged work has 11 and 30 |
| Kinds of message | 172, 198, and 200 to 229, besides those in `protocol` |
| Bugs | Up to 1279 |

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
- [Cheaper writes](performance/cheaper-writes.md)
- [Six hundred machines](performance/six-hundred-machines.md)
- [Views as differences](cluster/view-differences.md)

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

## Whether it keeps its promises

- [Fixes ported from the work that CI refused](testing/ported-fixes.md)
- [The simulator](testing/simulator.md)
- [A seeded model of takedowns, names, restores, imports and forced recovery](testing/a-model-of-takedowns.md)
- [The fault suite and its checker](testing/fault-suite.md)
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
- [Rolling upgrades from 9c5d3a5](testing/rolling-upgrades.md)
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
