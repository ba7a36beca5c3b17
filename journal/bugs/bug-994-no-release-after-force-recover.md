# Bug 994: No held row can be released after force-recover leaves one stream node of three

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Two of three stream nodes were lost, and `force-recover --accept-data-loss` made a restored collection work again. A release failed, even with `--accept-missing-takedowns`, and said to try again. It works in 0f898bb2.

## Cause

`CollectFilters` needs a majority of the first shard's members in the catalog, which still lists the lost nodes. `erasedGaps` lets no consent override that.

## Fix

With `--accept-missing-takedowns`, stream nodes that do not answer count as a gap.

## Tests

`test_release_works_after_force_recover`.

## Cost

An operator who consents must repeat the deletes by filter.
