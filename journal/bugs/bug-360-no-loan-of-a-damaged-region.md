# Bug 360: a query node did not borrow a region whose file was damaged

State: fixed

Found by: CI at 9b93b3a8, where `TestARestartedNodeBorrowsWithoutTheRegionsFiles` hung.

## How it showed

A region's base file was empty, and could not be mended because compactions failed. A restarted query node stayed unready for over 12 minutes, although the other owner was serving the region. No answer was wrong.

## Cause

A node borrowed only when that was cheaper than replaying the deltas. The test piles up deltas to make it so, but this time a checkpoint had just replaced them.

## Fix

A node that finds a region's files damaged reports that, as before, and then borrows the region.

## Tests

`TestARestartedNodeBorrowsARegionWhoseFileIsDamaged`. Both tests now give the nodes a minute to be ready, where the old one had no limit.
