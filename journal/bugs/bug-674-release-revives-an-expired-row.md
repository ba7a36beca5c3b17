# Bug 674: A release revives a row that had expired before the TTL was removed

State: open

Found by: an independent test of the operator's tools.

## How it showed

A held row expires in the restored collection, whose TTL is then removed. A release at once skips the row. The same release some seconds later brings it back for good.

## Likely cause

`dropRemoved` goes by `Expired`, which `ForgetPurged` clears once the stored rows are gone.

## Tests

`test_release_revives_no_row_that_had_expired`.
