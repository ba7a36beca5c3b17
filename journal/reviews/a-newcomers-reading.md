# A newcomer's reading

Can an engineer who is new to Tidewater find out how it works from the repository alone? In an independent review, a model that had written none of it was given
ten questions, and began at README.md and ARCHITECTURE.md. It confirmed each answer by reading the code, and ran nothing. Paths are under `internal/`, except those of tests.

The docs led straight to the right code for questions 1, 3 and 6, and most of the way for 2, 4, 5, 7, 9 and 10. No design page covered 8. The reading found no wrong behaviour.

## The questions and answers

**1. Where is a delete hidden from a stale query, and why is that safe?**
In `Replica.finish` (cluster/readreplica/finish.go), which drops any hit, sealed or growing, for which the mirror's `Segment.Fate` (storage/growing/mask.go) shows a delete after T.
`leader.release` (role/stream/shard/lease.go) acknowledges a delete only when every read replica has it, or that replica's lease has ended or been revoked.
`horizon.serve` (cluster/shardclient/snapshot.go) gives an old snapshot only under an unrevoked lease from every shard, so the mirror has every acknowledged delete. Eventually, and bounds over 2 s, give this up.

**2. How does a strong search through a stateless gateway get its snapshot, and which messages does it send?**
`BeginSnapshotFor` (cluster/reader/snapshot.go) calls `Collection.Request` (cluster/replicaclient/snapshot.go), which sends a read replica a `KindFinish` with no reads, while `KindReadSealed` calls go to the query nodes.
The replica's `serveFinish` (cluster/serving/serve.go) waits for a barrier that began after the call arrived: a `KindRequest` to each leader, a `KindReply` that a majority has confirmed, and every `KindFeed` up to the highest timestamp.
It returns a ticket, which the gateway sends back with the hits in a second `KindFinish`. If that is hedged to another replica, which cannot `Redeem` the ticket, that one takes its own strong snapshot.

