# Bug 812: A truncate or a delete that applied is still called refused after two kinds of change

State: fixed

Found by: an independent test of the core.

## How it showed

A truncate by pymilvus applied, and its reply was lost. `tidewater.forward_takedowns_to` was set, and the retry was told `refused`.
So was a delete's retry, after two collections in turn had given up the name. With no change in between, the truncate is not refused.
That breaks P5 and P7.

## Cause

The fix of bug 645 misses both. The refusal in `truncateCollection` is not marked as unfit, and `alteredHolders` returns only the last collection to give a name up.

## Fix

That refusal is marked as depending on the definition. Every live collection that has given the name up is asked.

## Tests

`test_resent_takedown_that_applied_is_not_called_refused`.

## Cost

One dry run for each such collection, in a call that fails anyway.
