# Bug 187: a gateway that could not read a region's centroids put rows where searches might not look

State: fixed

Found by: the independent [review of placement and indexes](../reviews/review-of-placement-and-indexes.md).

## How it showed

[A review](../reviews/review-of-placement-and-indexes.md) of [bug 168](bug-168-damage-found-during-a-compaction.md) saw this by reading. In a unit test, a gateway that lacked one region tagged a row for a distant one, and a node that had both regions kept that tag.
It was not reproduced on real processes.

## Cause

Such a gateway chose among the remaining cells, and a seal believes any tag that names one of its cells. Only a view's mark on the damaged region makes up for that. The mark comes later, so a compaction
that was committed in between was not repeated. If the gateway's next read of the file succeeded, the mark might never come.

## Fix

While a gateway lacks the cells of a region that its view does not mark, it [sends no tags](../../internal/cluster/reader/route.go). The seal then places the rows itself. If it cannot read the region either, its own view has the mark.
The cells that such a gateway chooses for its copy of the unsealed rows are [not kept](../../internal/storage/growing/retag.go) for later views.

## Tests

`TestAGatewayThatCannotReadARegionSendsNoRowAwayFromIt` and `TestACellChosenFromOnlySomeCellsIsNotKeptForLaterViews`.

## Cost

Until a view marks the region, the seal and every gateway route that gateway's rows for themselves. This was not measured. No format changed.

## Review

See [the review of bugs 185 to 189](../reviews/review-of-bugs-185-to-189.md).
