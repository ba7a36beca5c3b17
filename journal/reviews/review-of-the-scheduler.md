# Review of the scheduler

An independent review compared CI at ca3a802a with [the scheduler](../testing/ci-stages.md).

## Verdict

No check is dropped or loosened, nothing is retried, and the fault suite, the fuzzer and the promise checker have the same arguments.
Five regression tests that time a fault or hold a pace had come to share cores. They now have their own.

## What was compared

| Stage | Before | Now |
|---|---|---|
| Lint | gofmt, vet, staticcheck, the scripts, two builds for other machines | The same, and the scheduler's tests. No file uses cgo, so turning it off hides none |
| Test, race | `go test ./...`, and again with `-race -short` | The same 86 packages as `go list` gives. The two that are split have a job for each of their 56 and 64 tests |
| Faults | `-suite quick`, alone on the machine | The same |
| Fuzz | Seed 6 and the commit's, a minute each | The same |
| Promises | Two profiles, seed 11, 45 s | The same, side by side |
| Regression | Every case that pytest collects, with 900 s and its number of cores | The same, but 1,208 of 1,491 cases shared those cores |

## What was tried

A fresh clone, with no tool built but a warm Go cache, listed every job and built its tools in 95 s. It then ran planted packages, the chart's tests and five cases.

| Plant | Result |
|---|---|
| A test that does not compile | Its build and its jobs fail, the other packages still run, and the run exits with 1 |
| A data race | It passes in `test` and fails in `race` |

The client of bug 350 is built with `-race` and cgo, and so is `make faults SUITE=race`. The nodes that the race stage's cluster tests start have no detector, and had none before.
A timeout fails its job, which the scheduler's own tests show. With `CI` set, a missing Helm or SDK still fails.

## Sharing

The 658 test functions that shared were searched for clocks, timers, pauses and short timeouts, and 16 were read.
The rule in `cases.py` misses a deadline that is given to `eventually`, and a pace that is kept by longer sleeps. The five are of that kind.
The other deadlines that were seen only bound a wait for an answer. This was a sample, so there may be more.

## What is weaker

- A Go test has four cores and not 32, so it meets fewer interleavings. The race detector does not compare two tests of a split package.
- Go tests that start clusters keep them in memory, so they no longer meet slow syncs by chance. The fault suite, the fuzzer, the promise checker and the soak stay on disk.
- As before, a regression case that skips, for want of `unshare` or an old commit, is reported and does not fail the run.

This review ran neither the whole of CI nor `make mutants`.
