# Aliases and rename

## The problem

A marketplace changes its embedding model by filling a new collection and switching an alias. An alias is easy as a map in the catalog.
But four things that keep a takedown down went by a collection's name, on the assumption that a name changes hands only through a drop:
the ledger of bans, the record of last writes, a write's fingerprint, and a restore's list of related collections. Writes were also never checked against the catalog,
so a gateway with an old copy would have acknowledged a delete in the collection that the alias had left.

The options below were weighed by reasoning about races, and not by measurement.

## Writes through a stale gateway

| Option | Verdict |
|---|---|
| Check the epoch after the write, and repeat it | The write has then applied to the old collection after the switch was acknowledged |
| Have shards refuse any write from an older epoch | Every new index or property would bounce the writes in flight, and make them wait for the object store |
| **Split the epoch: the high 32 bits count changes of routing** | Chosen. A write is refused only by the loss of a name or the gain of a successor, and no format changes |

## Bans

A replica's ledger cannot change under it, so each collection has a fixed `RecordName`. Two live collections must not share one: a ban in one would reach
the other's replicas only as each restarted. A collection that is created under the name of a renamed one therefore gets a suffix, and a copy.

Bans follow the name by themselves, because stock SDKs have no way to ask for that and promise 15 has no exception. The cost is that switching between unrelated collections deletes rows whose keys happen to be banned.

| How | Verdict |
|---|---|
| Copy before the switch, and again after | A ban made in between shows for a moment, or for good if the gateway dies |
| Refuse bans during the switch | A dead gateway would block takedowns |
| **Forward new bans, copy the old, then switch** | Chosen. It takes two versions of the catalog. A gateway that dies leaves only harmless forwarding |

A name may also lie free for any length of time. The catalog's memory is bounded, so its last holder leaves a link in the store, under the name, before it lets go.

## Ordinary deletes

Carrying them by default is wrong: a key that was deleted in one collection may be a good row in the next. A move that would show one is [now refused](a-name-keeps-its-takedowns.md).

| How | Verdict |
|---|---|
| At the switch, delete the new collection's keys that the old one lacks | It needs a scan of both, and then a freeze of the old one's takedowns for the last step |
| Replay the record of deletes, as a restore does | It needs the same freeze, and wrongly removes keys that were listed again |
| **A property that sends each takedown to both** | Chosen. Nothing is frozen, and the new collection's own record of deletes then guards the backfill, through `write_condition`, and later retries |

The successor is written first. My first plan wrote it second, so as to forward only the keys that were really deleted. But if a delete by filter failed in between,
its retry would find no rows, and be acknowledged with the successor untouched. The price is that a row which stops matching in mid-call is lost from the successor.
That order has [since been reversed](change-of-model.md).

## Retries

A retry of an insert can arrive after a switch, at a collection that never saw the row's delete. Treating the switch as a gap in the record, as a restore from another cluster is, would challenge
every pymilvus write on an older connection and fail `_async` calls. So the gateway asks the earlier holder by a dry run, and treats it as a gap only if that one is gone.
Fingerprints now hash the name that was called, so both collections compute the same one.

## Restores

A delete is identified by its collection's name as well as its ID. After a rename, a backup therefore no longer recognised the deletes that it had known of, and held a row that had been deleted
and listed again before it. The test found that. A restore now gives its own collection's deletes the name that the backup used. The deletes of a renamed copy can still hold such a row, which errs on the safe side.

## Databases and truncate

A database is a prefix of the name, so bans, backups and commands needed no new parameter.

A truncate could have swapped in an empty collection, which is instant. But a drop records no deletes, so a restore or a resent insert would bring the rows back. It is a delete by filter instead.
