# Bug 349: at full size, mixed traffic made nearly every insert time out

State: fixed

Found by: [a run with 364M rows at 12,000 queries a second](../performance/steady-full-load.md#real-traffic). No answer was wrong, and no release had it.

## How it shows

With edits of 1,000 rows a second, some bans and a second collection, 1.2M calls failed in five minutes. Without those three, none did.

It needs neither many rows nor a second collection, only edits and one stall. We ran `tidewater bench --as-pymilvus --rate 2000 --edit-rate 8000` on 200,000 rows of 16 dimensions
in one shard, on three cores, and paused the stream nodes for 2 s. Each build ran once.

| Median insert, ms | Before the pause | 3 to 6 s after it | 12 to 15 s after it | The leader's cores, over the run |
|---|--:|--:|--:|--:|
| 26a98db5 | 12 | 1,606 | 2,554, and rising | 0.58 |
| With the fix | 8 | 9 | 6 | 0.19 |

## Cause

Three costs grew with the backlog, so a leader that had fallen behind fell further.

1. An edit scanned every write since its snapshot. After 5 s in the queue, that was some 50,000 keys.
2. A round ended when its checks had scanned 262,144 keys, so it took five such edits and the few writes between them.
3. Each of those short rounds walked the whole queue three times, and allocated room for all of it. Zeroing that memory took as long as the edits did, which we had not suspected.

Gateways resend an unanswered write three times in 5 s, which multiplied the queue and the lookups in the record of last writes. Those lookups were a symptom, and the bans played no part.

## Fix

- The tables of recent writes already say when each key last changed. An edit or a conditional write now reads only those changes. It scans as before if the tables do not reach its snapshot, or if two keys share a hash.
  The mirrors' index of keys would have served too, but a leader would have had to build it, up to a gigabyte of log at once.
- The queue has a lane for each kind of write. A round visits only what it takes, and plain writes go on when the checks have used their budget.
- The end of a lookup no longer searches the list of running ones, and lookups reuse their buffers, which had been 31% of the bytes allocated.

These were not timed apart.

## The stream nodes' disks

The same run nearly filled disks of 8 GB, with under 1 GB of logs. By arithmetic, the rest was the record of written keys: 364M of 16 bytes are 5.8 GB. Only a leader needs its shard's part, but a former leader kept its copy
until that began to expire, and the leads had gone round every node. The files have no names, so `du` did not show them. A former leader now frees its copy after two minutes.

A new leader also read its 1.9 GB as fast as the store would send it, just when its links were busiest. It now reads 32 MB a second. Meanwhile, a relisting or a repeated call that may be a retry is challenged.

## Tests

`TestEditsDoNotSlowTheDrainingOfABacklog`, `TestPlainWritesDoNotWaitBehindCostlyEdits` and `TestARoundDoesNotWalkTheWritesThatItLeaves` count rounds and visits.
`TestTheTablesFindWhatAScanOfTheLogFinds` compares the two ways of looking back. `TestAFormerLeaderGivesUpItsCopyOfTheWrittenKeys` covers the disks.
