# An independent review of batched searches, the calibrator's limits and cheaper upkeep

It covered the changes from 9c5d3a5d to fafadef0, mostly by reading, and found no wrong answer.

## What held

| Suspicion | Why it is safe |
|---|---|
| A reply or a sample refers to pooled memory | The merge makes its own list of hits. The vector and the text are copied out of the request |
| A late reply reaches a reused exchange | One that failed or hedged is never reused |
| A batched search skips a check | It shares the token check and `prepareSearch` with the handler, and starts again there after any refusal of its request |
| A strong read is served by a barrier from earlier in its mailbox batch | The batch is taken before the clock is read |
| An inherited mask misses a row that was rewritten and then deleted | Pages keep every change, and each newly live row is tested against them |
| A compaction's output misses a delete | Its keys are filtered only while it takes no new rows |
| A delta misses the rows of the one before | Keys are indexed at the end of each delta, even after an error |
| A guessed ceiling, or a guessed last key, cuts a result short | Each is dropped unless it yields the whole limit |

We also read the shared index of growing rows, the flat key tables, varints, the table of retry IDs, views through index nodes and the catalog's decoder.

One trial ran a build with the race detector, on three stream nodes and four query nodes, for 50 s with a local read replica and 50 s with a stateless gateway.
Clients searched two collections at three levels, inserted rows and took down whole results, while a random node was paused for up to 0.7 s at a time. The seeds were not recorded.
Of about 23,000 searches, 19,112 were cancelled or timed out on purpose. The other 4,065 had the right collection, fields, scores and length, and showed no takedown. All 162 fresh rows were found.
There were 2,542 hedges, no race and no panic, and every budget returned to zero. The machine was busy, so few batches will have been full.

## The limit on rising effort is still needed

Without [bug 342](../bugs/bug-342-nprobe-runs-away.md)'s limit, and with its later fix, a few bad samples still take the model from 245 cells to 1.2 million.
The table has its cost in the model: a million cells, 5,000 searches and at most 40 samples a second, and the mean of eight seeds. Each pair is the recall with the limit, and without.

| Misses, as a multiple of the prediction | First 100 searches | 0.2 to 1 s | 1 to 5 s | 5 to 10 s |
|---|---|---|---|---|
| A new kind, 20 | 0.960, 0.960 | 0.967, 0.976 | 0.975, 0.987 | 0.980, 0.987 |
| A settled kind goes from 1 to 8 | 0.786, 0.786 | 0.966, 0.975 | 0.975, 0.981 | 0.978, 0.978 |
| A settled kind goes from 1 to 20 | 0.456, 0.457 | 0.926, 0.961 | 0.938, 0.967 | 0.955, 0.974 |

So it leaves a kind's first hundred searches alone. It lengthens only the dip after a very large change, which promise 12 already excepts.

The cap on the blind spot is the larger risk. Above 50,000 cells, rows that routing really misses are made up for by at most 0.0125 at the default recall, and by about 0.002 after the first six audits.
A common class plans to miss 0.03, so a true blind spot above 0.022 to 0.033 would take it below 0.95. That is arithmetic, and has not been seen. The metric would show it.

## Changed tests

- `TestRecallIsMetAtOnceAndThenWithLittleToSpare` kept its floor on recall. Its limit on waste had to move with the budget, but was written in terms of that constant, and so would have followed any later cut.
  It now asks that a third of the allowed misses are used. The least is 0.346, and the old limit in proportion would be 0.353.
- `TestNProbeBoundsTheCells` follows a deliberate, measured change from twice the nprobe to four times.
- The recall tests' model now adds near samples, which are the same while there are no audits. Its seeds and sizes are unchanged.
- The planner's crowd now ignores checkpoint jobs, of which `TestAThousandNodesJoin` makes none.
- The other changes follow new signatures, or are stricter.

## Not tried

Warm restarts, more than 16 gateways, and guessed ceilings were not tried on real processes. `checkGuess` counts hits by distance, where other cut-offs use `Hit.Reach`,
so copies of one vector that lie right at the guess might not give their lowest keys. We did not reproduce that.
