# Bug 910: A later switch deletes a row that was renewed in the successor

State: fixed

Found by: an independent test of the fixes of later switches and iterators.

## How it showed

An alias was switched, and a listing was renewed through it. The successor then took the old name too, by a rename. The expired original was purged during that call, which succeeded and deleted the renewed row.
The guide says that such a check only refuses. The row was kept before the fix of bug 865.

It needs no failpoint. With writes of the catalog taking 0.3 s, and several names passing in turn, 75 of 400 renewed rows were lost in three runs of five.

## Cause

`handover.finish` runs for later switches too, and took every key that had just left the old collection for a takedown.

## Fix

It leaves out the deletes whose cause is expiry. Before cluster version 34 no cause is recorded, so a later switch repeats nothing.
A later switch also spares every row that was written to the successor since the pause began, because that may be a key listed again. No test covers these last two rules.

## Tests

`test_later_switch_keeps_a_row_that_was_renewed_in_the_successor`.

## Cost

A later switch does not complete a takedown that failed halfway in its last moments, if that key's copy landed during the pause.
