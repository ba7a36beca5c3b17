# What fails when cores are taken away

## The problem

CI refused three submissions, each for one chance failure among about 2,200 jobs. In an independent run, a virtual machine's host took 13 to 30% of the processor time
for minutes on end, and a job's own cores are no protection against that. Busy loops do not imitate it: they make everything slower, where a host stops one core altogether.

`make repeat` now [takes each core](../../tools/ci/stalls.py) for 50 to 250 ms about once a second, with a loop at real-time priority.
Stopping the job's processes by signal would need no root, but it would wake the nodes that a test has paused.

## The hunt

Each job ran once under such stalls, on seven cores that were 80 to 100% busy. CI fills shared cores to 65%, so this was harsher. The code changed during the hunt:

| Build | Regression cases | Go jobs | Race jobs | Failed by a stall |
|---|--:|--:|--:|--:|
| 4b8d1129, before this round's fixes | 498 | | | 6 |
| With the cures of bugs 2000 to 2002 | 107 | 231 | | 0 |
| 36d03c55, with the fixes for imports and clients too | 762 | | 221 | 1 |

So each of the 1,219 regression cases that share cores at 36d03c55 ran, and so did some that have their own. Tests that were added after that commit did not.
There was no time for the Go jobs `lab/sim`, `test/mutants`. Nor was there for these race jobs: `cluster/reader`, `index/ivf`, `index/rabitq`, `index/recall`, `lab/bench`, `lab/sim`, `role/coordinator/planner`, `role/query/sealed`, `storage/lastwrite`, `storage/raftlog`, `test/houserules`, `test/operations:TestRandomHistoriesOfNamesLoseNoRowAndFreeNoBan`.

One run finds only a part of what can fail. An earlier hunt found 13 cases in 1,332, and two of those passed six more runs each.

## Every failure

| Job | Build | Cause | Cure |
|---|---|---|---|
| `test_O6_restore_keeps_rows_that_never_expired[control]`, `test_restore_takes_the_newest_backup_after_a_clock_jump`, `test_random_histories_of_restores_undo_no_takedown_and_lose_no_row` | 4b8d1129 | A new change of the catalog "took too long to come back". That is the symptom of [bug 2000](../bugs/bug-2000-a-gateways-stall-lost-a-challenges-count.md); we did not trace these three | Each passed once after that fix |
| `test_bulk_import_of_an_export_undoes_no_takedown_that_its_name_has_had[dropped]` | 4b8d1129 | A REST upsert just after a delete of its key was stopped as late. REST cannot be challenged, so probably a stall dated it before the delete, as in [bug 2002](../bugs/bug-2002-relisting-just-after-a-stall.md) or the open [bug 2005](../bugs/bug-2005-insert-that-waits-for-a-stall-is-dated-early.md) | It passed once after the fix of 2002, which does not show that it is cured |
| `test_every_client_agrees_with_the_model`, `[go]` and `[pymilvus]` | 4b8d1129 | Go SDK 2.4's relisting and pymilvus 2.6.2's delete were stopped as late, likewise | They have their own cores, and were not stalled again |
| `test_dead_replica_is_replaced_while_the_leader_lacks_the_store` | 36d03c55 | [Bug 2021](../bugs/bug-2021-storeless-leader-refuses-a-slow-heir.md), in the product | Fixed |
| `test/houserules`, `test_condition_of_pymilvus_2_4_behind_nginx` | both later ones | No stall. The lists of bugs did not yet have the new numbers | Listed |

## Set-ups that were mended

| Case | It assumed | It now waits for |
|---|---|---|
| `test_the_slow_log_says_where_a_search_timed_out` | That a search needs the query nodes at once after a seal. The gateway keeps the earlier view for a moment | A search that fails at them. It failed 2 of 30 runs before, and passed 50 of 50 after. It also hid [bug 2020](../bugs/bug-2020-slow-log-drops-earlier-tries.md) |
| `test_auto_id_inserts_go_on_without_the_store`, which the earlier hunt had not traced | That each gateway has reserved its spare block, which it does in the background. Delaying one gateway's writes to the store by 700 ms reproduced the failure | Both reservations in the catalog. It then passes with that delay. A store that fails in those first moments still stops that gateway's inserts |
| The 98 cases that lose a reply | That the first reply is the final one. A stalled gateway first sends a write back, and four kinds of relay swallowed that, so nothing applied | The relays [let challenges through](../../test/regression/challenges.py) |
| `test_resent_load_after_a_release` | That the gateway answers within a second | The reply being withheld |

A proxy that sees whole calls would have been simpler for the relays. But most of those cases are about a broken connection, which the gateway and the SDKs treat differently from a failed call.
So the relays read HTTP/2's frames instead: a challenge is a call that ends without a message.
We logged each challenge that passed in one run of all 98. That confirmed that one case loses a challenge on purpose, and it now asks for that.

## The scheduler

The minutes come from replaying the recorded durations through the placement, on 32 cores and without the builds. The replay is pessimistic: the run for which it gives 36.7 minutes took 35.

| Jobs that gain their own cores | Jobs with their own | Minutes |
|---|--:|--:|
| None | 416 | 36.7 |
| Cases that give a call 3 s or less | 472 | 37.4 |
| Cases that delay a failpoint by seconds | 450 | 37.5 |
| Cases that pause a node | 499 | 38.1 |
| All three | 565 | 39.4 |
| **Those, `test/takedowns` and six cases of changing definitions, with the new tests at 36d03c55** | 573 | 40.2 |
| All three, and every test of `test/model`, `test/operations` and `test/takedowns` | 859 | 44.1 |

The jobs that time the disk now start once it has synced a byte within 20 ms thirty times in a row, or after 90 s with a warning.
Two other writers have left that time: the promise checker's 600 MB of requirements are installed with the builds, and `test/mutants`, which fills Go's cache, waits like any job on the disk.
We did not try holding jobs back while the host steals time.

## Slow syncs on purpose

The quick fault suite's `slow-syncs` loses a leader while every replica's syncs are slow. These are four runs on four idle cores, with the folders in memory:

| Fault | Inserts stopped for | The limit of 1.5 s |
|---|--:|---|
| Kill, with syncs of 50 ms | 0.75 to 0.82 s | must hold |
| Kill, with syncs of 200 ms | 1.19 to 1.23 s | is [bug 184](../bugs/bug-184-failover-on-slow-disks.md)'s expected failure |
| Pause, with syncs of 200 ms | 1.08 to 1.23 s | likewise |

Every other promise must hold in all three. Under stalls on saturated cores, the first took 2.06 s and the second 2.48 s, and no other promise broke.
