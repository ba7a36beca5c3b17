# An independent review of the fixes of bugs 55, 69, 88 to 91, 114, 115, 135 and 147

## Found and fixed

- **A delete by filter could stop half done while sealing was healthy (55).** One client sent 40 deletes of 250,000 keys, one after another, to a cluster on two cores.
  Two were refused, because a seal took over 5 s to make room. A delete by key is then refused with the rate-limit code, and can be sent again. A delete by filter would have ended
  with an unknown outcome. A conditional delete, which is one page of such a call or of a restore's final replay, now waits for up to 30 s while its shards say that they are busy.
  `test_delete_by_filter_waits_for_a_slow_seal` and `TestAConditionalDeleteWaitsForABusyShard` show it. While sealing is down, the error now comes after 30 s and not 5.
- **A large insert with auto IDs became one log entry if any row was skipped (147).** It now stays staged, and each replica leaves out the skipped rows.
  `TestAStagedInsertStaysStagedWhenItSkipsARow` shows it. Each replica copies the other rows in one step, which can be preempted and was not timed.
  The entry's layout is unchanged, but an earlier build would apply the skipped rows of such an entry.

## What held

Each of these ran once on real processes.

- A restore left out all of 99,990 rows that had been deleted among ten million keys since its backup.
- A delete by filter of 47,000 rows, whose keys went from 7 bytes to 8,000 and back, counted every row and left none (114).
- With the query nodes paused, one connection let 4,000 queries time out, ten times over. Its deletes took at most 30 ms (135).
- The original reproductions of 88 and 91 passed. That of 115 passed on the six cores that it asks for. On four, its healthy cluster could not carry the load.

The rest was only read. A slow query node is still asked about regions that have no other copy (88). A feed is rewound for a gap only once until its gateway
makes progress, and the gateway applies only what follows on from what it has (91). Nothing was run against the fixes of 69, 89 and 90.

## A reading of the reviews' own fixes

Somebody who had written none of them then read the fixes that these reviews had made, from 348d1ec to d07a76f, and tried unit tests but no clusters. They found no lost write or undone takedown.

- A merge of the record of last writes left its parts in a full bucket if only the last one was refused (bug 112). That is fixed: `TestAMergeWhoseLastPartDoesNotFitLeavesNoParts`.
- Garbage collection timed out, and reported nothing, when a thousand files were missing (bug 143). It now reports a hundred at a time: `TestCollectionReportsSomeOfManyMissingFiles`.
- Two failed puts during a drop leave a gap in the record, which is part of open bug 154. Bug 158 is new, and open.
- A staged insert's entry now skips rows without a new version of its format (bug 147). So a build from before would apply them, and [the guide](../../docs/deployment.md) says not to go back.
- A changed test of bug 87 no longer showed that the error comes before the deadline. `TestAReadThatAwaitsTheStoreEndsJustBeforeItsDeadline` does.
