# Review of the checks that changed after 9f9d0494

The reviewer wrote none of them, and **only read: nothing was run.** Counts of runs are their authors'. The reading ends at a04eb757.
It covers every change since 4b8d1129 to an existing test, harness or the scheduler, and three files that the [two](review-of-the-last-commits-and-changed-checks.md) [earlier](second-reading-of-the-changed-checks.md) readings of that commit left out.

## Looser

| Check | How | What would restore it |
|---|---|---|
| `test_identical_calls_from_threads_that_are_short_of_processor_time`, which is gone | It did assert more than the product promises: the lateness of its threads had no bound, and [bug 148](../bugs/bug-148-identical-calls-from-several-threads.md) is open for a thread that is over 110 ms late. Its two replacements are stricter below that, since no listing may fail either, and the cluster's case also checks the rows. But they set no lateness above it. That range, and a long run of real threads on a busy interpreter, are now played by no case that must pass. The unchanged model in `TestIdenticalNewCallsPassWhenTheyKeepJoining` still covers the range, and lets 10 runs of 300 fail | Put the case back unchanged, marked with bug 148. It is then reported, and its assertion cannot fail CI |
| `TestIdenticalNewCallsOutwaitAPausedHome`, which is itself new | It failed by chance, and its three calls were then set 0.3 ms apart. The failure was the product's: calls that start within one round trip can lose their count. Only [the cost of bug 2000](../bugs/bug-2000-a-gateways-stall-lost-a-challenges-count.md#cost), which is marked fixed, says so | Give that race an open bug, or name it under bug 148, and keep the simultaneous start as an expected failure |
| `test_relisting_that_is_sent_after_a_gateways_stall`, likewise new | Its case with an embedded gateway failed 7 runs of about 60, and was removed. The test of [bug 2005](../bugs/bug-2005-insert-that-waits-for-a-stall-is-dated-early.md) plays another order, in which the call is sent before the gateway goes on. So no cluster checks bug 2002's cure in that layout | Put that case back, marked with bug 2005 |

## The same assertions, in easier conditions

| Check | How |
|---|---|
| The scheduler | About 155 more cases and `test/takedowns` have their own cores, so CI no longer plays them beside busy neighbours. The jobs that time the disk wait until it is quiet, and `test/mutants` waits for them. No job is dropped, no limit changes and nothing is retried. The new `slow-syncs` plays slow disks on purpose |
| `test_auto_id_inserts_go_on_without_the_store` | It waits for both spare blocks before the store fails. [Bug 122](../bugs/bug-122-auto-ids-without-the-store.md) already excepted that moment. The second gateway still makes its first insert without the store, and a build with no spare blocks fails the wait |
| `make repeat`, which is not in CI | It has no busy loops by default, and stalls only the jobs that share. A job with its own cores is thus repeated with neither, unless `BUSY` is set |

## As strict, or stricter

| Check | Why |
|---|---|
| `Relay`, `Balancer`, `HoldingRelay` and `CallProxy` | Only a call that ends with no message gets through. From the first message on, nothing does, and the connection or call still breaks. Each still asserts that the call had not ended by then. `Relay.mute`, which two cases set, still loses everything. That only one case loses a challenge on purpose rests on the authors' logged run |
| `test_resent_load_after_a_release` | It loses the same reply in each case, with the same pause and assertions, and one more check of its set-up |
| `WriteRelay` | Its rule moved to `challenges.py`, and is the same |
| `test_the_slow_log_says_where_a_search_timed_out` | The new wait comes before the same failpoint, timeout and assertion, and its search has another limit |
| `retry_test.go` and `bans_test.go` in `internal/api/milvus` | Every row keeps its expected outcome, and now goes through `settle`, as an endpoint's error does. The tests call `settle` themselves, so only tests of whole calls show that the endpoints do. The cases of bugs 2165 and 2205 are such. The other tests that expect a handler's unknown outcome are unchanged |
| `harness_test.go` there | The stub follows a changed signature |
| `stall_test.go` there, `read_test.go` in `serving`, `test_harness.py`, `wire.golden`, `releases_test.go`, `test_upgrade_to_37.py` and `prebuild.py` | They only gain tests, assertions, messages or releases |
| The fault suite | It gains a scenario. Bug 184 excuses only the time of that one's two failovers with syncs of 200 ms |
| `open-bugs.txt` | All 19 new numbers are new bugs, and no existing case gained a mark |
| `.ci/run`, `test/promises/run` and the reports | They install more, or print more. The verdicts are the same |
| The promise checker's `apis.py`, in 4b8d1129 | It connects through one module, with the same timeouts, options and outcomes |
| Its `shops.py`, in 4b8d1129 | It adds audits, hybrid reads and a delete that races a late copy. Hybrid reads replace others only in a profile that asks for them |
| The fuzzer's `edits_test.go`, in 4b8d1129 | It adds conditions and further fields, which the model follows exactly. Fewer edits have no condition, and the fixed seed now draws other calls |

## New tests that could fail by chance

The first three can be mended without touching an assertion.

| Where | How | Smallest cure |
|---|---|---|
| `test_core_paths_finds.py`, line 92 | Bug 2121's case saturates its cores on purpose, but shares them, and is packed as if it needed two thirds of one. It can starve its neighbours. A delete of its own that takes 20 s raises an error, which the open bug does not excuse | `own test_core_paths_finds.py` in `sharing.txt` |
| `test_failover_and_versions_finds.py`, line 53 | A flush, a copy, a promotion and a cluster's start must fit in the row's 20 s, on shared cores. The skip on line 55 is for a slower run. But an edit of a missing row raises an error first | Make the edit through `attempt`, so that the skip's own condition decides, and give the case its own cores |
| `test_users_and_quotas_finds.py`, line 29, and `test_rights_and_outcomes_finds.py`, line 81 | These relays carry TLS, so they cannot see a challenge, and still swallow it. The set-up then fails. A challenge needs a pause that dates the call before what it changes, so this is rare. The cures of bugs 2160 and 2202 added such checks after those set-ups were written | Own cores for both files. A full cure is a relay that ends TLS |
| `slow_syncs_test.go`, line 18 | It must recover in 1.5 s, and took 0.8 s in four runs in memory. CI adds a real disk's syncs, and a fresh seed | Repeat it on a disk before relying on it |
| `test_paused_keeper_finds.py` | Its times are left to chance, so it fails whenever it finds another hole in a keeper's waking. That would be a real bug. It has passed six runs | Repeat it |
| `test_late_threads.py` | A stall of the client that lets only one thread join in the first 120 ms meets the open part of bug 148. The window is a few milliseconds, and the case has its own cores | None |

We found no race in the new Go tests, and no fixed port. The new REST relistings either have a version, which protects them better than the guard does, or are meant to be skipped or refused.
The fuzzer's `--as-of now` just after a drop is safe from the cure of bug 2192, since that time is stamped by a write, and is not an idle log's last tick.
