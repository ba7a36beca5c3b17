# Bug 813: A switch to a collection with a shorter TTL is refused, and copying does not help

State: fixed

Found by: an independent test of the core.

## How it showed

A live row is older than the new collection's TTL. Its copy is acknowledged. The switch is refused, and asks for that key to be copied. With a TTL that is longer than the row's age, it passes.
That breaks the steps of [the guide](../../docs/guide/aliases.md#what-the-switch-checks), which allow any TTL there.

## Cause

The copy keeps its original's age, so it has expired when it is written. `compare` calls any live original without a visible copy outdated.

## Fix

A live row needs no copy if the successor's present TTL is the shorter, and would have expired one. If that TTL is raised while the switch runs, the comparison begins again.

## Tests

`test_switch_to_a_collection_with_a_shorter_ttl`.

## Cost

Rows that are older than the new TTL end at the switch, as they would if the old collection were given that TTL.
