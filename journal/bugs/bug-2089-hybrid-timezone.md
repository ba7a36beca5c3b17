# Bug 2089: A hybrid search ignored the call's timezone, except in its filters

State: fixed

Found by: an independent test of the clients (C14 and M7).

## How it showed

A decay from noon in Tokyo ranked by noon UTC, and times came back in UTC.

## Cause

pymilvus puts the zone only in each search, and the ranker and the reply read only `rank_params`.

## Fix

[The call](../../internal/api/milvus/hybrid.go) takes the zone that all its searches share, unless it names one itself.

## Tests

`TestAHybridSearchHasTheTimezoneOfItsSearches`.

## Cost

None.
