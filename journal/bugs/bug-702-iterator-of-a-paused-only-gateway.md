# Bug 702: An iterator fails if the cluster's only gateway is paused while a write is sealed

State: open

Found by: an independent reading of the project's records (K25).

## How it showed

The only gateway sent an insert, and was paused for 10 s before it heard of the result. An iterator's next page then failed with "the iterator's snapshot is no longer available", in 7 of 8 runs. No page was wrong.

## Cause

It is what remains of [bug 213](bug-213-iterator-after-a-paused-gateway.md). The logs were trimmed past a write that the gateway never saw. It cannot tell whether that was a delete, and no other replica has the snapshot.

## Fix

None has been tried. The gateway could read the deletes that it missed from the object store's record of takedowns.

## Tests

`test_iterator_after_a_pause_of_the_only_gateway`, expected to fail.
