# Bug 356: compaction's debt counted regions that were not due, and a new coordinator made half the collection due

State: fixed

Found by: reading a run of 350M rows, whose debt rose from 1M rows to 16M. No answer was wrong.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## Causes

**The debt counted regions that were not due.** Since [compacting later](../performance/cheaper-writes.md#compacting-later), a dead row that a new one has replaced counts for half when regions are chosen.
The debt still counted it whole. So a region under churn was reported as owed for up to half its life, and no amount of budget would have paid for it. The false debt also raised the budget.

**A new planner took its backlog for a bulk load.** In that run the overdue rows leapt from none to 162M just after the coordinator lost power. A planner learnt the rate of searches from two readings, 10 s apart,
and until then took it for zero. Four waiting seals and no searches mean a bulk load. When that seemed to end, every region that had grown by 30% was marked for rewriting, and compaction ran at its full budget for the rest of the day's trials.

We first suspected the limit of 32 compactions in flight. The run's metrics were not kept, so both causes are inferred from its report, and reproduced in the planner's model.

## Fix

The debt and the picker share one measure of dead rows. A planner takes a node's first count of searches as recent, and sees no bulk load before it has a count.
A load that follows searches may thus be paced for a new coordinator's first 10 s.

**The debt can still rise for a third reason,** which was our first suspect. The next run had both fixes, and its slow seals let too few compactions be committed.

## Tests

`TestDebtCountsOnlyRegionsThatAreDue` and `TestANewPlannerDoesNotTakeItsBacklogForABulkLoad`, in internal/role/coordinator/planner. Both fail without the fix.
