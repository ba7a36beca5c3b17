# One cluster version, raised by the operator

## The problem

Nodes refused any protocol but their own, so nearly every upgrade stopped the cluster. Stored data had the opposite fault: the catalog gained fields
under the same format, and a node erased those that it did not know whenever it changed anything, even to reserve auto IDs.

## Choices

**One number, or a protocol version and a storage version?** The plan had two. But the version agreed on a connection cannot decide what a message holds: a feed is encoded
once for every gateway, a Raft entry is both a message and stored data, and messages are queued before the handshake. Only a version that the whole cluster shares can decide that.
So there is one list, which goes on from protocol 32. The handshake compares ranges of the same numbers, and after a raise a node's range starts at the active version.

**Where is it kept?** In the catalog. etcd may be thrown away, and a separate object would add a request to every poll. A feature's first use usually changes the catalog
too, so the check and the use are then one compare-and-swap.

**Who raises it?** The operator. Raising it as soon as the last node is upgraded would end the way back at the moment when it is most likely to be wanted.

**What about a node that is down?** It does not hold up the raise, since a dead machine may stay listed for ever. It exits when it reads the catalog, peers refuse its new
connections, and what it must not misread is in required extensions.

**Keep unknown fields of the catalog, or refuse to rewrite?** Keeping them sounds friendlier, but an old node that dropped a collection would keep an alias to it. Refusing is always right,
and never happens in an upgrade that follows the rules, since a new field needs a new version. The check is skipped for format 1: 624ed7e wrote `Created` and `Changed`,
which have since been retired, and a strict reading would have frozen every catalog of that release.

**The last full stop.** Released programs have no version to raise, so the first start publishes format 2 by itself. The first design did so at once. But the released manual says that most
upgrades go one node at a time, and one new node would then have made the catalog unreadable to a running cluster. A new node now starts no role until etcd lists no live old one.

## Checks

A test builds an imitation of the next release with Go's `-overlay`. It has one more version, and adds an extension to messages, log entries, snapshots and segment files, which becomes required once that version is active.
Nine nodes are upgraded, rolled back, upgraded again and raised, under writes, deletes and strong searches. No call fails, and every row is right.
The test found one bug: a node that slept through the raise noticed, but never exited, because the loop that follows the store waited for goroutines that it had not cancelled.

With three nodes of ef1d3e8, and again of 624ed7e: one node was started with the new program, and waited while the others created a collection. It went back to the old program. All three were then upgraded,
were ready in 1.2 s, and had every row. The old program then refused the store.

## What versions 35 to 38 send and store

[Formats](../../docs/reference/formats.md) has the rules.

Cluster version 38 adds these, and more to the catalog, as below.

| For | Sent | Stored |
|---|---|---|
| The change feed | A seal that also stores a segment, as a [call of its own](../../internal/cluster/protocol/methods.go) (kind 250) | [Log segments](../../internal/storage/segment/log.go) in `changes/`, and a required extension of a view that lists their [runs](../../internal/storage/view/archive.go) |
| Versioned deletes | A guard's [version, or its part of another collection's record](../../internal/cluster/protocol/versions.go) | The [versions](../../internal/storage/lastwrite/versions.go), in log entries, log snapshots and the record of last writes. A backup may have [excerpts](../../internal/storage/lastwrite/carry.go) of that record |
| A standby | | Its [checkpoints](../../internal/storage/standby/standby.go), in JSON, in `standby/` |
| Quotas and shares | Gateways' [demand](../../internal/cluster/protocol/demand.go) (kind 252) | |
| Searches | The [time that a query node spent](../../internal/cluster/protocol/spent.go), at the end of its reply. [Samples of recall](../../internal/cluster/protocol/samples.go), between gateways with their own read replicas (kind 200) | |
| Leaders | The time that a sender's host steals, as an extension of a Raft message. The follower that should write a shard's seals, in its [backlog](../../internal/cluster/protocol/handoff.go) | |
| Seals and repair | A draft as its [difference](../../internal/cluster/protocol/prepare_diff.go) from the last (kind 247). A seal job may say that the store [fans out](../../docs/design/handoff-and-compaction.md#seals-from-node-to-node) its delta, and a page of a loan that it is urgent | |

From cluster version 37, a seal's files are [offered](../../internal/cluster/protocol/offers.go) while they are uploaded, and index and query nodes tell the coordinator when their processors are busy.
From that version too, a flag says that a view's region has the usual and the greatest length of its rows. Under IP, regions without them are then compacted.

From cluster version 35, a file of the record of takedowns has version 3 if it holds a purge or a truncate. Backups copy it as version 1.
From that version too, the drop of a restored collection adds a tail to its record of writes.

A tally of bans has its count in its name, and a checksum after its first byte. A copy named `doubted-` [demands that checksum](../../internal/storage/ban/doubt.go). Releases up to ca3a802a notice neither.

The record of last writes has its version in its objects' names, and a build ignores any other, which leaves a gap.
It has a second entry for each purge or truncate of a key, which releases up to ca3a802a neither write nor notice.

From cluster version 37, a forced recovery adds a third, `$listed_at`. A leader sets it, so a guard and a staged write's log entry give its position.
From that version too, a collection with a successor also has `$successor_time`, and the catalog notes in a successor when its original was dropped.
A guard may then say that its `AsOf` is a copy's. For an import with auto IDs, the guard and the log entry have a name for each row, which the record of last writes holds among the calls.

From cluster version 35, a catalog of 128 KiB or more is compressed with Zstandard, and is the `Zstd` field of a record of format 3, in base64.

From cluster version 38, it has the [users and roles](../../internal/storage/catalog/access.go), with a bcrypt hash of each password, and the [quotas](../../internal/storage/catalog/quota.go) of users and collections.
It also notes a feed's retention, and which collections have had versioned deletes. For a standby it notes a [promotion](../../internal/storage/catalog/promotion.go), a fenced primary, and the time up to which a collection must be sealed before its names are copied.

## Why nodes of versions 33 and 34 may still join

At version 38 we meant to delete the code that only lets a node older than ca3a802a join a running cluster. We read its 41 conditions, most of them one line, and kept them. Nothing was built.

**They do not serve only old nodes.** A cluster whose stored version is 33 or 34 runs at that version until an operator raises it, even when every node is new, and the same conditions keep its formats in step.
To delete them, a node would have to raise such a cluster to 35 by itself, and start no role until every older node had stopped, as it does for an unversioned catalog. That has three costs.

- The raise cannot be undone, and nobody would have asked for it. That includes a cluster that runs ca3a802a but has kept its way back to 9c5d3a5.
- The released manual gives a rolling upgrade "from 9c5d3a5 or a later release". It would become a full stop.
- Eight regression tests start a cluster of 9c5d3a5 and upgrade it a node at a time, or go back. They cover bugs 560, 564, 567, 846, 946, 1000 and 1001, and a forced recovery beside an older node. Each would be deleted or rewritten.

The readers of old data would stay in any case. So the gain was small, and it was too late in the release for a new irreversible step.
To do it later: announce it a release ahead, set `compat.Oldest` to `Attributed` while the catalog still opens below that, and have `upgradeUnversioned` wait for, and raise to, `compat.Oldest`.
