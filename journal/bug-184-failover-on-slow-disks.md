# Bug 184: a failover takes over 1.5 s while every disk is slow

State: open

## How it showed

In a run of CI at c4e34d4, with seed 495313862611479280, `late-retries` killed a shard's leader. Strong queries stopped for 1.66 s and inserts for 1.70 s, which breaks promise 9. No answer was wrong.
Eight clusters shared one disk, and in that minute the suite several times measured over 200 ms to sync one byte. A few minutes later a sync took 2 ms at most.

In the same run `every-workload` failed its check of coverage, since it completed no restore. One backup took 8 s, and faults ended the other two and the only restore.

## Cause

An election and the first commit need several syncs in a row. In that run the killed leader also came back during the election and showed a higher term, after which the winner had to be elected again.
We could not reproduce that part, in 24 restarts at different moments. Why the disk was slow is not known. The suite began just after the race detector's builds, whose files may still have been on their way to the disk.

## Fix

None has been tried in the system. CI now flushes the disk before the fault suite. The scenarios are unchanged.

## Tests

`test_failover_while_every_sync_is_slow` is expected to fail. With syncs of 200 ms it measured 1.78 to 1.88 s in three runs, and 1.70 s in one run at 624ed7e.

## Cost

None.
