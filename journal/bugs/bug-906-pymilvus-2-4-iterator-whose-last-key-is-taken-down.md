# Bug 906: An iterator of pymilvus 2.4 skips rows if its last key has quotes or a backslash and is taken down

State: fixed

Found by: an independent test of the clients.

## How it showed

Release 2.4.15 skipped rows as in bug 750. The documents named only 2.4.0, as part of bug 570.

## Cause

No tested release of 2.4 sends the parameter `iterator` with a query, so its pages were taken for plain queries.

## Fix

They do set `reduce_stop_for_best`, which plain queries leave false. `isSDKPage` takes that for the mark, so their last keys are checked as other iterators' are.
The queries with which 2.4.15 skips an `offset` have no mark at all, and remain part of bug 570.

## Tests

`test_pymilvus_2_4_iterator_whose_last_key_is_taken_down`.

## Cost

Those of bugs 224 and 750 now apply to these releases too.
