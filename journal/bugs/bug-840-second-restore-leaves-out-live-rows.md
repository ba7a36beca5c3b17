# Bug 840: A second restore leaves out live rows that a delete by filter had spared

State: fixed

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A staging copy is truncated. c is then restored with `--ignore-deletes-in staging`, or its rows are released. A delete by filter removes one of its six rows.
c is dropped, and restored from the same backup. That restore holds all six as "deleted since", names none, and exits with 0.
Either the five were edited so as not to match (`state == "draft"`), or the filter bounds text (`sku < "sku-1"`). With `sku == "sku-0"` they are restored.

## Cause

`heldAt` in api/backup returns the rows that the first restore *may* have held, among them those that it loaded or that were released.
`readFiltersOf` tested their backed-up values against the stored filter (bug 624), although the delete had seen those rows itself, as they then were.

## Fix

A restored collection already records the keys written to it, by its restore too. A stored filter now applies to a row only if that record has no earlier write of it.
A row that the restore loaded and then deleted counts as held. A drop now stores the record's unsealed tail.

The list of held rows would have served for loads and releases. But it goes with the drop, and does not know of a held row that a client has listed again.

Without a record the row is held, as before, and can be released by its key. That is so if the record is lost, or the drop came before cluster version 34 or met a full store.

## Tests

`test_second_restore_keeps_the_live_rows_that_a_filter_spared` and `test_filter_covers_only_the_held_rows_that_had_not_been_listed_again`.

## Cost

The drop of a restored collection stores one more file for each shard. A restore with rows in doubt reads the record of writes of each related collection that has filters.
