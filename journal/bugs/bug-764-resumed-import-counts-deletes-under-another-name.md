# Bug 764: A resumed import leaves out rows that were never deleted under its name

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

An import into c stops. Another collection is tried with some of the same keys, truncated, and renamed to c. The advised `--skip` leaves those keys out, names them, and exits with 0.
The new import that it then suggests would revive real takedowns (bug 627).

## Cause

`importDeletes` counts an earlier holder's deletes only until it gave up the name. But it counts the present holder's from the import's start, and not from when it took the name (bug 686).

## Fix

A move records a time in the new holder's logs as `Move.Taken`, and each holder's deletes count from then. They count from earlier if it took over another name first, since clients may have followed that one.
`Move.At` was tried first. It is a gateway's time, so a clock that ran ahead would have hidden real takedowns.

## Tests

`test_resumed_import_writes_a_row_that_was_never_deleted_under_its_name`, and `TestACollectionServesANameFromWhenItTookIt`.

## Cost

A move takes one more strong read, of at most 2 s. If that fails, or the cluster version is below 34, all the holder's deletes since the import's start count.
