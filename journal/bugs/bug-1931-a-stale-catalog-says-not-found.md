# Bug 1931: A gateway said "collection not found" just after the collection had been created again

State: fixed

Found by: the whole fault suite, in `every-workload` with seed 7143453707810008104. The previous release has the same code.

## How it showed

One gateway could not read the object store. Through another, a collection was dropped and then created again. Three calls that were sent after that had been acknowledged got code 100, "collection not found", from the first gateway. Nothing was written.

## Cause

The logs had told the gateway of the drop, so its calls waited for a newer catalog. One came through a peer, with the drop but not yet the create, and the waiting calls took it for the newest.
The other look-ups of a name ask the store before they say that it is free. This one did not, and with a working store it had the same fault for a few milliseconds.

## Fix

A call that [has waited](../../internal/role/gateway/catalog.go) and finds no collection, or one that is being dropped, now reads the catalog itself, and is refused as unavailable if it cannot.

## Tests

`TestOnlyTheStoreCanSayThatADroppedNameIsFree` failed in three runs of three before. It requires that such a gateway never says "not found", since the moment of the create cannot be arranged. An independent review found the case of a drop that is under way, which has no test.

## Cost

One more read of the store for each call that meets its collection's drop, as every later call to that name already makes.
