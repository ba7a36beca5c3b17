# Bug 645: A delete that applied is called refused if the collection was altered before its retry

State: open

Found by: an independent test of the core.

## How it showed

A delete or a truncate by pymilvus applied, and its reply was lost. The collection was renamed, or the filter's dynamic field was declared with another type. The retry was told `refused`.

## Likely cause

The fix of bug 413 covers only calls with rows: `refuseUnlessApplied` returns the refusal if `to.rows` is nil.

## Tests

`test_delete_that_applied_is_not_called_refused`.
