# Bug 2147: After a failover, an import with auto IDs leaves out the rows that were lost

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

The copier's last round stores its records but is not completed. After the promotion the import's rows are missing. Run again, it adds none, exits with an error, and says that an earlier import of the same data has added them. `--as-of now`, which it offers, would also add again any part that had survived.

The promise is in standby.md, step 5: send again the writes since the reported times. The import says that an earlier one has added these rows.

## Cause

`copyRecords` (internal/storage/standby/copier.go) copies the record of last writes beyond the view's frontier, and the new log trusts the names of rows in it.

## Fix

The record of last writes [disregards a call or a row's name](../../internal/storage/lastwrite/lastwrite.go) that is dated in an interval which a failover lost.
Retry IDs had the same fault: a write that was sent again under its ID would have been acknowledged and not applied. `TestACallThatAFailoverLostIsNotOnRecord` covers that.

It costs a comparison for each failover in a look-up.

## Tests

`test_an_import_with_auto_ids_that_a_failover_lost_can_be_run_again`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
