# Journal

One file for each key decision: the problem and how we knew, what we tried with its numbers, what
failed, and why we chose as we did. Figures are from the commit and machine that each entry names.

[The list of known bugs](bugs.md) has a file for each, and its state.

## The log, and what a query may see

- [The log](log.md)
- [Old, empty and damaged disks](old-disks.md)
- [Full disks](full-disks.md)
- [Large inserts, and capacity for deletes](large-inserts.md)
- [Recovering a shard whose replicas will not return](force-recover.md)
- [A log disk that has failed](failed-disks.md)
- [Snapshots and ticks](snapshots-and-ticks.md)
- [A leader that no gateway can reach](hidden-leader.md)
- [Slow and lossy nodes](slow-nodes.md)
- [Where replicas and regions go after a fault](after-a-fault.md)
- [Takedown leases](takedown-leases.md)
- [Retries, delayed requests and takedowns](retries.md)
- [A review of retries, staged inserts and limits](review-of-retries-and-limits.md)
- [Where the growing rows are searched](growing-rows.md)
- [The layout of a gateway's growing rows](growing-layout.md)

## From growing to sealed

- [Handoff, and what may be deleted](handoff.md)
- [Deletes and compaction](deletes-and-compaction.md)
- [Cheaper compaction](cheaper-compaction.md)
- [Mending a damaged region when its owners disagree](damaged-and-disputed.md)
- [The files in the object store](segment-files.md)
- [Bulk load](bulk-load.md)
- [A load's memory and disk, backfills, and waves of splits](load-memory.md)
- [Query nodes without float32, and a smaller store](vectors-on-disk.md)
- [Lending encoded rows](lending-encoded-rows.md)
- [Backups, takedowns and erasure](backups-and-erasure.md)
- [Drops and other catalog changes](catalog-changes.md)
- [A panic in one collection](panics.md)
- [A restore that can prove it knows every takedown](restore-and-takedowns.md)

## Searching

- [Short codes: signs against 4-bit product quantisation](short-codes.md)
- [A leaner scan of the cells](leaner-scan.md)
- [The routing table](routing-table.md)
- [Routing among 86,000 regions: a second table against a graph](routing-levels.md)
- [Better cells: their size, a second assignment, and rewriting sooner](cell-quality.md)
- [When a search stops](stopping-rule.md), which replaced [one nprobe for all](recall-tuning.md)
- [Probing fewer cells](fewer-cells.md)
- [A layout for filters: lists by value](filter-layout.md), which replaced most of [filtered search, and ranges](filters.md)
- [Get by ID](get-by-id.md)
- [Exact search by error bounds](exact-search.md)
- [Queries with a limit](queries-with-a-limit.md)
- [The query node](query-node.md)
- [Memory a live row](memory.md)
- [Wide vectors: originals larger than memory](wide-vectors.md)
- [Cheaper searches of wide vectors, and of many rows](wide-searches.md)
- [Why the log stalled during seals, compaction and trims](log-stalls.md)
- [Sizing regions by their real bytes](wide-rows.md)
- [Which machines hold a region](placement.md)
- [Zones: surviving the loss of a rack](zones.md)

## The cluster

- [The object store, and ledgers in it](object-store.md)
- [An etcd that can be thrown away](metadata.md)
- [Messages between nodes](transport.md)
- [What a query costs apart from routing and scanning](batching.md)
- [Past saturation, and the cost of waking up](overload.md)
- [Queries a core, in a steady state](steady-state.md)
- [Every role on every machine, and the cost of a query](shared-machines.md)
- [Priorities on a machine that runs every role](priorities.md)
- [One owner for admission](admission.md)
- [From one machine to fifty](scaling.md)
- [A thousand nodes](thousand-nodes.md)
- [Planning for 86,000 regions](planning-at-scale.md)
- [Where the slowest searches came from](tails.md)
- [The full load](full-load.md)
- [The full load on fewer cores](fewer-cores.md)
- [Six hundred machines](six-hundred-machines.md)
- [Views as differences](view-differences.md)

## The API

- [The choice of API](api.md)
- [REST on the gRPC port, and what stock clients found](rest-and-clients.md)
- [Costly reads: cancellation, a meter and classes](costly-reads.md)
- [Stalled and oversized requests, and strangers](stalled-requests.md)
- [Conditional writes, and delete by filter](conditional-writes.md)
- [Long reads and iterators keep their snapshots](pinned-snapshots.md)

## How fast it is

- [The benchmark](benchmark.md)
- [The marketplace workload, and real embeddings](marketplace-workload.md)
- [The baseline](baseline.md)
- [One machine, against 5685f9e](one-machine.md)
- [The sealed search against Faiss](against-faiss.md)
- [Milvus under the same workload](peers.md)

## Whether it keeps its promises

- [The simulator](simulator.md)
- [The fault suite and its checker](fault-suite.md)
- [The fault suite's other calls: catalog changes, bulk deletes, iterators, restores and retries](fault-suite-workloads.md)
- [Planted bugs: do the checks work?](planted-bugs.md)
- [The API fuzzer](api-fuzzer.md)
- [Tests that failed now and then](flaky-tests.md)
- [Four leads that nobody had reproduced](leads.md)
- [The fault scenarios on S3](fault-suite-on-s3.md)
- [What a fresh pair of eyes found](review.md)
- [A review of the takedown fixes](review-of-takedown-fixes.md)
- [A review of the search path](review-of-the-search-path.md)
- [A review of the reads that need the object store](review-of-reads-from-the-store.md)
- [A review of damage and full disks](review-of-damage-and-full-disks.md)
- [A review of what a busy node does differently](review-of-busy-nodes.md)
- [What independent testers found](testers.md)
- [Runs of the promise check](promise-checks.md)
- [The project's own checks, after the fixes of the known bugs](checks-after-the-fixes.md)
- [Review of the fixes for clocks, drops and retry IDs](review-of-clocks-and-drops.md)
- [An independent review of masks, ports and callers](review-of-masks-and-callers.md)
- [Review of the fixes for bugs 47 to 52, 56, 66 and 110](review-of-progress.md)
- [Review of the fixes to restores, backups and auto IDs](review-of-restores-and-auto-ids.md)
- [An independent review of the fixes for bugs 41 to 45, 108 and 109](review-of-the-fixes-to-recall.md)
- [A review of how the fixes work together](review-of-the-round.md)
- [Review of the fixes to the log and to force-recover](review-of-the-log.md)
- [An independent review of the retry guard](review-of-the-retry-guard.md)
- [Review of the fixes for the object store and node folders](review-of-the-store.md)
- [Review of the fixes for values and filters](review-of-values-and-filters.md)
- [An independent review of the limits on deletes, shards and floods, and of slow links](review-of-bounds.md)
- [An independent review of the fixes for bugs 89, 151 and 152](review-of-slow-nodes-and-stores.md)
- [An independent review of the fixes for bugs 161, 162, 164, 169 and 177 to 181](review-of-the-last-fixes.md)
- [A review of the fixes of bugs 185 to 189](review-of-bugs-185-to-189.md)
- [What clients send, and the guard that is built on it](what-clients-send.md)
- [The record of last writes](record-of-last-writes.md)
- [Review of the challenge and of gaps in that record](review-of-the-challenge.md)
- [Review of the fixes of bugs 32, 127, 128, 130, 131 and 148](review-of-identical-calls.md)
- [Review of the fixes for outages](review-of-outages.md)
- [An independent review of the fixes for bugs 68, 157, 158, 168 and 170](review-of-placement-and-indexes.md)
- [An independent review of security](review-of-security.md)
- [Review of the fixes of bugs 136 and 140 to 144](review-of-the-gaps-in-restores.md)
