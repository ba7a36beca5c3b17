# Bug 674: A release revives a row that had expired before the TTL was removed

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A held row expires in the restored collection, whose TTL is then removed. A release at once skips the row. The same release some seconds later brings it back for good.

## Cause

`dropRemoved` goes by `Expired`, which `ForgetPurged` clears once the stored rows are gone.

## Fix

Before the catalog forgets an earlier TTL's cutoff, a restored collection stores it like the filter of a delete. Releases and later restores already test those.

## Tests

`test_release_revives_no_row_that_had_expired`.

## Cost

One listing and at most one write of the store after each change of a restored collection's TTL.
