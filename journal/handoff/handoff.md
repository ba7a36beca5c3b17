# Handoff, and what may be deleted

## The problem

Every two seconds some rows leave the growing side and join the sealed one. If those are two steps,
a query between them sees a row twice or not at all; Milvus's tracker has a dozen bugs of that
shape. Meanwhile any node may be dead, paused or slow, the coordinator included, and old files must
go promptly without ever taking one that somebody needs.

## One step, fenced by the object store

A view names the frontier, the regions, the deltas and the owners. Sealing, compacting and moving
are each a step from one view to the next, made by put-if-absent of its number. etcd only elects a
coordinator, to save wasted work; the model test runs several at once.

    ask each shard's backlog → pick F' → each shard writes a seal file → an index node writes a delta
      → the owners prepare the view → publish when every region has one loaded copy → announce

Nothing before the publish is remembered, because the logs still hold the writes. So there is one
remedy for a damaged seal file, a failed job and a view that nobody can load: seal again.

The decisions are a state machine (`internal/role/coordinator/planner`) with no clock or I/O. Its tests run the real
index jobs on a fake clock, compare every published view with a map, and check after every
collection that the views in service still have their files.

**Slow nodes.** A request that any replica or index node can serve goes to a second when the first
is late, without giving up on the first. Each attempt has file names of its own, so it does not
matter who finishes. The loser is asked last for five seconds, by when etcd has noticed if it is
dead. With a stream, an index and a query node all paused and none yet noticed, the first seal takes
under 5 s of fake time and the next under 2 s.

**Slow copies.** A view waits 200 ms for second copies. After that it is published with `Oldest` and
`Floor` held back, so the slow node's view stays servable. A node has one Prepare at a time and may
skip views, so `Oldest` is the least view that any owner relies on, not the last that all of them
have: two slow nodes might never have the same one.

**Long loads.** If a view named a new owner and waited for it, a move would stall every seal. So a
node loads a region first, outside any view, and is named when it has only to catch up. The same
goes for a compaction's output. The copy that it replaces is dropped in that same view.

## Which files may go

The obvious design is a list of condemned files in each view. It cannot name the file that a paused
job will write next minute, and somebody has to remember the jobs of a dead coordinator. Deleting by
age trusts clocks, and a job can be paused for longer than any age.

Instead a file's name carries its *birth*, the view under which its job began, and each view has a
*cutoff*. A view condemns every file born before its cutoff that it does not name, and `Publish`
refuses a view that newly names such a file. Replaced files, seal files and orphans are then one
case, and the collector needs one view and one listing. It is safe whoever runs it, however late.

The price is that a long job holds the cutoff back, and with it the deletion of everything born
since. Files also outlive their last view by 5 to 10 s. At rest the store holds 1.2 times the live
rows' bytes. Under churn that replaces 1.2% of the rows a second it held 2.3 to 2.7 times, and at
3.2% a second 4.0 to 4.8 times, with no trend in either.

## Bugs

- **A job born during a publish** (model test, seed 7, on its first run). A seal that began while
  view 4 was on its way to the store was born under view 3, and view 4's cutoff had been fixed
  without it. The check in `Follows` panicked rather than publish a condemned file. Work now counts
  a view in flight as published.
- **A coordinator that could not learn it was behind** (reading the query node's code). If its
  predecessor's last put landed just after it started, query nodes refused to prepare that number
  again. It took that for their failure, and never reached the put that would have fenced it. The
  test's stand-in had been more forgiving than the real node. It now refuses too, and the planner
  stands down on hearing of any view that is not its own.
- **Orphans in an idle collection** (model test, seed 218 of 400). Files born under the newest view
  need a later one to condemn them, and an idle collection publishes none. A dead coordinator's seal
  files stayed, and those can hold rows since deleted. The collector now reports such files, and the
  planner publishes one view to be rid of them.
- **Nobody asked again** (simulator, seed 7214). If every query node failed to prepare view 1, none
  was asked anything more, so none was ever seen to recover.
- **A Flush of the future** (by thought, before it happened). Clients hand the flush timestamp back,
  and sealing up to it would have dragged every shard's clock there. The planner seals only to a
  time that some log has reached.

## What is left

There is one frontier for all shards, so a shard without a majority stops the handoff. So does a
region that no owner can load. A file that is damaged in the store is [mended](../reviews/review.md) if one
owner still holds its rows; otherwise there is no repair but a backup. Views were JSON, at roughly
350 bytes a region, and now travel [as differences](../cluster/view-differences.md). A meta node hands query nodes their share.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### Publishing a view

The [planner](../../internal/role/coordinator/planner/planner.go) has a part for each kind of work. They propose edits to one [publisher](../../internal/role/coordinator/planner/publish.go), which drafts the next view.
All lasting state is in the published views, so a new coordinator can abandon any work in progress.

- Each view has a random **stamp**, which tells it from a rival coordinator's draft with the same number. Reads name the stamp.
- The floor rises once a view has all its copies, or those that [lag](../../internal/role/coordinator/planner/lag.go) have been passed over.
  Until then the view can be [undone](../../internal/role/coordinator/planner/store.go), if the store proves to lack one of its new files.
- Log replicas tell one another the floor, so they can trim without the store.
- Nodes [follow](../../internal/cluster/follow.go) each collection separately, and read only each view's [difference](../../internal/storage/view/diff.go) from the last.
  Meta nodes pass each query node its share, each draft is sent as its [difference](../../internal/cluster/protocol/prepare_diff.go) from the last, and a job [names](../../internal/cluster/protocol/abridged.go) a view instead of carrying its regions.
