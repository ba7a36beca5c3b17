# Bug 326: a quiet replica that had been replaced kept its log

State: fixed

Found by: an independent review of durability and erasure. It was never released.

## How it showed

In the simulator, a quiet follower was cut off and replaced. After the network healed it went on as a member, and its folder stayed. It held no rows.

## Cause

A replica learns of its removal when its election timer runs out, and a quiet one has none. The new members never call it.

## Fix

A replica that the catalog does not want stays awake.

## Tests

`TestAQuietReplicaThatWasReplacedIsDismissed`, in internal/lab/sim.
