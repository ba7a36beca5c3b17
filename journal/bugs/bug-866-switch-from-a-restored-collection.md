# Bug 866: A switch from a restored collection deletes newer rows, or advises that

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

The old collection was restored from a backup, and its forwarding was set again. The switch named a listing that was newer than the backup, and advised deleting it from the successor.
If the key had been listed again or renewed since the backup, the switch deleted it unasked.

## Cause

The old collection was taken to know each key's fate, though it had lost the writes after its backup.

## Fix

If the old collection may have been restored to a time before some of the successor's rows, the switch deletes only keys that were deleted after the restore opened.
A purge of expired rows looks the same, so under a TTL it deletes none. It names the rest, and the refusal advises copying each key from whichever collection has its newest row.

## Tests

`test_switch_from_a_restored_collection_spares_newer_rows`.

## Cost

With a TTL, such a switch leaves the operator to repeat the takedowns that were not forwarded.
