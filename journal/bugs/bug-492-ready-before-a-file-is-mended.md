# Bug 492: a node that had borrowed a region was ready before its file was mended

State: fixed

Found by: CI, on the work that is kept in e5c8c0f2.

## How it showed

`test_missing_delta_and_base_are_mended_for_every_role` deletes a region's files, restarts one owner, waits until it is ready, and restarts both. Once, the rows did not come back. The test passed 170 runs on 9c5d3a5.

## Cause

The earlier searches ran the wrong program. The refused work had the fix of bug 360, and 9c5d3a5 did not. With that fix a node borrows a region whose file is damaged, and so was ready before the file was mended. If both owners then stopped before the mending ended, no copy could be loaded. Without it, the node cannot be ready until the mending is done.

This was found by reading, and fits the line at which CI failed. CI's node logs were not seen. Earlier guesses, that an image hid the lost base or that the delta went unreported, were not borne out.

## Fix

A node that has started is not ready while the newest view names a file that it found damaged. The wait ends 30 s after the last failed read, since a wait with no end is bug 360. `status` shows `file_damaged` after 10 s. An operator who restarts both owners at once after that can still lose the rows (bug 496). So can one whose node borrowed a large region without looking at the store.

## Tests

`TestARestartedNodeBorrowsARegionWhoseFileIsDamaged` blocks the mending, and fails if the node is ready within 5 s.

## Cost

A restart beside a file that cannot be mended takes 30 s longer.
