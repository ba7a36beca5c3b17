# The stages of CI, and the data of earlier releases

## The problem

CI took 35 minutes and stopped at its first failure, so each broken stage cost a whole run. Forty-five tests linked the program anew, at about 4.6 s each.
Nothing opened what an earlier release had stored, and nothing checked the scripts.

## The stages, in turn

Every stage now runs even after a failure, and the end lists each with its time. `make test` links the program once, and the two fuzzer runs go side by side.
The slowest packages start first. We did not time these changes separately.

That order had a cost. It put `lab/bench` beside the heaviest tests under the race detector, on 24 cores that a second test run was also using.
Its load lasts a second, and its generator ran up to 5.7 s late, so `TestPlantedBugsAreCaught/snapshot_early` did not find its bug.
Running its package alone did not cure it; [a fake clock](flaky-tests.md#the-benchmarks-tests-on-a-fake-clock) did.

At 26a98db5 the whole of CI took 39 minutes on 32 cores, 21 of them for the regression cases. We have not measured how many fewer calls each fuzzer run makes beside the other.
At 2507ae61, `make test` passed in a fresh clone on two cores. It took 50 minutes, with other builds sharing those cores and with Go's caches warm.

## One scheduler

CI then grew to 51 minutes on 32 cores. About 31 were regression cases that reserved three cores each and used 0.43 of one. The other stages ran one after another.
[The scheduler](../../tools/ci/run) builds everything, syncs, and then places about 1,800 jobs by their recorded durations and loads.

### What was measured

All of this ran on 8 or 12 cores of a machine that other work kept busy, so the durations are long ones.

| Trial | Result |
|---|---|
| About 600 three-core cases, drawn at random, five to a set whatever they assert | One failed: `test_ordinary_work_with_threads_of_one_client[proxy]`, five of whose relistings "took too long to come back". A stalled call looks like a retry, so that file keeps its own cores |
| The other 558 sharing cases, packed by the scheduler, at load averages of up to 143 | None failed. They took 419 s on 12 cores, or 9 core-seconds each, against 34 with cores of their own |
| The race stage and both profiles of the promise checker | None of 206 jobs failed. The race tests use 3,700 processor seconds, and the planner's take 562 s |
| `test/model` and `test/operations` as whole packages | 486 and 203 s, so each of their tests is now a job |
| Those tests as jobs, in memory, with the console's, the chart's, the command's and 14 large cases that share | None of 137 failed, and the Go tests skipped the same two as on disk |
| `make check`, with no test cached, on 12 saturated cores | 324 s, of which the planner's short tests took 173. Its two minutes have not been shown |

The median case used 3.6 processor seconds. The costliest, at up to 88, were compiling a Go client or installing a pymilvus, which is now done before any test starts.

### Which jobs share

| Option | Verdict |
|---|---|
| A mark on each timed case | It touches most files, and a forgotten mark makes a flaky test |
| A list of those that may share | Every new case would cost three cores until somebody listed it |
| **A rule that reads the case's code and its helpers, and a short list of exceptions** | A case that gains a stopwatch gains its cores by itself. The rule errs towards timed: most of those 193 cases have margins of seconds |
| Let every three-core case share | The first trial suggests that nearly all would pass, and it would save about five minutes. One run cannot bound flakiness, and it would change the conditions of fault tests |
| Run computation at idle priority on the timed cases' cores | Not tried. It would still take their caches and memory bandwidth |
| Fork cases from a warm Python | Not tried. Starting takes 1.7 s a case, or about two minutes in all, but NumPy's seed and thread count would come from the parent |

Each job has a session of its own, so Linux's autogroups divide a shared core by job and not by thread. We did not measure that separately.

The fault suite had the whole machine and the disk to itself, as before. It [now runs one cluster at a time](fault-suite-disk.md), on eight cores. The fuzzer, the promise checker and the soak stay on disk, and no other job that uses it starts until they end.
The other Go tests that start clusters now keep them in memory, as the regression cases did, since slow syncs were behind several [flaky failures](flaky-tests.md).
The promise checker chose its ports at random from the regression cases' range. That was safe only while the stages took turns, so it now claims them.

### What it costs, and what is left

- A Go test sees four cores, where it saw 32 beside seven other packages. The configurations of the model's main test therefore run in turn.
- The race detector cannot see a race between two tests of `test/model` or `test/operations`, since each has its own process.
- We first expected 15 minutes from sharing alone. A simulation of the placement on those durations, with guesses for the unmeasured, gave about 27, without the builds.
  Half of that is timed cases: about 12,000 core-seconds on three cores, and as much on six. The six come from marks on whole files, and giving a case fewer would change a fault test's conditions.

### Whole runs

One whole run, of e3e2c401 in a fresh clone with a warm Go cache, took **1,969 s on 32 cores**, against 3,085 s before. Other work used two of those cores for its first twelve minutes.

| Stage | Jobs | From and to, s | Job seconds | Processor seconds |
|---|--:|---|--:|--:|
| Builds and lint | 6 | 46 to 226 | 528 | 4,050 |
| Faults | 1 | 226 to 282 | 56 | 957 |
| Fuzz and promises | 4 | 282 to 366 | 314 | 824 |
| Test | 205 | 282 to 1,783 | 2,812 | 3,064 |
| Race | 205 | 366 to 1,783 | 4,023 | 4,802 |
| Regression | 1,532 | 282 to 1,969 | 20,792 | 12,391 |

The machine was about 40% busy. Timed regression cases reserve some 27,000 core-seconds, over half of them on six cores, so 20 minutes needs those cases read one by one.

One job failed: `test_clients_change_different_fields_or_partitions[make_and_drop_partition-together]`, on shared cores that were up to 94% busy. An honest change was refused as a late call.
That rule's code is as in ca3a802a, and it refuses a call that has stalled. Twelve repeats beside six busy loops passed on each build, so a stall is the likely cause, and not a proved one.
Those cases now have their own cores, as all did before. Since any case can meet that rule, shared cores are now filled to 65% and not 80%. A simulation says that this costs about two minutes.

An earlier run on 20 cores, beside other work, was stopped part of the way. It failed the slow index node's test, which led to [bug 1120](../bugs/bug-1120-slow-seal-not-hedged-while-logs-fill.md).

A whole run of 6547f7f8, with 2,189 jobs and the fault suite's clusters one at a time, took 3,002 s on 24 cores. It failed one job, which was [bug 1930](../bugs/bug-1930-a-refused-delete-ends-as-unknown.md).

A whole run of a04eb757 took 2,393 s on 32 idle cores, and none of its 2,392 jobs failed. Of the open bugs' cases, 71 failed as expected, and those of 176, 184, 805, 890 and one of 2005 passed.

## Earlier releases

| Option | Verdict |
|---|---|
| Build each old commit in the test | It needs Git's history and each release's dependencies, which an archive of the source lacks. |
| Keep each format's bytes in unit tests | Those exist, but they miss how the files fit together. |
| **Keep an archive of a whole killed cluster** | Each is about 0.5 MB, with compacted, sealed and unsealed rows, a backup and an export. |

The first archives did not start, because a node's folder belongs to its address. The recorded clusters therefore take turns on one block of ports.
They have one replica, so an upgrade of three was tried only by hand, in [a review](../reviews/review-of-the-horizon.md).
