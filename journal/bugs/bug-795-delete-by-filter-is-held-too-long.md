# Bug 795: a delete by filter is held for longer than a delete may take

State: fixed

Found by: the regression case of bug 88, and a reading of the fix of bug 207.

## How it showed

With no fault, pymilvus's deletes by filter took a median of 227 ms, and the limit is 150 ms. Those with a retry ID were held too, though they were meant to be exempt.

## Cause

The fix of [bug 207](bug-207-retry-that-overtakes-a-delete-by-filter.md) holds a possible retry until an earlier attempt's race has ended, and it let that race last 200 ms.
Its exemption tested `Expiry`, which `Identify` had already cleared.

## Fix

The race lasts 60 ms, so the hold is 80 ms. It is safe at any length, so long as the hold outlasts the race. With a hold of 90 ms, 3% of calls still took over 150 ms on overloaded cores.

`Identify` records that the call had a retry ID. Its retries are not held, so an attempt takes its snapshot before it asks whether one has ended.

## Tests

`TestARetriedDeleteByFilterIsHeldBriefly` and `test_slow_query_node_costs_no_more_than_a_dead_one`.

## Cost

Another caller's identical delete overtakes a call from 60 ms on, and from its arrival if its first snapshot takes longer than that. The call then fails if a row that it must delete is rewritten meanwhile.
