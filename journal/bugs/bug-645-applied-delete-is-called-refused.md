# Bug 645: A delete that applied is called refused if the collection was altered before its retry

State: fixed

Found by: an independent test of the core.

## How it showed

A delete or a truncate by pymilvus applied, and its reply was lost. The collection was renamed, or the filter's dynamic field was declared with another type. The retry was told `refused`.

## Cause

The fix of bug 413 covers only calls with rows: `refuseUnlessApplied` returns the refusal if `to.rows` is nil.

## Fix

A delete or a truncate now has its fingerprint looked up in the logs of the collections that had the name, as an insert does. If it is there, the outcome is unknown.
That failed for a conditional delete by keys, which leaves no such record. So that, and a ban by keys, are always told that the outcome is unknown if they once fitted.

## Tests

`test_delete_that_applied_is_not_called_refused`.

## Cost

One dry run for each such refusal. A new ban or conditional delete that uses a collection's former name is told of an unknown outcome too.
