# Bug 471: Node's round_decimal lowered scores by a step

State: fixed

Found by: an independent test of the clients.

## How it showed

0.7, 0.9 and 1.3 came back as 0.6, 0.8 and 1.2.

## Cause

The float nearest 0.7 is below it, and the SDK cuts off the further digits.

## Fix

Node gets the next float from zero when the nearest falls short.

## Tests

`test_C8_node_rounds_scores`.

## Cost

None.
