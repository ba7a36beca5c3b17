# Listing times: a forced collection's rows say when they were listed

## The problem

A [returning replica's delete](returned-deletes.md) must remove its row unless the key has been listed since. An import counts as a listing at the time when its data was read.
The record of written keys had only the time of writing, so an old export overruled the delete ([bug 1262](../bugs/bug-1262-old-export-overrules-returned-deletes.md)).
Where that record had a gap, the row had only a catalog version, which cannot order a listing and a delete that both follow the recovery.

## Options

These were judged by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Give an imported row a `$listed` below the force's version | It loses a key that a client listed again before the import replaced its row |
| Record an import as an edit if its data is no later than the force's `Kept` | It misses data that was read between `Kept` and the delete |
| The same, for all data from before the force | It loses the rows of a feed that was read after the delete and before the force |
| Keep the time of reading in the log and in the record | This was the plan. It doubles the record of every import, and does nothing for a gap or for a bulk import, which is on no record |
| A time in the row, set by the gateway | A gateway knows only a lower bound of its leader's clock. A time that is too early loses a relisted row |
| **A time in the row, set by the leader** | Chosen. It is exact, lasts as long as the row, and covers all three |

## The design

A force adds `$listed_at` to the collection and to its successor, or to one that it gains later. The leader sets it to the write's own timestamp in every row that is not an edit's.
A staged write's chunks are in the log before it has a time, so its entry names the field and every replica sets it.

An import reads the rows that it replaces, and keeps the later of their time and its own. The leader corrects that for keys which change meanwhile, as it does [a partition](../api/upserts-keep-partitions.md).
A bulk import replaces nothing, and its tasks set the time of its data.

The record is still asked first, since it needs no query node. It can only spare too much, and the rows then decide. After a bulk import it could delete too much, and is not asked.
The keys that the rows condemn are logged, as an import names those that it leaves out.

## Cost

Nothing in a collection that was never forced and succeeds none that was. Otherwise it is about 10 bytes a row, the leader encodes each listed row's attributes again, and an import makes a Strong read for each 1,024 rows. None of this was timed.

## Where it errs

A key is taken down in the lost log, listed again, purged or truncated, and then imported from data older than the takedown. No row carries the listing, so the takedown removes the imported row, and names it.
