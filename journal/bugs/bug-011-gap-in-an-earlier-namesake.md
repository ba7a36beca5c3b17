# Bug 11: a gap in an earlier namesake's record went unreported

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A row was taken down in a copy, and two more copies were restored under its name. Once the first copy's record was lost, the next restore brought the row back silently.

## Cause

A restore required a complete record of only the last collection that had the name. Requiring all of them would have made a name that is restored every night
need consent for ever, because records expire.

## Fix

A restore [requires](../../internal/api/backup/plan.go) every namesake's record, unless an earlier restore to that name read it and found no delete. Each restored collection lists in the catalog the
namesakes that did have deletes. A gap that the operator has accepted is not reported again, though the record is still read.

## Tests

`TestARestoreNeedsTheRecordOfEveryNamesakeThatHadDeletes` and `test_restore_with_a_gap_in_an_earlier_namesake`.

## Cost

The catalog has a new optional field. A restore needs consent once when the record of a namesake with deletes expires, and no backup has a copy. After an upgrade, so does the first
restore to a name whose earlier holders' records have expired.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
