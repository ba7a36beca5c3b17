# Bug 2184: Backups and exports give up well before their minute

State: fixed

Found by: an independent test of the fix for bug 2062. The build before that has it too.

## How it showed

The store answered 503 for 40 s. A backup that had read all its rows failed after 35 s with "cannot read the catalog". An export that began in the outage failed after 15 s, since it could not be recorded in the audit log. No data was wrong.

## Cause

Fixed deadlines end a patient request: those of [`timedStore`](../../internal/cluster/follow.go), through which a node reads the catalog, and `beginTimeout` in the [audit log](../../internal/storage/audit/recorder.go).

## Fix

A long job waits a minute for its first audit record, and for each read of the catalog or a view. `TestALongJobWaitsAMinuteForItsFirstRecord` covers the first.

Such a command takes a minute to fail on a store that stays down. A gateway's refresh of its catalog still has 5 s, which no case has met.

## Tests

`test_a_long_job_outlasts_an_outage_of_less_than_a_minute`, which has a control.

## Cost

None yet.
