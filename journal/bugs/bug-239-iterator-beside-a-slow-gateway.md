# Bug 239: a slow gateway delays the first page of every iterator on the other gateways

State: fixed

Found by: an independent tester of the cluster's behaviour under faults.

## How it showed

One of two gateways sent with 300 ms of delay. Through the other, the first page of each of 28 query iterators took 0.26 s, in both of two runs. With that gateway dead instead, they were quick.
The Go SDK opens an iterator for every page. That breaks P56 of [the promises](../../test/promises/promises.md). No page was wrong.

## Cause

A first page [pins its snapshot](../../internal/cluster/serving/iterator.go) on every gateway that etcd lists, so that any of them can serve the later pages. It waits up to 250 ms for their answers,
and nothing remembers that one of them is slow.

## Fix

A call that a gateway can do without now [reports to the health tracker](../../internal/cluster/fanout/optional.go). If it takes over 50 ms, the link is measured, as a query node's is.
While the link's delay is 50 ms or more, and for a second after a timeout, a first page sends that gateway its pin and does not wait for the answer.
If the pin comes too late, that gateway forwards the later pages, as in [bug 213](bug-213-iterator-after-a-paused-gateway.md).

## Tests

`test_iterator_beside_a_slow_gateway`.

## Cost

The first page that meets the slow gateway still waits, for up to 250 ms. A delay under 50 ms is always waited for.
