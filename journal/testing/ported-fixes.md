# Fixes ported from the work that CI refused

Commit e5c8c0f2 keeps that work as one diff from 9c5d3a5. We took the fixes of bugs that 9c5d3a5 has too, hunk by hunk. Their tests came with them. Only that of 357 was run again without its fix.

| Bug or repair | Decision | Note |
|---|---|---|
| 335, 340, 341, 348, 356, 358 | Ported | Each has its record |
| 357 | Ported | Its record said that no release had it, but 9c5d3a5 takes that path after many deletes |
| 190, 193 | Ported | Older open bugs |
| A race in thinning | Ported | It made [a test flaky](flaky-tests.md) |
| The fault suite's busy scenarios | Ported | They keep to three cores, since no node is busy on an idle machine |
| The fault suite's exit code 3 | Ported | Only a restore may now return it |
| 332 | Partly ported | The budget of misses, and not the taper |
| 349 | Partly ported | A former leader frees its copy of the written keys. The queue's lanes are speed work |
| 359 | Open | Its test is expected to fail |
| 339 | No time | Open here too: `storm-everywhere`, seed 21, fails under the race detector on three cores. It has no other test |
| 342, 347 | No time | Both probably apply, at hundreds of millions of rows |
| 240 | No time | The fix adds a lane that 9c5d3a5 does not know, so it needs a cluster version |
| 157, 353 | Speed work | Both apply. The fixes build on code that was left out |
| 176, 184, 194, 262, 309 | Nothing to port | Still open there |
| 336 to 338, 343 to 346, 355 | Not in this tree | They need the audit log, text search, second names of indexes, bulk import or guessed ceilings |
| 329 to 331, 333, 334, 350 to 352, 360 | Judged separately | See the list of bugs |

The first full run with these fixes failed `every-workload`, seed 5564707872624521179, because no restore completed. It reported no wrong answer. [Bug 184](../bugs/bug-184-failover-on-slow-disks.md) has that symptom, but we did not find this run's cause.
One replay completed four restores, which does not cancel the failure.
