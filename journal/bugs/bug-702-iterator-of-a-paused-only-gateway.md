# Bug 702: An iterator fails if the cluster's only gateway is paused while a write is sealed

State: open

Found by: an independent reading of the project's records (K25).

## How it showed

The only gateway sent an insert, and was paused for 10 s before it heard of the result. An iterator's next page then failed with "the iterator's snapshot is no longer available", in 7 of 8 runs. No page was wrong.

## Cause

It is what remains of [bug 213](bug-213-iterator-after-a-paused-gateway.md). The logs were trimmed past a write that the gateway never saw. It cannot tell whether that was a delete, and no other replica has the snapshot.

## Fix

The gateway now reads the deletes that it missed from the record of takedowns ([bug 870](bug-870-iterator-after-skipped-writes.md)). A page still fails in these cases:

- It needs sealed rows, and the pause outlasts the 10 s for which query nodes keep an old view. A longer lease would hold their memory for dead gateways, and only move the limit.
- A shard had over 16,384 deletes meanwhile, or 32 pages' worth of the iterator's next rows were deleted.
- Any row was deleted meanwhile, and the page is a count or part of a search.

## Tests

`test_iterator_after_a_pause_of_the_only_gateway` (`past_the_lease`), expected to fail.
