# Expiry as a filter and then a delete

## The problem

An expired row must be hidden at once, and erased as a deleted one is. A sealed row has no timestamp.

| Option | Verdict |
|---|---|
| A timestamp in every row, masks on query nodes, and expiry in compaction | Eight bytes a row for every collection. Bitmaps belong to views, so hiding at once needs a test for each row anyway. Restores would not know of it |
| Only a periodic delete | Rows show until it runs, and for as long as it cannot |
| **A hidden field, a filter on each read, and a periodic delete** | Chosen. It shares the purge with [dropped partitions](partitions.md) |

Only the last was built. Nearly every row passes the filter, which is the case where a search matches only its final hits.

The field holds the time of writing and not of expiry, so that a new TTL applies to old rows, as in Milvus. Rows from before the field read as written when it was added. Guessing an earlier time could only lose data.

## What must not come back

If the TTL is raised, whether a row returned would depend on how far the purge had got. So a change records the old cutoff in the catalog, and reads keep it until a purge has finished.
For a `ttl_field` that record also tests the time of writing, or a later row with a past date would be deleted after expiry had been turned off.

A delete by filter removes hidden rows too, though it neither counts nor bans them. Otherwise a gateway whose clock is ahead would skip a row that another gateway still shows, after the takedown was acknowledged.

The purge deletes only rows that are unchanged since its scan, so a relisting survives it. It takes the earliest of its own clock, the logs' and the [corrected one](one-clock-for-expiry.md) that stamps rows, so one wrong gateway clock deletes nothing early. The first version forgot that for the recorded cutoff: raising the TTL through a gateway whose clock was far ahead would have deleted every row.

## Added fields and lowered limits

An added field's default uses the same backfill: a null is read as the default, in filters, replies and exports. That is exact, since a field with a default never stores a null.

Lowering `max_length` would have made every backup of a longer row unrestorable, because a restore checks its rows. A field's limits therefore never fall, and a separate lowered limit binds only new values.
The same trap lay in adding a field whose name older rows have as a dynamic field, which a restore refused.

Such a name had two more traps. pymilvus's search results let the old dynamic value overwrite the field's own, so replies leave it out.
And over REST the server sorts a row's members into fields, so a gateway without its leases reads the catalog before it takes any as dynamic.
