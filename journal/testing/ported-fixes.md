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
| 339 | Partly ported | Readers wait together. Filing in steps builds on an index that was left out |
| 342 | Ported | Without the part for near samples, which does not apply |
| 347 | Partly ported | Nothing is resent into a full link. Busy leads do not spread, and catching up is not paced |
| 240 | Ported | Its lane waits for the cluster version |
| 157 | Ported | With its tests |
| The simulator's further seeds | Ported | After the port of 347, none of 50 seeds had an election during a staged insert. More now run until one has |
| 353 | Speed work | It applies. The fix builds on code that was left out |
| 176, 184, 194, 262, 309 | Nothing to port | Still open there |
| 336 to 338, 343 to 346, 355 | Not in this tree | They need the audit log, text search, second names of indexes, bulk import or guessed ceilings |
| 329 to 331, 333, 334, 350 to 352, 360 | Judged separately | See the list of bugs |

The first full run with these fixes failed `every-workload`, seed 5564707872624521179, because no restore completed. It reported no wrong answer. [Bug 184](../bugs/bug-184-failover-on-slow-disks.md) has that symptom, but we did not find this run's cause.
One replay completed four restores, which does not cancel the failure.
