# Seals on a slow store: fewer trips, and from node to node

## The problem

On 214 cores the frontier was 7 to 15 s old, and compaction's debt rose while the index nodes idled. The store took 30 to 130 ms a request.
An independent study gave every request 200 ms and counted about 52 in turn for one seal, with three endpoints: 7 while the shards wrote, 22 in the index job, 12 on the query nodes and 12 to publish.
Two requests in five only read the cluster's ID. Every seal was therefore late, and compaction yielded to late seals, so it hardly ran.

## The design

| Step | Change | Trips in turn that are left |
|---|---|---|
| 1 | Compaction yields only if the seals are late **and** a quarter of the index or query nodes report saturated processors | |
| 2 | Data files are put without their own checks of the ID. The puts of a seal share the check before them. A publication makes its first checks side by side, and announces the view before it writes the spare | Publishing, 4 in place of 12. A follower's read of a view, 4 in place of 6 |
| 2 | A seal job carries its regions. Deltas, remnants and new bases are read from their writers | Index job: the seal files and the delta's put |
| 3 | Each step offers its file as the upload begins | The longest upload, and then the view's 4 |
| 3 | The next view is prepared while the last is confirmed | |
| 3 | A seal of 50,000 changes begins after 1 s | |
| 3 | Under heavy writes one index node is kept for seals | |

With several endpoints, each put is still followed by a read of the ID at the endpoint that took it.

**What stays checked.** The records of deletes, bans and last writes are still checked before and after each put, since nothing looks for them later, and another cluster would act on them.
They are off the critical path, so their three trips cost little. A data file needs no check, because the publication finds it in the store before and after the view's put
([bug 143](../bugs/bug-143-brief-rollback-of-the-store.md), [bug 150](../bugs/bug-150-store-put-back-just-before-a-view.md)). Deletions are checked as before, and a folder is checked around every put.
The price is that a store which is exchanged may be left a few orphaned data files, in the 4 s before a node notices.

**An offer is a side call.** We first meant each step to answer early, with a second call to await its upload. That needs a timeout of its own, which a slow store would keep tripping, and loses the hedging of uploads.
Instead the step's call is unchanged, and a second call only says when its file can be read. Any replica's seal has the same bytes, so one may offer the file and another store the records.
Two deltas have different names, so if another index node wins, the draft is withdrawn.

**Seal files are still uploaded,** though the index node seldom reads them there. They are its fallback, and dropping them belongs with giving each shard one object a seal.
"Reading seal files whole" from the store was not built, since offers replace it outside bulk loads.

**Read-back.** Query nodes used to read each delta from the store before its view was published, which found damage while the logs still had the rows. Now the writer reads it back in the background, and damage is mended from the query nodes.
That is later, and far dearer when it happens. S3 checks each upload's digest, so it needs a store that rots within a second.

## Measurements

    rig --gateways 3 --rate 600 --rows 600000 0=store:30,130,400 [0=cap:200] 14=phase:a 44=end

Nine cores of a shared 32-core machine, at a tenth of the full write rate, for 30 or 40 s. **Each figure is one run, on a fresh seed, and the builds did not take turns.** No run broke a promise.
The rig divides speeds by ten, and not the size at which an upload goes in parts. A delta then goes as one request where a real one goes as eight, so these runs give a request 400 MB/s in place of 50.

| Build; each adds to the last | Links | Frontier's age, median and most, s | Compactions a second | Debt by thirds, thousand rows |
|---|---|---|---|---|
| Before | No cap | 6.2, 8.1 | 0.23 | 34, 30, 81 |
| Steps 1 and 2 | No cap | 2.7, 4.3 | 2.40 | 0, 10, 42 |
| Offers, confirming apart, and 1 s | No cap | 1.7, 2.8 | 2.60 | 10, 29, 30 |
| A reserved node | No cap | 1.9, 3.0 | 2.63 | 35, 46, 35 |
| The same | 400 MB/s | 2.0, 3.0 | 2.30 | 1, 54, 52 |
| Before, at 300 queries a second | 200 MB/s | 8.0, 10.9 | 0.27 | 62, 66, 123 |
| Steps 1 and 2 | 200 MB/s | 5.5, 10.8 | 1.63 | 0, 0, 8 |
| Offers, confirming apart, and 1 s | 200 MB/s | 5.6, 10.6 | 1.63 | 86, 106, 109 |
| A reserved node | 200 MB/s | 4.4, 7.9 | 1.80 | 1, 22, 56 |
| The same, again | 200 MB/s | 4.1, 10.6 | 1.52 | 15, 56, 70 |

Step 1 was not measured by itself here. The study's prototype of it raised commits from 0.8 a second to 2.4.
Offers and the wait of 1 s were separated only at 200 MB/s and 300 queries a second, where the link hides both: 4.5 and 10.9 s with offers alone, 6.4 and 12.6 with both, and 4.8 and 10.5 with neither.

