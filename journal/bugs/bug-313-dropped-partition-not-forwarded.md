# Bug 313: a dropped partition's rows came back at a change of model

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

A partition was dropped during a backfill, with takedowns forwarded. Its rows showed again when the alias was switched. The guide mentioned this, but a drop is a takedown.

## Cause

Only clients' own deletes were forwarded, and a drop's are made by the purge.

## Fix

The purge deletes the rows of dropped partitions in a pass of their own, which is forwarded. Expiry still is not: after the switch it would delete rows that had been renewed in the new collection.

## Tests

`test_takedowns_of_every_kind_outlast_a_switch`.
