# Bug 413: A write that applied is called refused if the collection was altered before its retry

State: fixed

Found by: an independent test of the clients (C14).

## How it showed

An insert applied, its reply was lost, and the collection was renamed or a limit was lowered. The retry was told `refused`.

## Cause

The gateway took a request that is invalid now to have been invalid for every attempt.

## Fix

Before it refuses rows that may be a retry, `refuseUnlessApplied` asks the logs of the name's holder and its last holder for the call's fingerprint. If one has it, or cannot say, the outcome is unknown.
Calling every refusal after a recent change unknown was rejected, since it would hide plain mistakes.

## Tests

`test_C14_write_that_applied_is_not_called_refused`.

## Cost

Such a refusal reads the catalog and asks the logs. A new call that repeats an applied one to the byte is also told that its outcome is unknown.