**3. What is the commit point of a seal, and why can a row be neither missed nor seen twice across it?**
It is the put-if-absent of the next numbered view, `Ledger.Publish` (storage/view/ledger.go), which `publisher.publish` (role/coordinator/planner/publish.go) asks for once every region has a loaded copy.
A query uses one view: query nodes answer at exactly its F or refuse, the mirrors give (F, T], and `Fate.Changed` drops the sealed rows that those replace.
The logs keep (F, F'] until a later view raises the floor (`publisher.finalise`), and `Mask.Intact` (cluster/readreplica/mask.go) fails a read whose mirror was trimmed past its F.

**4. What decides which region is compacted next and how fast, and what happens when compaction falls behind?**
`pickCompactions` (role/coordinator/planner/picker.go) scores dead and added rows against each region's own jittered thresholds, and `compactor.compact` starts erasures first, then disputed regions and changes of metric, then repairs, and then the highest scores.
While the collection is searched, `advanceBudgets` (budget.go) allows three to four bytes for each written, and compaction yields to late seals. Both limits end when `pressure` (debt.go) reaches 0.5.
Past 1, `throttle.debtLimit` (throttle.go) slows inserts, to 2 MiB/s at the least, and one that has waited 3 s is refused. Deletes are not slowed, and seals do not wait.

**5. What stops a wrong bit in a checkpoint's deletion vector from reviving a row?**
The index node derives each region's count and digest of live rows from the files alone (`joined.nextState`, storage/segment/join.go).
`checkpointer.verify` (role/coordinator/planner/checkpoint.go) drops the checkpoint unless those equal what two owners, or the only one, reported for that view.
Afterwards each part of the file has a checksum, and every load, restore and replay adds up the rows that it really kept and calls `Stored.Check` (storage/segment/stored.go).

**6. After a warm restart, how does a query node learn which rows of its images are live?**
From the store, since an image does not say. `Shelf.Restore` (role/query/sealed/restore.go) reads the region's entries and its newest deletion vector, and `restoration.match` keeps a row of the image only if a live entry has its key and the hash of the whole row.
It reads the other live rows from the store, and checks the count and digest (`Region.checked`). `follower.catchUp` (role/query/load.go) then applies the later deltas.

**7. How does a search decide how many cells to probe, and what keeps that right as data drifts?**
`Calibrator.Begin` (index/recall/calibrator.go) sizes the first round by what searches of that kind have needed. After each round, `prober.next` (cluster/reader/probe.go) asks `Search.Growth`, which stops once `Progress.missed` (rule.go) predicts few enough misses.
`sample.take` (cluster/reader/sample.go) keeps comparing real answers with a search of five times the cells, and sometimes of all, which corrects the prediction for each class.
In `class.addSample` (class.go) old samples decay, and two CUSUM tests restart a class that has changed. `limitFactor` (shortfall.go) keeps a few bad samples from multiplying the load.

**8. Two partial updates of different fields race with a delete of the same sealed row. Where are they ordered, and where does the vector come from?**
The key's shard leader orders them, in `leader.admit` (role/stream/shard/admit.go). Each gateway first gets the whole row (`readForEdit`, role/gateway/edit.go), whose vector a query node reads from its disk or else the store (`Reader.vector`, role/query/sealed/scan.go).
`rebaseEdit` (role/stream/shard/edit.go) looks at the changes since that read, uncommitted ones too. It applies the second patch to the first one's row, vector included, and skips a patch that follows the delete, so the row ends up deleted in every order.
If the log no longer reaches the read, the verdict is `Stale`, and the gateway reads again.

**9. One query node becomes slow. What notices, what is sent where, and what keeps that from becoming a storm?**
Each gateway's `fanOut.checkLate` (cluster/fanout/hedge.go) notices after 20 ms, and `hedge` sends that node's parts to the regions' other owners. `Peer.suspect` (health.go) has later reads pass it over for 30 to 500 ms, and `measureLink` (slowlink.go) for as long as pings are slow.
`admitHedge` allows one hedge in 20 calls, and only to healthy backups, unless the node is silent. `Tracker.timed` lengthens the delay when most calls are slow, and a gateway that hears from nobody blames itself first.

**10. How is a field added to a message without breaking a rolling upgrade, and which tests enforce that?**
Add a version in base/compat/compat.go unless the newest is unreleased. Add the field as a new JSON name, or with `Writer.Extension` and `Reader.TrailingExtensions` (base/codec/extension.go); if ignoring it could change an answer, make it `Required` and send it only once `Catalog.Allows` the version.
`TestMessagesMatchTheGoldenFile` fails until it is run with `-update`, and `TestReleasedMessagesChangeOnlyWithTheClusterVersion` until there is a new version, if the last has been frozen (both in test/houserules).
`TestARollingUpgradeCanBeUndoneUntilTheVersionIsRaised` (test/operations) tests the mechanism with an imitation of the next release.

## What was hard, and what was mended

| Question | What was hard | Mended in |
|---|---|---|
| 1 | The docs say read replica, barrier and delete. The leader's code says `gateway`, `probe` and `takedown`. `shardclient.horizon` is not the docs' horizon | ARCHITECTURE.md, and those types' comments |
| 2 | The page said that a strong search asks for its snapshot "first", and the code overlaps the two. There is no message for it to look for: it is an empty `Finish`. Nothing said how a hedge copes with another replica's ticket | design/read-replicas.md |
| 2, 7 | Three links in the path of a search led to files that no longer do that step, and none to the state machine that has the steps in order. A view was "pinned", which elsewhere is what iterators do. T was said to be the barrier's timestamp, and may be later | ARCHITECTURE.md |
| 3 | The condition for publishing a view was missing | ARCHITECTURE.md |
| 4 | No page gave the order of compactions, or said that some start early. The code's "remnant" was in no design page, and one comment called a seal a "cut" | design/handoff-and-compaction.md |
| 5 | The argument rests on "digest", "owner" and "base", none of which was defined. A checkpoint's regions were said to have the same owners, and are only sorted by them | The same, and ARCHITECTURE.md |
| 7 | The page left out drift, and did not define a kind or a class. Two comments still said that every sample searches every cell | design/index.md, index/recall |
| 8 | Only the user's guide had partial updates, and the code calls them edits | A new section of design/log.md |
| 9 | Hedging had no figures, one of its four limits, and nothing on who notices | design/fan-out.md |
| 10 | The example is wrong for a nested value such as an `Attempt`, where an old reader would take the extension for the next attempt. The page did not say how to tell that a version is released, or what the tests leave unchecked | reference/formats.md |

ARCHITECTURE.md also lacked the text nodes.

## What is still hard

- **Names with several meanings.** Renaming them was beyond a change to docs. Besides `gateway` and `edit`: five types are called `follower` or `Follower`, and two `Shelf`. A `probe` is a barrier or a visit to a cell,
  to `stamp` is to give a timestamp while a `Stamp` is a view's ID, and `probation` differs between `fanout` and `planner`.
- **Private words,** such as `climber` (a region being advanced to a view), `buried`, `shed`, `deaf` and `lateCheck`, which also judges partial updates and conditions.
- **Files with several jobs.** role/stream/shard/lease.go has leases, the handling of every request, and replies. `leader.admit` is one loop of 75 lines for retries, partial updates, conditions, bans and staging.
  role/stream/shard/condition.go also has the record of upserts for auto IDs. In the planner, spread.go is early compaction and commit.go is not a seal's commit point.
- **A search has two paths through `serving` and `replicaclient`,** one stepped in batches and one on a goroutine, and both must be read.
- **The calibration is hard to predict.** The stopping rule is one formula, but a correction, a penalty, a slew limit, a shortfall and the blends' caution all scale its threshold in `Search.enter`.
- **The rules for formats are only partly enforced.** Version 33 has no `wire-33.released` until a release is tagged, so the test of released messages has nothing to compare yet. Once a later version exists, it accepts any change of bytes.
  No feature uses `Catalog.Allows` yet, so there is no example to copy.
