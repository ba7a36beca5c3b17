# Bug 56: searches failed five minutes into an outage of the store

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The gateways lost the store a few seconds before the other nodes, and so were some views behind. Five minutes later every search failed.

## Cause

A gateway that is stuck on a view has the query nodes keep it, but stopped renewing that lease after five minutes whatever the reason.

## Fix

The [lease](../../internal/cluster/serving/stuck.go) now ends only if another view is announced after those five minutes, which shows that the store works for
others, and then 30 s later. It must end in that case, since it keeps deleted rows' files. The gateway then counts the collection as unreadable,
as in [bug 50](bug-050-memory-without-store.md).

## Tests

`TestAStuckViewIsLeasedForAsLongAsNoOtherIsPublished` and `test_queries_outlast_a_long_store_outage`.

## Cost

Query nodes keep the old view, within their existing bounds, for as long as nothing is published. In a collection that is seldom written,
a gateway with no store can so keep old files until the next view after those five minutes.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
