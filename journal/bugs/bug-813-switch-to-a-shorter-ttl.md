# Bug 813: A switch to a collection with a shorter TTL is refused, and copying does not help

State: open

Found by: an independent test of the core.

## How it showed

A live row is older than the new collection's TTL. Its copy is acknowledged. The switch is refused, and asks for that key to be copied. With a TTL that is longer than the row's age, it passes.
That breaks the steps of [the guide](../../docs/guide/aliases.md#what-the-switch-checks), which allow any TTL there.

## Likely cause

The copy keeps its original's age, so it has expired when it is written. `compare` calls any live original without a visible copy outdated.

## Tests

`test_switch_to_a_collection_with_a_shorter_ttl`.
