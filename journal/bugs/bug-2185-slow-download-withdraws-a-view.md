# Bug 2185: A region that takes over a minute to download is never served

State: open

Found by: an independent test of the fix for bug 2102. The build before that has it too.

## How it showed

On a store of 400 KB a second, two query nodes needed 62 s for their copies of a region of 12 MB. After 60 s the view was withdrawn, and the seal began again from nothing. That happened twice in five minutes, in which nothing was sealed.

## Cause

In [prepare.go](../../internal/role/coordinator/planner/prepare.go), only the arrival of a whole region puts off `loadTimeout`.

## Fix

None yet. Count the bytes that a node has downloaded as headway.

## Tests

`test_a_region_that_takes_long_to_download_is_served`, which has a control.

## Cost

None yet.
