# Bug 1262: An old export overrules a returning replica's deletes

State: open

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

Replicas that were falsely named as destroyed took deletes. An earlier export was imported in the new log before they returned, and the rows stayed.

## Cause

An imported row counts as listed when it is written, and not when its data was read.

## Options

A returned delete must remove an imported row if the data was read before the delete, and no client has listed the key since the delete. None of these was built. They were judged by reasoning.

| Option | Verdict |
|---|---|
| Give an imported row a `$listed` below the force's version | It loses a key that a client listed again before the import replaced its row |
| Record an import as an edit if its data is no later than the force's `Kept` | It loses nothing. But it misses data that was read between `Kept` and the delete, and any import where the record has a gap |
| The same, for all data from before the force | It loses the rows of a feed that was read after the delete and before the force |
| Keep the time of reading with the write, in the log and in the record of written keys | Exact while the record lasts, and the likely cure. It changes both formats, and a gap needs that time in the row too |

## Tests

`test_old_export_overrules_no_returned_delete`.
