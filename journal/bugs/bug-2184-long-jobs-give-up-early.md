# Bug 2184: Backups and exports give up well before their minute

State: open

Found by: an independent test of the fix for bug 2062. The build before that has it too.

## How it showed

The store answered 503 for 40 s. A backup that had read all its rows failed after 35 s with "cannot read the catalog". An export that began in the outage failed after 15 s, since it could not be recorded in the audit log. No data was wrong.

## Cause

Fixed deadlines end a patient request: those of [`timedStore`](../../internal/cluster/follow.go), through which a node reads the catalog, and `beginTimeout` in the [audit log](../../internal/storage/audit/recorder.go).

## Fix

None yet. Leave those deadlines out for a long job's requests.

## Tests

`test_a_long_job_outlasts_an_outage_of_less_than_a_minute`, which has a control.

## Cost

None yet.
