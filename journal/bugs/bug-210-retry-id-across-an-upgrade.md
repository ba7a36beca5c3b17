# Bug 210: a write with a retry ID applied twice across the upgrade from 624ed7e

Superseded: the [upgrade](../../docs/operate/upgrades.md) from that build now stops every writer, so this fix and its tests were deleted.

State: fixed

Found by: an independent tester of the operators' commands.

## How it showed

An upsert with a retry ID applied under 624ed7e, its key was taken down, and the cluster was upgraded. The upsert was resent within the ID's life, and the row came back.
A resent delete likewise erased a later listing.

## Cause

Since the fix of [bug 97](bug-097-retry-id-used-twice.md), the gateway mixes a hash of the request into the ID. The logs of 624ed7e hold the plain ID, so the shard did not recognise the retry.
The IDs that are made for the Node SDK's calls had changed too, since their hash now begins with the collection's name and not its ID. Those of aa893e9 are the same as today's.

## Fix

The gateway also sends the ID that 624ed7e would have used. If the shard has that ID, and one of the write's keys may have changed since,
it applies nothing and the call's outcome is reported as unknown. Otherwise the write applies, which changes nothing if it is a repeat.

We did not simply report success. A plain ID does not show which request bore it, so that would bring back bug 97, and acknowledge a takedown that had not applied.

## Tests

`TestARetryBearsTheIDsOfEarlierBuilds` compares the gateway's IDs with those that both earlier builds printed. `TestARetryAcrossAnUpgradeUndoesNothing` tests the shard.
The tester's scenario needs the old binary, so it was run by hand, from both builds and also with the Node SDK's metadata.

## Cost

- A retry that crosses this upgrade gets "outcome unknown" if its keys may have changed, although its first attempt applied.
- A write with an ID is 16 bytes longer between the gateway and the shard, and a Node write is hashed twice. This was not measured.
- The messages between nodes changed, in version 32. Nothing that is stored changed.
