# A returning replica's deletes, at any age

## The problem

A replica that returns after a [forced recovery](force-recover.md) hands over its deletes. Each must remove its row, unless the key has been listed again.
The leader told that from the record of written keys, which is thinned after 25 hours and can be lost. It then spared the key, so a takedown showed ([bug 877](../bugs/bug-877-returning-takedown-beyond-the-record.md)).

## Options

These were compared by reasoning, and not measured.

| Option | Verdict |
|---|---|
| Delete in doubt | It loses relisted rows |
| Keep a forced collection's record for ever, and mend it from the replicas | It grows without bound, breaks P51, and cannot be mended once the copies are gone |
| Judge by the rows' stamps alone | It was the plan. But replicas that were falsely called destroyed can delete a key after the new log has listed it, and a stamp would spare that row. Every returned delete would also need the query nodes |
| **Ask the record, and then the stamps about the keys that it spares** | Chosen. Each deletes only what is sure to be older than the delete |

## The design

Before it orders the force, the command adds `$listed` to the collection and its successor, and raises the epoch. It notes a `catalog.Force` with the shard: the catalog's version, and the time of the last write that the new log inherits.
A returned delete is judged by the last force that inherited nothing as late as itself, which covers several recoveries.

- **A listing that waits through the recovery** has an old version. The new log begins with the new epoch and refuses it, and the gateway sends it again under the new version. An edit that may insert must be decoded again for that, so `DecodesLike` compares the forces.
- **A listing or an edit that races the delete.** The gateway reads which keys were listed again, and deletes the others as a delete by filter does. The leader tests `$listed` in any row that has changed since the read. Keys that it skips are read again.
- **A successor** keeps the rows that were listed there after the switch, by that switch's version.
- **A restored copy** has new shards, and so no forces. A restore gives its rows this cluster's version.

## What stays, and what went

`shard/returned.go` stays. It orders a delete against a listing that followed the force. It is also all that there is for a cluster at version 35, or a recovery that was made then.
`deleteLate` served only version 34, at which no release leaves a cluster. There a replica now keeps its file until the version is raised, as it did at 33.

If the record had a gap, a key was still spared and logged in three cases. [Listing times](listing-times.md) have since cured two of them ([bug 1301](../bugs/bug-1301-returned-delete-in-a-gap.md)).

The third is a recovery that was forced before the cluster was raised, when no node may store what an older release cannot read. Nothing that comes later can decide it:

| Step | First history | Second history |
|---|---|---|
| The lost log | Deletes key 1 | The same |
| After the force | An edit sets the row's price to 5 | An upsert writes the same row, with the price 5 |
| Then | The record of written keys is thinned or lost | The same |
| The replica returns | The row must go | The row must stay |

The store, the logs and the returned bytes are the same in both. So the key is spared and named, and [the guarantees](../../docs/guarantees.md#what-all-of-them-assume) say so.
Refusing to force below version 37 would leave a cluster that fails in the middle of an upgrade with no way back.

## Cost

A forced collection's rows carry stamps from then on. A recovery that may lose writes changes the catalog, once for all the shards that are ready together, and writes in flight are decoded again.
A returned delete with spared keys makes a Strong read, and its replica tries again while that fails. None of this was timed.

## A wrong guess

We took it that removing the record's files and restarting the replicas makes a gap. Four of four such runs passed without the cure.
A restarted replica replays sealed writes from its disk, and answers from them until its log is trimmed again. The tests now seal once more, and six of six runs then failed without the cure.
