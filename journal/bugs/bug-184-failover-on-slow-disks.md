# Bug 184: a failover takes over 1.5 s while every disk is slow

State: partly fixed

Found by: the fault suite.

## How it showed

In a run of CI at c4e34d4, with seed 495313862611479280, `late-retries` killed a shard's leader. Strong queries stopped for 1.66 s and inserts for 1.70 s, which breaks promise 9. No answer was wrong.
Eight clusters shared one disk, and in that minute the suite several times measured over 200 ms to sync one byte. A few minutes later a sync took 2 ms at most.
Why the disk was slow is not known. The suite began just after the race detector's builds, so CI now flushes the disk first.

In the same run `every-workload` failed its check of coverage, since it completed no restore.

It showed again in CI at 26a98db5, with seed 5782970995082435157, while builds shared the disk and a sync took 200 to 690 ms. Three scenarios stalled for 1.6 to 2.1 s, and `every-workload` again completed no restore.
We replayed that seed once on a quiet disk to test the diagnosis. It passed, with no slow sync against 208, which does not cancel the failure.

## Cause

A failover takes 0.4 to 0.55 s to notice, and then these syncs in a row:

1. The candidate's term and vote. Its requests wait for that, because a restarted voter relies on the candidate to remember the term ([old-disks.md](../log/old-disks.md)).
2. Another voter's vote.
3. The new leader's first entry, which commits its predecessor's. The leader must apply those before it can stamp or check a write.
4. Usually a tick or another write that has just begun, since a log has one sync under way at a time.
5. The write itself.

Elections were also held twice, which added two or more syncs. A candidate gave up 150 ms after it had asked for votes, which is before a slow voter can answer.
And a replica that was syncing its vote still granted pre-votes, so the other follower, or the old leader on its return, began a later term. The logs of the failed run show the second of these.

## Fix

An election is [no longer interrupted](../../internal/storage/raftlog/election.go) while it waits for disks. A replica ignores pre-votes while it syncs its vote. For twice as long again, up to 500 ms, it still ignores them and does not campaign.
The candidate that has its vote is exempt, since that asks again only when it has given up.
A restarted replica that finds a term in which no log has an entry waits a whole election timeout before it campaigns.
This only delays campaigns and drops messages, either of which Raft allows at any time. What is synced, and what waits for a sync, is unchanged.

The five syncs remain, so the limit is reached at about 200 ms a sync. Four of them are needed for safety in this design, so even without the fourth it would be reached at about 250 ms.
We also had a new leader confirm each gateway's first probe without waiting for an entry, so that writes might get ahead of the first tick. That gained nothing (1.44 to 1.51 s in ten runs), and was dropped.

A trim could add a sixth sync, because it began a write of its own at once, even during an election. That showed when a new format of entries moved the simulator's seeds.
With no leader, a trim now waits up to a second for another write to carry it. Our first version wrote any pending checkpoint after that second, which replaced unreadable logs that the shard still needed; two tests caught it. Over 100 seeds with syncs of 150 ms, the slowest failovers were 1.42, 1.42 and 1.44 s before, and 1.28, 1.30 and 1.34 s after.

### The missing restore

A backup waits for a seal, and a restore makes a collection, loads it and opens it. Each is a chain of writes to the object store, and a folder store syncs each file and then every folder above it.
The table is for 1,000 rows on an idle cluster, with every `fsync` delayed by `strace`, in one run each.

| Each sync | Backup | Restore | With a write's folders synced side by side |
|---|---|---|---|
| no delay | 0.3 s | 0.3 s | not measured |
| 50 ms | 2.2 s | 3.1 s | 1.0 s and 2.1 s |
| 200 ms | 7.6 s | 12.6 s | 4.1 s and 9.1 s |

So nothing was stuck. The run's one complete backup took 8.3 s, as the table predicts, and ended just after every node had been killed, so its restore found no gateway and said so.
A failing store and the end of the run stopped the other two backups. No promise limits these times. Syncing the folders side by side would still not have fitted a backup and a restore
between the scenario's faults, so we did not keep it. The scenario is unchanged, and would fail again on a disk that slow.

## Tests

`TestSlowDisksNeedOnlyOneElection` simulates syncs of 100 to 200 ms, with and without the old leader's return. Without the fix, 90 of its 120 seeds fail.
`TestAFailoverOnSlowDisksTakesFiveSyncs` times an insert in a simulated cluster with syncs of 150 ms. It took 1.54 to 1.70 s, and now takes about 1.25 s.

`test_failover_while_every_sync_is_slow` has syncs of 200 ms. It measured 1.80 to 1.86 s in three runs before the fix, and 1.43 to 1.46 s in five after it.
That is too near its limit of 1.5 s to count on, so it is still marked as expected to fail.

## Cost

If an election's messages are lost while a disk is slow, the next attempt comes up to 500 ms later. So does a restarted replica's first campaign, if the last election had no winner.
With fast disks, the simulated failovers of `TestFailover` take as long as before. No format or message changed.

## Review

An independent review simulated 23 kinds of failover before and after the change, with 300 seeds each at three speeds of disk. They included hung and full disks, a candidate that dies, handing over, and a restart of every replica. Each run elected a leader.

The change had made one case slower. If only the voter's disk is slow, the candidate gives up before the vote arrives, and the voter then ignored its next pre-vote for up to 500 ms.
With syncs of 250 ms on that one disk, a new leader took 1.79 s, where it used to take 1.24 s. The exemption above restores 1.24 s, and `TestASlowVoterHelpsItsCandidateToTryAgain` fails without it.
That case still needs two elections, so with the first write's syncs it can exceed 1.5 s, as it could before.

Two costs remain with fast disks. If the candidate, or every replica, restarts during an election, the median time to a leader grows from 0.1 s to about 0.5 s.
If the heir dies while it is being handed the lead, the worst time grows from 0.52 s to 0.62 s.
