# Bug 921: A restore fails if its gateway stops while it creates the collection

State: fixed

Found by: a lead from an independent test of upgrades and the operator's tools.

## How it showed

The command failed although another gateway ran, and left an empty collection that had to be dropped.

## Cause

The call was never repeated, since a second attempt could not tell the first one's collection from another restore's.

## Fix

From cluster version 34 the origin has a random nonce. The command repeats the call, and a gateway accepts a collection that is being restored with the same nonce.

## Tests

`test_restore_outlasts_the_gateway_that_created_its_collection`.

## Cost

A restore that cannot create its collection, as for lack of stream nodes, keeps trying for a minute.
