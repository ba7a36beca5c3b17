# Bug 1101: A name forgets a dropped holder's takedowns once it has moved again

State: fixed

Found by: [the model of takedowns](../testing/a-model-of-takedowns.md), before the release.

## How it showed

Take a row down in `c`, drop `c`, create it again, and rename that away. A collection that had the row could then be renamed to `c`.

## Cause

The check read the history of dropped collections only if the catalog listed a drop of the name that was not a live holder's move. But a move is listed among the drops, and replaces the name's earlier entry.

## Fix

Any entry since the new holder's rows were read has the history read. A gateway reads each version of the catalog for that only once.

## Tests

`test_rename_to_a_name_whose_dropped_holder_took_a_row_down`.
