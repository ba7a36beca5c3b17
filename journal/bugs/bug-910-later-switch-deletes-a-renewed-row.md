# Bug 910: A later switch deletes a row that was renewed in the successor

State: open

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

An alias was switched, and a listing was renewed through it. The successor then took the old name too, by a rename. The expired original was purged during that call, which succeeded and deleted the renewed row.
The guide says that such a check only refuses. The row was kept before the fix of bug 865.

It needs no failpoint. With writes of the catalog taking 0.3 s, and several names passing in turn, 75 of 400 renewed rows were lost in three runs of five.

## Likely cause

`handover.finish` now runs for later switches too. Its `repeatDeletes` takes every key that has just left the old collection for a takedown.

## Tests

`test_later_switch_keeps_a_row_that_was_renewed_in_the_successor`, which is expected to fail, and its control.