## What failed, and wrong guesses

- **We expected trips to be the whole story. At 200 MB/s the index node's link is.** A worker sends every file three times: to the store and to two query nodes. A full load's deltas are then 93 MB/s before any remnant,
  and a wave of compactions doubles them. Once a seal is late the next is larger, and the age runs away until the wave ends. Between waves it was 1.5 to 2.5 s.
- **Half the weight of remnants** for the reserved node ("planner: a reserved worker's seal carries half its weight of remnants") left the age at 4.2 and 11.6 s, and at 4.3 and 10.2, and cut commits to 1.05 and 1.35 a second. A commit that waits gains more rows to route. It was reverted.
- **Reading a delta from the store when its upload had already ended** ("query: a draft's delta that is already stored is read from the store") should have relieved that link. The age was 6.4 and 14.7 s, and then 4.1 and 12.4, against 4.1 and 10.6 in the run between them without it. With no cap it was 2.0 and 3.2. It was reverted.
- **With the rig's 50 MB/s a request,** which is 5 after scaling, the age was 9.8 and 17.0 s after a load of 1.2M rows, and 4.2 and 12.9 with the wait of 1 s. One request then barely carries the writes.
- **With the real bytes** (`--scale 6 --dim 768`, 200 MB/s) nine cores were too few, and every build slowed inserts: 12.2 and 18.2 s before, 8.7 and 19.4 after step 2, and 11.8 and 15.8 with offers.
- A query node that gave up on a slow writer found nothing in the store yet, and waited half a second to try again. It now goes back to the writer.
- The planner took the rig's collection for one that is not searched, since its searches probe few cells. So these runs had no budget, and their waves are sharper than a real cluster's.

## Under faults

The scenario `s3-cut-from-store` ran twice. The first run shared 14 cores with a load of over 200, although it is meant to run alone. It gave no wrong answer, but calls stopped for 3 to 5 s twice,
and a gateway grew to 1,168 MiB, over its limit of 1,024. Stream nodes reached 952 MiB, so they now let go of a seal file a second after its upload.
The second run had that change, and nine cores to itself. It passed: no call stopped for over 0.16 s while a node lacked the store, and the peaks were 742 and 568 MiB.
The old build was not run on the crowded cores, and the other three S3 scenarios were not run.

## What is still open

- The age is not held to 3 s on links of 200 MB/s, and no run was long enough to show that the debt is flat.
- The ID is still 30 to 40% of all requests. Most now come from every node's polls and from deletions, and none of those delays a seal.
- A gateway learns of a view four trips after it is announced, which the coordinator's metric of the age does not show.
- A seal each second makes half as many views again at the full load. Its cost to read replicas was below these runs' noise, and was not profiled.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Seals from node to node

A request to S3 takes tens of milliseconds, so unless the store is a folder, the steps of a seal [overlap their uploads](../../internal/role/coordinator/planner/offers.go).

    log replicas   encode ─┬─ upload the seal files and the records of deletes ─────────┐
    index node             └─ read them from memory, route ─┬─ upload the delta ────────┤
    query nodes                                             └─ read it from memory ─────┤
    coordinator                                                                         └─ put the view, announce, confirm

- A node **offers** its file from memory as the upload begins. Its call ends only when all is stored, and is hedged as usual. A reader that gets no answer goes to the store.
- From 20 MB/s of writes, the store **fans out** the delta. The query nodes wait for its upload, and read only its directory and keys from the index node, which then sends each row once instead of three times. The next seal's job does not wait.
- While a stream node has searches or deletes, it [spreads](../../internal/role/stream/calls.go) the index node's copy of a seal file over a sixth of its interval, and the store's over a third, to leave room on the link for the log. Neither takes over 500 ms.
- A shard's leader writes its seals, unless its node leads other busy shards too. It then [names](../../internal/role/stream/shard/sealer.go) a follower with less to send.
- The view is put only when every such call has succeeded. If one fails, the draft is withdrawn, and seals go through the store until a view is published.
- The view is announced four requests later: the checks of its files and its predecessor, the put, a look for a tombstone, and the store's ID.
  The coordinator then **confirms** that one store has the view and its files. The next view may be prepared meanwhile, but is not put, and a flush does not return.
- Under heavy writes, one of three or more index nodes is [kept for seals](../../internal/role/coordinator/planner/workers.go), so that a delta does not share its link with a wave of compactions. At half the limit on debt it compacts too.
- The index node [reads the delta back](../../internal/role/indexer/readback.go) afterwards, as far as the query nodes had it from memory, since nobody else would notice that the store had damaged it.
- A seal file that is slow on two nodes shows that the store is [starved](../../internal/role/coordinator/planner/starved.go). Jobs are then hedged, and time out, up to five times later, since a second upload would take from the first.
