# Bug 342: a gateway's searches run away to ten times the cells

State: fixed

Found by: a run of 270M rows at 25,000 queries a second, on the work that commit e5c8c0f2 keeps.

## How it showed

Forty seconds after a start, one gateway of five probed 7,080 cells a search, where the others probed 509 to 818. It saturated itself, and refused calls.

## Cause

This is inferred, and reproduced only in the model. A few bad samples make a young class look misjudged, and its penalty then grows exponentially. Only a settled class had a limit on that.

## Fix

Above 10,000 cells, a class with over 500 recent searches may raise its factor to 3 at once, and from there [only double it every 10 s](../../internal/index/recall/slew.go).

That limit alone broke promise 12, since a class that really became harder missed its recall for half a minute.
So it [gives way](../../internal/index/recall/shortfall.go), by up to 16 times, as 16 samples agree that the recall is too low.

Commit e5c8c0f2 also limits what a near sample is charged for a large blind spot. We left that out, because here every sample is then audited.

## Tests

`TestAFewBadSamplesDoNotMultiplyTheCellsOfAYoungBusyClass`, `TestABusyClassOfALargeCollectionStillFollowsALastingChange` and `TestABusyClassOfALargeCollectionRegainsItsRecallWithinSeconds`.
The port was not run on a large collection.

## Cost

A busy class that becomes over 25 times harder takes 10 s for each further doubling of its factor.
