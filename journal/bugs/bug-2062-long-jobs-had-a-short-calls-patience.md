# Bug 2062: One second of errors ended a backup, a restore or an export

State: fixed

Found by: an independent review of the design (D5, D9), and a test of long jobs on a store like S3 (J3).

## How it showed

One second of 503s from the store or the place ended the job, with nothing to resume from. So did 0.7 s of MinIO's `SlowDownRead` or `SlowDownWrite`.

## Cause

A job of millions of requests gave each the store's three attempts in 90 ms, which suit a client's call. Only `SlowDown` was known as throttling.

## Fix

[`blob.Patient`](../../internal/storage/blob/patient.go) repeats each request of a long job for a minute, and reports what it waits for. The command marks its calls with a header, so the gateway's requests for it wait too, and the waits come back in the reply.
The options are in [the design entry](../handoff/failed-reads.md#patience).

## Tests

`TestALongJobWaitsOnlyForWhatMayPass`, `TestMinIOsThrottlingIsRecognised` and `test_backup_and_restore_wait_for_the_store_and_keep_relisted_rows`.

## Cost

With a store that is down, or a wrong endpoint, the command fails after a minute, or after up to three in a step that is itself repeated. It says why after a few seconds.
