# Bug 122: inserts with auto IDs are refused while the object store is down

State: open

## How it showed

In the [promise check](promise-checks.md), `auto` 334553 at 624ed7e, both gateways refused inserts during an outage of the store,
with "cannot reserve auto IDs". P58 says that writes go on without the store, and no document makes an exception for auto IDs.

## Cause

A gateway reserves a block of IDs for a collection only when it first needs one, by writing to the catalog (`reserveAutoIDs` in
internal/gateway/autoid.go). A gateway that has taken no such insert since it started therefore cannot take one until the store returns.

## Fix

None has been tried. A gateway could reserve its block before it is needed.

## Tests

`test_auto_id_inserts_go_on_without_the_store` fails at 624ed7e.

## Cost

None yet.
