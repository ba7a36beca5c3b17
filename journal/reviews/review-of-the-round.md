# A review of how the fixes work together

Each batch of fixes since 624ed7e had been reviewed alone. An independent review of aa893e9 looked for what those reviews could not see:
interactions, state that only grows, and ordinary operations that a new check might refuse.

## What it found and fixed

- One file that could not be deleted kept every dropped collection in the store: [bug 164](../bugs/bug-164-undeletable-file-of-a-dropped-collection.md).
- A damaged local copy of the record of last writes forgot takedowns: [bug 165](../bugs/bug-165-damaged-copy-of-the-last-writes.md).
- One merge of that record which could not finish stopped all the others: [bug 166](../bugs/bug-166-failed-merge-stops-later-merges.md).

## What it found and left

- A collection that is created again with another number of shards [multiplies its record](../log/record-of-last-writes.md#what-it-costs) by that number. Removing that needs a new format.
  It does not compound in the store. It did on the replicas' disks, which has since been fixed as [bug 179](../bugs/bug-179-inheriting-holds-every-copy.md).
- A restore did not warn of deletes that `force-recover --accept-data-loss` gave up. That has since been fixed as [bug 177](../bugs/bug-177-restore-after-a-forced-recovery.md).
- A log file that gave an error other than `EIO` or `EBADMSG` was not copied afresh. That has since been fixed as [bug 178](../bugs/bug-178-other-errors-of-a-log-file.md).

## What held on real processes

Each scenario ran once, on two cores, or four for bug 90. The first four used machines with every role, and a client that inserted, deleted, and read each deleted key back.

- Folders from 624ed7e were upgraded under load. They then went through a rolling restart, growth to five machines, the replacement of one with an empty folder,
  drains, a moved folder, a new address and a moved store. No acknowledged write was lost and no takedown undone. Deletes paused for 1.2 s at most, apart from the move of the store.
- A backup by 624ed7e was restored after all that, without the rows deleted since. A new cluster refused a later backup until it had consent, and restored its own without.
- A copy of the store alone was brought back by force-recover, both on new addresses and on the old ones with empty folders. Auto IDs stayed distinct, and a restore and a rolling restart worked.
- After a power cut, one meta node had an empty folder and the store was not mounted. That node wrote a new ID into the empty mount point, and answered "collection not found".
  The others refused to start. With the store mounted again, all three came back and had lost nothing.
- A resent insert did not undo its takedown across force-recover, whether every replica was lost, a gateway supplied the delete, or the collection was then created anew. Nor did a restore.
- Nor did it after two million more deletes, a restart of every stream node, and a new collection with four shards.
- After 20 million deletes, an insert succeeded 1.2 s after every stream node had restarted. While a new collection inherited them, an insert and a delete together took up to 3 s.
  The retry in that run gave up before it could be resent, so it was tried again at the smaller size above.
- 150 drops and creations of one name left one run for each shard.
- Variants of bugs 59, 60, 69, 70, 90, 92, 108, 120 and 142 are in those bugs' files.

## Changes to existing checks

| Change | Verdict |
|---|---|
| `takedownDelay` went from 550 to 350 ms | Stricter. The takedown comes sooner after the insert, and is still beyond the race that the checker allows. The retry that is held for 11 s remains |
| A call counts as delayed after 350 ms instead of 500 | As strict. It is now exactly the time after which its takedown is sent. Before, a call of 500 to 550 ms counted although no takedown had overtaken it |
| The simulator calls `machine.Check` | As strict. That is the code under test, which the real gateway calls too. It only adds time spent suspended, and is the same when there is none |
| `canListen` binds without listening | As strict. On Linux the bind fails beside any listener, as `net.Listen` did, and `TestAPortWithAListenerIsNotTaken` shows it. It judges no promise |

The checker allows a race of 200 ms, and 250 ms for Node. Those are the two times in [the documents](../../docs/guide/retries.md#what-cannot-be-told-apart), and
`TestTheCheckerAllowsOnlyTheDocumentedRace` now pins them. The documents allow 250 ms only while no gateway has measured the client's clock. A client cannot see that, so
the checker allows it for every Node call. It holds only the stock clients' inserts to these times. By hand, upserts were held for 240 ms and their keys deleted after 210 ms.
None of 15 came back with pymilvus, and none of 15 with Node's headers.

### Set-ups that changed later

Another independent review read 15210d2, which makes tests wait until flushed rows have left the logs ([bug 150](../bugs/bug-150-store-put-back-just-before-a-view.md)), and 2db6edb. Neither changed an assertion. Every new wait gives up after a minute.

| Test | Verdict |
|---|---|
| `TestCountsBehindAnUnsealedBulkDelete` | Stricter, but it could fail by chance. If a query node was behind at the second flush, no later view came to release the rows. With one node's loads slowed by 2 s it failed. It now flushes until the log is trimmed, and passes with that delay |
| `TestAGatewayThatCannotReadNewViewsKeepsAnswering` | Stricter. It also counts while it waits, and its 5 s begin only once the gateway's view is no longer needed |
| `TestAClusterRestartsWithTheNewestRecordOfEveryLedgerDamaged` | Stricter. Going back to an earlier view loses the rows again. Only garbage collection and the check for a revert read the older damaged views, and a restart waits for neither |
| `TestLargeReads`, `TestAPanicStopsOnlyItsOwnCollection` | Stricter, since their reads now need a query node. The last wait may include a replica's pause after a panic, which is 30 s at most |
| `test_auto_id_inserts_go_on_without_the_query_nodes`, and the users of `one_sealed_row` | Stricter. An idle collection is trimmed about a second after its flush, or after 30 s if an owner lags |
| `test_searches_beside_a_backfill` | Its load, seed and limit are the same, and it has no new wait. It no longer counts its client's pauses, so it passes more easily, and has not been seen to show [bug 176](../bugs/bug-176-searches-beside-a-backfill.md) since |

### The last changes

A further independent review, which wrote none of these changes, read every line that has been removed from a test or changed in one since 2bde2fa. It agrees with the table above.

| Change | Verdict |
|---|---|
| 49ec1a7 leaves probes within [TCP's backoff](../testing/promise-checks.md#tcps-backoff-after-a-storm) out of the calm figure | As strict about every promise, since each rule still sees those probes, and more runs have their times judged. It is looser in one way: a gateway that is slow only within that backoff no longer fails the run as "times not judged" |
| `TestCountsBehindAnUnsealedBulkDelete` flushes until the log is trimmed | Stricter. Its deletes and expected counts are the same, and the rows must now come from the query nodes. It passed three runs of three on two cores |
| The tests of bug 188 call `Resume` | Stricter. They cover the whole start of a coordinator, add a slower store, and may no longer fail. A new test shows that the same set-up is undone when nothing is damaged |
| `upgradedShard` also lists and takes down key 6, and `getLoad` has a folder | As strict. The existing cases make the same calls and assertions |
| Bugs 183 and 188 left the open list, and the test of a full bucket lost its mark for bug 156 | Stricter, since those tests must now pass |

It also tried the new tests that are expected to fail, on two cores. Those of bugs 190 and 195 use a simulated clock, and their set-ups held in 100 runs. That of bug 196 has a fixed seed.
Those of bugs 193 and 194 failed as expected, in three runs and two. The first is skipped where no tmpfs can be mounted. Its import took 23 s of the 180 s allowed, and its flush 1 s of 60 s.

The revert 05cc9b4 leaves nothing of 10a91e6 but a test and the journal's account. The review read 66102c1, d11d91c and 380195c, and found no fault. It found and fixed one in the fix of [bug 192](../bugs/bug-192-forgotten-copy-removed-live-rows.md#review).

One more independent review read the two changes that came after that.

| Change | Verdict |
|---|---|
| 203733e drops the answer to a challenge from `TestANewDeleteByFilterSucceedsBesideIdenticalOnes` | Stricter. The first attempt must now succeed. It fails with the code of 7dc64bb, and so does the new `TestARecheckIsGuardedOnlyFromTheEndOfItsRace` |
| 203733e moves two cases of `TestADeleteByFilterSparesARowListedAfterItsRetry` from bug 146 to bug 195 | Weaker than at 7dc64bb, where they had to pass, because their fix was undone. Their steps and assertion are the same, and they fail as expected. The README and [bug 195](../bugs/bug-195-quick-retry-of-a-delete-by-filter.md) describe the fault. The test is newer than 2bde2fa, so nothing that was required there is lost |
| cde734b installs the Node SDK once | As strict. The version, the lock, the time limit and the skip when npm fails are the same, and no assertion changed. The installation is marked as done only after npm has succeeded. This was judged by reading |

The revert 2acff4a leaves the calibrator exactly as it was before a520ed4. Its test of bug 196 is again expected to fail, with the same limit. The tests that went with the attempt are gone, and one that guards against its fault is new.
