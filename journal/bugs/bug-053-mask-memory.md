# Bug 53: a large takedown under searches took a gateway to 15 GB

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A category of a million rows was taken down while buyers searched for it 300 times a second. The gateway grew to 15.7 GB,
and deletes in other collections waited 10 s. Five hundred counts beside 300,000 unsealed changes did the same.

## Cause

A count, or a search whose nearest rows have all been deleted, has the query nodes apply the whole mask. For each such call
the gateway built a map of every unsealed key, copied it into a list, and encoded that list for each node and each round.
None of it was charged to a budget.

## Fix

A read no longer carries a large mask. Up to 64 KiB of keys still go with the request. Beyond that the
[gateway](../../internal/cluster/readreplica/exclude.go) names its mirror of each shard, with two timestamps. A query node that lacks those
changes [fetches](../../internal/role/query/changes.go) them in pages of 1 MiB, holding no slot in its queues meanwhile. It
[remembers](../../internal/role/query/sealed/masks.go) the rows that they hide, with their times, for as long as it serves the view. Later
reads fetch only what is new, and reads at different snapshots share the one record.

The growing side takes no list either. It already looks up each row's history, and now hides a row that was deleted by the
same timestamp that the sealed side was given. So a delete that is atomic on its shard is still atomic in a count.

Charging the map to a budget was the other choice. It would have refused those searches until the deletes were sealed.

## Tests

- `test_takedown_of_a_large_category_under_searches` and `test_counts_beside_a_backlog_fit_in_memory` first showed it.
- `TestALargeMaskIsNamedAndSentInPages` bounds what one read allocates, with many keys and with long ones.
- `TestNamedChangesAreFetchedOnceAndHideTheirRows` compares every kind of read with a map.
- `test_answers_are_right_beside_a_large_backlog` checks exact answers through two gateways and a kill. It guards the new path, and does not show the old bug.

## Cost

The protocol between nodes changed (version 29): a read may name changes, and query nodes now call gateways. A read with a
large mask takes one more round trip whenever the shard has changed since the last. A query node keeps eight bytes for each
unsealed change of one of its rows, for each gateway that has asked.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
