# Bug 147: an insert of 60 MB now and then causes an election

State: open

## How it showed

`test_largest_insert` failed once at c7b147b, on six cores of its own, while other clusters on the same machine were taking gigabytes of memory.
All five inserts succeeded, but during one of them both followers lost their leader, and elected another. The test had passed earlier.

## Cause

Not known. The old leader logged nothing, and rejoined as a follower 130 ms after the others had given it up, so it seems to have been silent for a whole election timeout.
The bug is older than the fixes: in six runs of each build side by side, the test failed three times at 624ed7e, and never at 0256bb8.

## Fix

None was tried.

## Tests

`test_largest_insert` is unchanged, and is now expected to fail. It passes most of the time.

## Cost

None.
