# Bug 532: One stalled collection delays the deletion of others' expired rows

State: fixed

Found by: an independent review of the design.

## How it showed, and its cause

By reading. A gateway purged its collections one at a time, and gave each up to a minute. The others' expired rows were hidden meanwhile, but not deleted.

## Fix

A slow purge is left to run while the next begins. The collections of one round wait at most 2 s for each other in all, and each has at most one purge running.

## Tests

`TestStalledPurgesDelayNoOther`.

## Cost

The scans of several large collections can now run at once.
