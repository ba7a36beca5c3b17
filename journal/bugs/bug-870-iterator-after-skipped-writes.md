# Bug 870: An iterator fails if every replica has skipped a write

State: fixed

Found by: the work on [bug 702](bug-702-iterator-of-a-paused-only-gateway.md), of which it was a part.

## How it showed

The only gateway was paused while a write was sealed. An iterator's next page then failed.

## Cause

The gateway could not tell whether it had missed a delete, so it gave up the snapshot.

## Fix

The pin notes each interval that a mirror skips after its snapshot. A page reads those intervals from the record of takedowns, and is read again without any row that is listed there.
If the record cannot be read or has a gap, the page is forwarded or fails, as before.

## Tests

`test_iterator_after_a_pause_of_the_only_gateway` (`insert` and `delete`), and `TestAPinKeepsOnlyTheDeletesAfterItsSnapshot`.

## Cost

The first such page reads the object store. While that is down, each waits for up to 2 s before it is forwarded.
