# The stages of CI, and the data of earlier releases

## The problem

CI took 35 minutes and stopped at its first failure, so each broken stage cost a whole run. Forty-five tests linked the program anew, at about 4.6 s each.
Nothing opened what an earlier release had stored, and nothing checked the scripts.

## The stages

Every stage now runs even after a failure, and the end lists each with its time. `make test` links the program once, and the two fuzzer runs go side by side.
The slowest packages start first. We did not time these changes separately.

That order had a cost. It put `lab/bench` beside the heaviest tests under the race detector, on 24 cores that a second test run was also using.
Its load lasts a second, and its generator ran up to 5.7 s late, so `TestPlantedBugsAreCaught/snapshot_early` did not find its bug.
Running its package alone did not cure it; [a fake clock](flaky-tests.md#the-benchmarks-tests-on-a-fake-clock) did.

At 26a98db5 the whole of CI took 39 minutes on 32 cores, 21 of them for the regression cases. We have not measured how many fewer calls each fuzzer run makes beside the other.
At 2507ae61, `make test` passed in a fresh clone on two cores. It took 50 minutes, with other builds sharing those cores and with Go's caches warm.

## Earlier releases

| Option | Verdict |
|---|---|
| Build each old commit in the test | It needs Git's history and each release's dependencies, which an archive of the source lacks. |
| Keep each format's bytes in unit tests | Those exist, but they miss how the files fit together. |
| **Keep an archive of a whole killed cluster** | Each is about 0.5 MB, with compacted, sealed and unsealed rows, a backup and an export. |

The first archives did not start, because a node's folder belongs to its address. The recorded clusters therefore take turns on one block of ports.
They have one replica, so an upgrade of three was tried only by hand, in [a review](../reviews/review-of-the-horizon.md).
