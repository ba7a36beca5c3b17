# Bug 543: a delta that is damaged before it is published stops sealing for a minute

State: fixed

Found by: an independent test of the core.

## How it showed

One bit of a new delta was flipped. A flush took 63 s, and `status` was clean for the first 20. Reads stayed right. 9c5d3a5 does the same. A new seal or base file is made again in 3 s.

Promises broken: P69.

## Cause

`unmended` and `damageReports.report` ignore files that the published view does not name. So the proposed view is withdrawn only after `loadTimeout`.

## Fix

A query node also names the damaged files of the view that it is asked to load. The coordinator withdraws a draft with such a file at once, and its work is done again.

## Tests

`test_a_new_file_that_is_damaged_is_made_again`.

## Cost

A false report costs one seal or compaction.
