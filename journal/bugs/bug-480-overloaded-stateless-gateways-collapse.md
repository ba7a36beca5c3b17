# Bug 480: Overloaded stateless gateways collapse

State: fixed

Found by: an independent reading of the project's records (K22).

## How it showed

Eight stateless gateways, the rest of their cluster and the load shared four cores. Of 5,000 queries a second, with 12,000 inserted rows, they answered 51 and 106. The shards held up to 13 elections each.

## Cause

A gateway refuses reads, and rations inserts, when its own run queue is long. A stateless one's searches use the replicas' processors, which it cannot see.
So each excess search first had the query nodes do their part, and then waited for a second at each replica in turn before it was refused.
Meanwhile nearly every insert was let in, and in a small collection every search scans every unsealed row.

## Fix

Once its replicas refuse a search, a gateway [limits](../../internal/cluster/admission/finishes.go) that collection's searches, and rations its inserts as it would for its own processors.
A refused search's place is given to nobody, and each answer adds a sixteenth of a place. Deletes are never limited. Neither is anything during an outage, when the replicas neither answer nor refuse.

| Tried | Queries answered a second |
|---|---|
| A fixed limit of 16 reads in each gateway | 148, 269 |
| The same with 64 | 346, 282 |
| Sending no second copy of a write whose replica is late | 130, 62 |
| This fix, in its first form, where any refusal for overload closed the limit | 463, 455, 487 |

The benchmark still reports deletes of about 4 s in this run. It counts from when a call was due, and the generator, one of 16 processes on the four cores, is itself that late.

## Tests

`test_K22_overloaded_gateways_refuse_only_the_excess`, `TestRefusalsByReplicasLimitSearchesAndInserts` and `TestOnlyBusyReplicasLimitSearches`.

## Cost

While searches are being refused, a stateless gateway now refuses some inserts too, as other gateways do. The limit acts only after the first refusal, a second into an overload.

## Deletes beside that overload

One caller deleted by filter throughout the case's load, three times in each layout. No call failed. The slowest took 1.2 to 2.5 s with stateless gateways, and 2.6 to 4.0 s with ordinary ones.
In the last run of each, the slowest delete by key took 0.8 and 1.8 s. So the layout is not the cause: every role and the load shared four saturated cores.
