# Bug 993: After a canary, the last switch undoes edits that were copied

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A canary alias was switched. One row then lost a dynamic field and was copied whole. Another was marked as sold, and copied with only its key, vector and version.
The last switch passed, and both edits were undone. They stay if there is no canary. That breaks P28. 0f898bb2 does the same.

## Cause

After the first switch a copy is an ordinary partial update, but `sameFields` still trusts its version, as in bug 957.

## Fix

Once a name has been switched between the two collections, a matching version vouches for no other field.

## Tests

`test_last_switch_keeps_the_edits_that_were_copied`.

From cluster version 36 only [a stamp](../api/row-stamps.md) vouches. `test_copies_that_fill_a_field_pass_a_canary_and_a_switch_back` checks that it still does after a canary.

## Cost

A later switch is refused if a copy made since the first has changed a field on purpose. A removed dynamic field needs a plain upsert.
