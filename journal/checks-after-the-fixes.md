# The project's own checks, after the fixes of the known bugs

This file records each long run, failures included. [The promise check](promise-checks.md), [the planted bugs](planted-bugs.md) and [the scenarios on S3](fault-suite-on-s3.md) have files of their own.
The machine has 32 cores, and other work was running on the cores that a run did not have.

| Commit | What ran | Seeds | Result |
|---|---|---|---|
| aa893e9 | The fault suite, on six clusters side by side | 5328543737068617384 | 39 scenarios passed and none failed. We stopped it there for lack of time |
| aa893e9 | The simulator | 10,000, from 28156000 | Passed: 346,089 faults, 6,174,434 acknowledged writes and 6,765,177 answers |
| aa893e9 | The API fuzzer, on two cores | From 12452904 | **Failed** after 8 minutes, on seed 12452907: [bug 169](bug-169-write-during-a-drop.md) |
| d0e37a9 | The API fuzzer, for an hour on two cores | 30, from 211415866 | Passed. For its last 12 minutes it shared eight cores with other tests |
| 48ea508 | The standard workload against 624ed7e | | [The cost](../docs/performance.md#what-the-correctness-fixes-cost) |
| 48ea508 | `make lint`, `make test`, `make race`, the quick fault suite and a minute of the fuzzer, from a clean clone on eight cores | 2907108812953436522 and 6 | Passed |
| 48ea508 | `make regression`, on 14 cores | | **Three of 328 cases failed.** The set-up of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md) was mended, and the memory of [bug 55](bug-055-flood-of-large-deletes.md) reduced. The bucket of [bug 112](bug-112-full-store.md) stayed full, because cancelled seals' files arrived after their deletion. That was fixed later |
| 88d3907 | 47 of those cases again, beside that run | | Passed |
| c4e34d4 | CI, from a clean clone on 32 cores | 495313862611479280 | Lint, the tests and the race detector passed. **Two of the 11 quick scenarios failed** while the disk was slow: [bug 184](bug-184-failover-on-slow-disks.md) |
