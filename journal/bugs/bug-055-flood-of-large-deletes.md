# Bug 55: large deletes had no backpressure: 3 GB on each stream node in 45 s

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One client deleted lists of 100,000 keys, four at a time. They came faster than they were sealed, and every replica kept them all. It broke P68 of [the promises](../../test/promises/promises.md).

## Cause

The limit on a shard's backlog applied only to inserts, so that it could never stop a takedown. It also counted 10 bytes for a key that takes about 32 in memory.

## Fix

Unsealed deletes, committed or not, have [a limit of their own](../../internal/role/stream/shard/backlog.go): half of the shard's, counted as memory. A backlog of inserts
therefore still stops no delete. Past the limit the leader takes only deletes of up to 128 KiB, and half as far again only those of up to 2 KiB, which it never refuses.
A gateway repeats a refused delete for 5 s, and then fails it as overloaded. `tidewater status` shows `large_deletes_refused` meanwhile.

Large deletes also have their own window at the gateway, and share the inserts' limit in a replica's inbox, so they cannot crowd out heartbeats or small deletes.

The flood's test later failed once, at 48ea508, with 1,501 MB. A heap profile showed that a seal reserved a row and a tag for each deleted key. It no longer does (`TestASealReservesNoRowsForItsDeletes`).
The peak was 1,371 MB at aa893e9, 1,325 and 1,423 before this change, and 995 to 1,196 in five runs after it.

## Tests

`test_flood_of_large_deletes_fits_in_memory`, `test_takedowns_pass_while_large_deletes_are_refused` and `TestLargerDeletesAreRefusedFirstAsTheBacklogGrows`.

## Cost

While nothing is sealed, a shard takes two to sixteen million deleted keys in large calls, depending on its part of the backlog. Sealing that is healthy but slow can also bring a shard to the limit. A delete by filter that waits
there for 30 s ends with an error that says how many rows it deleted, and can be repeated. So can a delete that only some of its shards refused, whose outcome is unknown.
Deletes of up to 2 KiB still add to the backlog for as long as sealing is down, as P68 requires. No format changed. Speed was not measured.

## Review

See [the independent review](../reviews/review-of-bounds.md).
