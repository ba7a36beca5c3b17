# Bug 510: A new create, rename or switch with a retry ID is stopped after a gateway stalls

State: partly fixed

Found by: a check of the fix of bug 474.

## How it showed

A gateway was paused while an alias was created. A switch with a retry ID was then sent to it, and ended as `outcome unknown` with nothing changed. By the code, Node's calls fare the same.

## Likely cause

The gateway cannot tell which changes of its stall came before the call. A call with an ID takes no challenge, so its first attempt may have applied at another gateway and been undone since.
The catalog keeps no ID of a create, and only the last of each other change to a collection.

## Fix

A call with a retry ID now goes ahead on two facts. The catalog has no record, since the call was made, that could be one of its attempts or their undoing. And this attempt was sent after the gateway saw the change, so its caller is still waiting.
pymilvus sends such an attempt when its first is sent back.

## What remains

- **A create after a drop in the same stall.** Its first attempt may have succeeded elsewhere before the drop. If the thing existed then, that attempt changed nothing and left no record. Recording every such call in the catalog was not tried.
- **Node, and REST with a retry ID.** Every attempt bears the call's first time. So a call that is still waiting has the same bytes as one that a proxy kept after its caller had failed and moved on. The first must apply, and the second must not.

## Tests

`test_switch_with_a_retry_id_that_waits_for_a_stalled_gateway` passes. `test_create_with_a_retry_id_that_waits_for_a_stalled_gateway` is expected to fail.
