# Bug 239: a slow gateway delays the first page of every iterator on the other gateways

State: open

Found by: an independent tester of the cluster's behaviour under faults.

## How it showed

One of two gateways sent with 300 ms of delay. Through the other, the first page of each of 28 query iterators took 0.26 s, in both of two runs. With that gateway dead instead, they were quick.
The Go SDK opens an iterator for every page. That breaks P56 of [the promises](../../docs/promises.md). No page was wrong.

## Cause

A first page [pins its snapshot](../../internal/cluster/serving/iterator.go) on every gateway that etcd lists, so that any of them can serve the later pages. It waits up to 250 ms for their answers,
and nothing remembers that one of them is slow.

## Fix

There is none yet, and none has been tried. The wait is how a first page learns that a seal has overtaken its snapshot on another gateway, which would refuse the later pages.
Not waiting for a gateway that missed the last timeout would leave any delay under 250 ms as it is. A limit low enough for the promise would also pass over healthy gateways on busy machines,
and so turn some slow iterators into failed ones. A full fix would let a gateway that lacks the snapshot forward the page, which [bug 213](bug-213-iterator-after-a-paused-gateway.md) needs too.

Stopping the slow gateway ends the delay.

## Tests

`test_iterator_beside_a_slow_gateway` is expected to fail.

## Cost

None.
