# Races in the Go tests

After [the failures that CI met](flaky-tests.md), we read the Go tests that changed since 0f898bb2, some that draw a new seed on each run, and most that start a cluster.

## A signal is not yet a stop

On a busy machine a process runs on for some time after SIGSTOP is sent. That had already failed the test of brief stalls, and two more tests made the same assumption.
Neither was seen to fail by itself. Both now call `Node.Pause`, which waits for every thread to stop. Their assertions are unchanged.

| Test | How it could fail | Evidence |
|---|---|---|
| `TestCatalogChangesWithoutALogMajority` | The replicas answer the drop's first check before they stop, so the drop is not refused | It failed three runs of three with the signal delayed by 10 ms |
| `TestPausedGatewayDoesNotUndoDeletes` | The gateway reads an insert before it stops. That insert then races the delete, instead of waiting in a socket | Reading only. It has the set-up of the test of brief stalls |

## Margins

| Test | Runs | Result | Limit |
|---|--:|---|---|
| `TestExactSearchAgreesWithBruteForce`, with new seeds each time | 53 | No difference | None is allowed |
| `TestRecallHoldsWhenTrafficTurnsToHarderQueries` | 5 | A recall of 0.966 to 0.977 after the change | 0.95 |
| `TestAgainstAMap`, its first cluster | 3 | 6 to 11 rows missed, of about 3,430 | A tenth |
| `TestAFollowerReadsOnlyWhatHasChangedIfItCan` | Up to 30 | 119,406 to 119,932 bytes read | 204,800 |

## What repeating found

Nothing failed. The new unit tests under `internal/` ran 30 times each, except the simulator's. Six tests of restores and `status` ran 15 times, and six of stale catalogs and damaged stores ran six times.
Tests on a fake clock, and the short tests of twelve packages with much concurrency, ran under the race detector until 30 passes or a time limit. The query role's did not finish one pass.
All of this was on three cores, so it says little about the detector's crash on many threads.
