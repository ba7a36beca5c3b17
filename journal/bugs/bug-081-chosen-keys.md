# Bug 81: 7 MB of chosen keys stopped sealing

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A writer inserted 300,000 rows under integer keys whose hashes agree in their low 32 bits. They were never sealed.

## Cause

The hash that places keys on shards is fixed and can be run backward. The query nodes' key index and two tables of the index nodes used it
too, so such keys made them quadratic.

## Fix

Those tables use `Key.SeededHash`, whose seed is random for each process, as the growing side already did. Nothing that is stored or sent
depends on it.

The directory of keys still uses the fixed hash, since gateways and query nodes must agree on it. Adding to it takes constant time, so
chosen keys can only make gets slower.

## Tests

`test_chosen_keys_do_not_stop_handoff`.

## Cost

A slightly dearer hash for integer keys, which was not measured by itself.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
[The review of security](../reviews/review-of-security.md) tried new cases of it on real processes.
