# Bug 295: a publisher that was paused in a listing won a pruned number

State: fixed

Found by: an independent review.

## How it showed

It was found by reading, and shown under simulated time. A publisher stalled before its put, and again for some minutes while it listed tombstones. `Publish` succeeded, although another record had won that number long before.

## Cause

A folder is listed by reading its names, and then leaving out those that have gone. After a long pause between the two, the listing had neither the old tombstones nor the new ones.

## Fix

A listing that took a minute or more, by either clock, is made again. Repeating every folder's listing whenever a name vanishes might never end in a busy folder.
A machine that is frozen at both points, with neither clock showing the second, can still be misled.

## Tests

`TestAPublisherThatIsPausedWhileItListsIsFenced`.

## Cost

None.
