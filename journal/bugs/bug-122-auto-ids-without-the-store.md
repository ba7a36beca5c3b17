# Bug 122: inserts with auto IDs are refused while the object store is down

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the [promise check](../testing/promise-checks.md), `auto` 334553 at 624ed7e, both gateways refused inserts during an outage of the store,
with "cannot reserve auto IDs". P58 says that writes go on without the store, and no document makes an exception for auto IDs.

## Cause

A gateway reserved a block of IDs for a collection only when it first needed one, by writing to the catalog (`reserveAutoIDs` in
internal/cluster/serving/autoid.go). A gateway that has taken no such insert since it started therefore could not take one until the store returned.

## Fix

A [gateway](../../internal/cluster/serving/autoid.go) reserves a spare block for each collection with auto IDs as soon as it opens the collection. Its first insert
still asks the store, and takes the spare if that fails or takes over 2 s. The spare is not simply used first, because only an ordinary
reservation marks the collection's definition, which imports and other clusters go by.

A gateway that loses the store in the few milliseconds between opening a collection and reserving the spare has none.

## Tests

`test_auto_id_inserts_go_on_without_the_store`.

## Cost

Each gateway writes one more version of the catalog when such a collection is created, and one for all of them when it starts. It uses
up two of the cluster's 33 million blocks for each collection, and not one. The time was not measured.
