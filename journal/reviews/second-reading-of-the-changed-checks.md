# A second reading of the changed checks, and of the round's last code

The reviewer wrote none of it, and **only read: nothing was run.** "Safe" means that no counter-example was found. The reading ends at ddecc59b.

## The code since 49c83fc6

No bug was found.

| What | Verdict |
|---|---|
| Compaction at a level rate (1557fcab) | Safe. It changes only which region is rewritten early, and when a surge counts as a load. Due, urgent and erasing compactions do not depend on the credit, which stays capped. A load of under 5% of a collection now waits for a pause in the writes before its cells are split |
| The search codec's deletion (f12438d2) | Safe for promise 13, but two bounds are wider, as below |
| The renaming of the replication stream (e46bc81c) | No wire or stored byte, flag, or metric's name changes. The stage `feed` became `replication` in a label and in the slow-query log, neither of which ca3a802a has. Three errors changed their words, and no test or client matches them |
| Plainer errors (4a535d5e) | The tests that match one of them look for "lost a file", which remains |
| The cures of bugs 1920, 1921 and 1922 | Safe. 1920's passes over only the filters of a collection that had the backup's own name and that the backup saw dropped. 1921's replica starts when the next catalog arrives. 1922's changes only the error of an insert that has written nothing |

The deleted decoder gave a worker at most 48 fields. Now only the 2 KiB bounds them, so a worker may prepare about a thousand empty ones.
The library also copies a search's vectors twice, and neither copy is charged to a budget. The old decoder copied them once above 46 vectors, and otherwise not at all.
Searches that fill the budget of reads can therefore hold about 512 MiB in copies, where they held 256. The measuring of large requests is unchanged.

## The checks

This covers every removed or changed line from ca3a802a to 9f9d0494, and since 49c83fc6, in `.ci` and in the fault, fuzz, promise, regression, SDK and soak tests.
[An earlier review](review-of-the-last-commits-and-changed-checks.md) has the commits between, which were not read again. Of `tools/ci`, which is new, we did not read `nearest.py`, `pressure.py`, `report.py` or most of `records.py`.

### Looser

| Check | How |
|---|---|
| `test/faults/suite_test.go` | **Easier conditions, with the same assertions.** It runs one cluster where it ran eight. No scenario's limit, timing, workload or seed changed, and the disk is still real. But no failover in CI now meets its neighbours' slow syncs, which is what had failed. That is still open as bug 184, and [the entry](../testing/fault-suite-disk.md) says so |
| `.ci/run` and `tools/ci` | Every stage, both fuzz seeds and both profiles remain, nothing is retried, and any failure fails the run. The fuzzers and the promise checks no longer run side by side. A Go test has four cores and a fuzzer six, where they saw all, and most Go tests' clusters are in memory. [A review](review-of-the-scheduler.md#what-is-weaker) has the effects |
| `test/fuzz/backup_test.go` | An import that reuses a name passes `--as-of now`, so its model does not check the new default of leaving out takedowns. The regression cases and the promise checker's bulk imports do |
| `test_keys_and_partitions_finds.py` | Bug 905's case accepts an error in place of the fourth row. The product changed so, and the case was an expected failure before |
| `test_later_switches_finds.py` | Bug 911's late copy may now be refused, and the rename then has nothing to find. It still demands that the takedown does not show |
| `test_log.py`, `test_returning_replicas_finds.py` | Bug 129's cut-off majority is killed before the force, and 878's case no longer reaches a refusal after the fence. Both follow [the new rule](../log/force-needs-proof.md), and `test_force_needs_proof.py` has the later moments |

The fault suite now has eight cores, with other jobs on the rest (f1949061). Those jobs use memory only if `/dev/shm` has 48 GiB free and `TMPDIR` is unset.
**On any other machine their clusters share the fault suite's disk,** which brings back the slow syncs that one cluster at a time was meant to avoid.

### Changed with a documented change of the product

| Change | Files |
|---|---|
| [An import leaves out takedowns](../handoff/imports-and-takedowns.md) | `test_imports.py`, `test_restarted_imports.py`, `test_second_restores_finds.py`, `test_import_gateways_finds.py`, `test_nightly_imports_finds.py`, `test_replaced_collections_finds.py`, `test_reruns_and_restores_finds.py`, and the promise checker's `loader.py`. They still demand the rows, and several no longer accept a refusal |
| [A comparison across types is unknown](../api/json-unknown.md) | The fuzzer's `filter_test.go`, the promise checker's `model.py`, `test_misspelt_fields.py`, `test_hidden_rows.py` |
| An upsert keeps its row's partition | The fuzzer's `schemas_test.go`, the promise checker's `markets.py`, `test_market_finds.py` |
| [A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), and [late copies](../api/late-copies.md) are refused | `test_ops_finds.py`, `test_operators_names_finds.py`, `test_upgrade_finds.py`, `test_later_switches.py` |

### As strict, or stricter

| Check | Note |
|---|---|
| `test/regression/run` | The scheduler has the same verdicts and the same 900 s. Untimed cases now share cores |
| `open-bugs.txt` | Nineteen left it. The three that joined it have new cases |
| `test_idle_and_slow_finds.py`, `test_poor_stores_finds.py`, the rest of `test_log.py` | Stricter: the force must be refused, and the write must be taken and kept |
| `test/soak` | No limit follows the pace any more, and the index jobs' memory is checked. It has one new, bounded allowance for the files of extra seals, and the views are counted apart |
| The promise checker's `faults.py`, `check.py`, `clients.py`, `connect.py`, `corrupt.py` and `record.py` | They claim ports, and add clients, rules and profiles |
| `test_clients_finds.py`, `test_every_client.py`, `test_iterator_filters_finds.py`, `test_retry_ids.py`, `test_force_needs_proof.py`, `test_definitions.py` | Only the building of clients, a shared set-up or a message changed |
| `test_availability.py`, `test_machines.py`, `test_restore_histories.py`, `test_undone_drops.py`, `pytest.ini` | Only comments changed |

The fuzzer's model has not changed since 49c83fc6, and `test/sdk` changed only in the range of the earlier review.
