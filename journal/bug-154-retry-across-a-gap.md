# Bug 154: an old retry undoes a takedown that is missing from the record of last writes

State: open

## How it showed

This is what remains of [bug 138](bug-138-retry-older-than-assumed.md). A row is taken down under a build that kept no [record of last writes](record-of-last-writes.md), and the cluster is upgraded.
Over an hour later pymilvus resends the row's insert, and the row comes back. With a timeout, that timeout and 15 s are enough.
The record also has a gap if the store loses part of it, and after a restore from another cluster.
Two failed puts during a drop are taken for a full store, and leave a gap in the calls, though not in the deletes.

## Cause

A shard cannot know which keys were deleted in a gap. It challenges every call for as long as a call is likely to be that old, and then stops.

## Fix

None was tried. Challenging for ever would bring back [bug 137](bug-137-honest-calls-fail-the-challenge.md) for every upgraded collection. The deletes that restores replay are kept for seven days, and could fill part of an upgrade's gap.

## Tests

`TestAnOldRetryAcrossAGapInTheRecord` and `TestABriefOutageDuringADropLeavesNoGap` are expected to fail.

## Cost

None.
