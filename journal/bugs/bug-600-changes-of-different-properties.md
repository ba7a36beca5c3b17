# Bug 600: Changes of different properties refuse each other

State: open

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Four pymilvus clients each set a different property of one collection at once, with no fault. Up to three were refused as delayed or resent. 9c5d3a5 refuses none.

## Likely cause

The fix of bug 556 keeps one record for all properties, so a change of any of them during a challenge stops the call.

## Tests

`test_clients_change_different_properties`.
