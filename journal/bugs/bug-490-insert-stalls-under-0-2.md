# Bug 490: An insert that stalls for under 0.2 s in a stateless gateway can undo a later delete

State: open

Found by: an independent reading of the project's records (K6).

## How it showed, and its likely cause

An insert stalled under 0.2 s in a stateless gateway applies after a later, acknowledged delete. That layout starts by itself at seven gateways.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
