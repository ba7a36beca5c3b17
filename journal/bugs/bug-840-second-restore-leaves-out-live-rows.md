# Bug 840: A second restore leaves out live rows that a delete by filter had spared

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A staging copy is truncated. c is then restored with `--ignore-deletes-in staging`, or its rows are released. A delete by filter removes one of its six rows.
c is dropped, and restored from the same backup. That restore holds all six as "deleted since", names none, and exits with 0.
Either the five were edited so as not to match (`state == "draft"`), or the filter bounds text (`sku < "sku-1"`). With `sku == "sku-0"` they are restored.

## Likely cause

`heldAt` in api/backup returns the rows that the first restore *may* have held, among them those that it loaded or that were released.
`readFiltersOf` tests their backed-up values against the stored filter (bug 624), which redaction has widened (bug 679).

## Tests

`test_second_restore_keeps_the_live_rows_that_a_filter_spared`.
