# Review of the small cures and forced recovery

An independent reader, who wrote none of these cures, read each diff and tried variants on real clusters. Each variant ran once, on a crowded machine.
None lost a row or undid a takedown. One gave a wrong answer during an upgrade, one refused an ordinary call, and one error misled. All three are fixed.

## What was tried

| Cure | Variants | Result |
|---|---|---|
| 775, missing members | Ten forms of negation on sealed rows of nine kinds, through an alias and a remote read replica; grouping; a ban by `a != 2`; the console among nodes of ca3a802a | The console's filter had two meanings: [1201](../bugs/bug-1201-console-filter-during-an-upgrade.md). The rest was right |
| 752 and 1080, upserts | A partition just made through another gateway; four writers of up to 5,000 rows through an alias, with seals every 50 ms, in both layouts; a partition key; an added field; a repeated key; released and dropped partitions; no store; a truncate | No row moved, and no call failed |
| 869, iterators and drops | A paused second gateway; 0.3, 0.7 and 2.5 s added to each request to the store | From 0.7 s, new iterators were refused: [1200](../bugs/bug-1200-iterator-refused-after-a-drop-on-a-slow-store.md) |
| 905, the older search iterator | Later pages at a gateway that had not served the first, over 600 random rows, with three radii and two batch sizes | Every row came, and no page failed |
| 225, Node's lists | The list on the left, beside arithmetic or an element; a list of integers followed by a test of a float field | The first three were refused, and the last was not |
| 1081, `distance` | `*`, where only a later hit has the field | Refused only if that hit is returned |
| 1082, the lowest keys | The empty key in another partition, and in a dropped one | Refused only while the iterator would have covered it |
| 1040 and 1041, the store | `check-store` on a folder, and on a server with no multipart uploads; the older cases that use S3 | The folder passed and was left empty. The server failed, and the error named the check |
| 893, a client's own delete | Read for a history in which the new bound dates a call too late; its control was run | None found: the bound is used only for a call that was sent after the reply |
| 572, 819, 883, 878, forced recovery | No store, no etcd and the leader killed, then a pause of one survivor; unknown and empty names for `--destroyed`; ca3a802a forcing past upgraded replicas; nodes that fall silent between the two proofs | Takedowns went on, and none was lost. The last variant left a fence and did not say so: [1202](../bugs/bug-1202-refusal-after-the-fence-reads-like-one-before.md) |
| 807, a proxy's copy | A copy after a failover, a seal and restart of every replica, a switch, a rename, a truncate, a partition's drop and a delete by filter; copies of an edit and of a delete in a partition | No copy undid anything |
| 841, 842, 995, lost bans | 40 s of bans and lifts with constant checks and seals, across a rename, a drop, reused names with other numbers of shards, and a restart; the older cases of lost files | No false alarm or repair. No new kind of loss was tried |

## Costs that we accept

- **807 refuses identical rows with auto IDs that one client sends within a millisecond.** Eight threads shared a client and each inserted the very same row 100 times. In two runs 120 and 97 of the 800 calls got "outcome unknown", and ca3a802a took them all.
  Those are a copy's bytes, so no server can tell them apart. Rows that differ are safe, as were the same threads' identical deletes by filter. A load test is the likeliest victim.
- **A REST search that lists `distance` is refused even if no row has such a field.** ca3a802a returned the score. The changelog has the step.
- **An insert that names no partition still moves its row,** so bugs 752 and 1080 remain for a program that relists with `insert`.

## The older tests that changed

| Test | Verdict |
|---|---|
| 275's case, the filter package's tests and models, the fuzzer's and the promise check's models, the ban's slip | As strict. Each still demands exact rows, and the refusal is demanded of the forms that can still reach it |
| 869's and 912's cases, the fuzzer's `usePartition`, the promise check's markets, the stubs | As strict. Naming `_default` keeps the move that they are about |
| 905's case with two radii | It must allow the error, since no server can give the fourth row. It also allowed a refusal of the first page. **Mended** |
| 848's control (893) | As strict as it first was: it must pass |
| The soak | Stricter than the test that it replaces, in all four places. Against the first test it has two allowances, both bounded: a block of views, and the files of extra seals up to a doubling. Their bytes and the old objects get none. Read, not run |
| 7's case, and 129's with a paused majority | Stricter. They demand the refusal, and then play the old history by a false statement |
| 129's case with a majority that is cut off | Weaker by itself, since the restarted replicas read the record. Its old history is now the refusal that it asserts first |
| 131's, 572's, 640's, 641's, 733's and 875's cases | Stricter at version 36: the command must be refused with no fence, and the write must be taken and kept. But they no longer reach the replicas' own guess, which still matters during an upgrade, and only one branch of it had a new test. **Mended** by `test_force_by_an_older_node.py`, whose three cases fail without the guess |
| The log's test of a majority that is cut off | Its rule has left the package. The same new cases cover it |
| `force_recover_without`, and the cases of returning replicas | As strict. Only the set-up changed |
| 878's case | It no longer has a refusal after the fence. The case of nodes that return then is new, and 1202's has nodes that stay silent |
| The test of a long roll call | As strict. It holds the same 8.2 s |

## Older tests that nobody changed

Two still passed, but the new rules had left them testing nothing. Each now fails if the code that it guards is removed.

- 868's case deleted by `state != "live"`, which no longer reaches the check of spelling. It now uses `state is null`.
- 489's case moved its row by an upsert, which no longer moves it. So the check for a moved key had no test. It now has a case with an insert.

We searched the tests for negated JSON comparisons, upserts beside partitions, and forced recoveries, and ran about 200 of the nearest older cases. No cure had broken one.
