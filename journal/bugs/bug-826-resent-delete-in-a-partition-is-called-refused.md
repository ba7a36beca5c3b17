# Bug 826: A resent delete in a partition is called refused, though it applied

State: fixed

Found by: an independent test of the clients.

## How it showed

A delete of two keys in a partition applied, and its reply was lost. Another client listed one of them again, naming no partition. The SDK's retry ended with `refused: ... key 1 was not deleted`, though the call had removed both rows.
Every listed pymilvus that was tried, and both Go SDKs, showed it. If the key is listed again in the same partition, the call is not called refused.

## Cause

`checkMovedKeys` (bug 489) answers `refused` unless this attempt deleted a row or was stopped. A retry that finds nothing left in the partition is neither.

## Fix

The check comes after the delete has run, so its error always says that the outcome is unknown.

## Tests

`test_resent_delete_in_a_partition_is_not_called_refused`, which is expected to fail, and its control.

## Cost

A first attempt that deleted nothing gets that outcome too.
