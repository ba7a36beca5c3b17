# Bug 147: an insert of 60 MB now and then causes an election

State: open

## How it showed

`test_largest_insert` failed once at c7b147b, on six cores of its own, while other clusters on the same machine were taking gigabytes of memory.
All five inserts succeeded, but during one of them both followers lost their leader, and elected another. The test had passed earlier, and is known to pass at 624ed7e.

## Cause

Not known. The old leader logged nothing, and rejoined as a follower 130 ms after the others had given it up, so it seems to have been silent for a whole election timeout.
Whether the fixes since 624ed7e made that more likely has not been established.

## Fix

None was tried.

## Tests

`test_largest_insert` is unchanged, and is now expected to fail. It passes most of the time.

## Cost

None.
