# Bug 624: A release after a second restore undoes a ban by filter

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

A seller was banned by filter in a restored c that held some of that seller's rows. It was dropped and restored again, and `--release-deleted-in staging` brought those rows back.
9c5d3a5 does the same.

## Likely cause

Bug 427's filters are in one collection's folder, and no later restore inherits them.

## Tests

The case of bug 624 in `test_reruns_and_restores_finds.py`.
