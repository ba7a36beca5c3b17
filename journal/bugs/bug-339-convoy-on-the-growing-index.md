# Bug 339: on a starved gateway, searches formed a convoy at the growing rows' index

State: partly fixed

Found by: the fault suite, in `storm-everywhere` with seed 21, under the race detector on three shared cores.

## How it showed

The cluster gave no service for 80 s after a storm had been healed. Searches stayed in a gateway for as long, though their callers had left. In 9c5d3a5, 180 of them waited for one index.

## Cause

Readers bring the index of cells, and the history of keys, up to date. Each that found one behind took its write lock, even if an earlier holder had since done what it needed.
Each then waited for a processor in turn, and indexed whatever had arrived meanwhile.

## Fix

Such readers [wait together](../../internal/storage/growing/shared.go) for one update, and then look again. Rows are given their cells outside the lock.

## What is left

In the work that commit e5c8c0f2 keeps, the scenario still failed under the race detector with these changes and several more. It passed without the detector. We did not run it under the detector here.
A search still files rows beyond its snapshot, even after its caller has left. The limiter always admits 64 reads for each core, which on a starved gateway is seconds of work.

## Tests

`TestSearchesThatFindRowsUnfiledShareOneFiling`. `TestASearchDoesNotFileABacklogBeyondItsSnapshot` shows part of what is left, and is expected to fail.

## Cost

Two small allocations for each update of the index. Their effect was not measured.
