# Bug 600: Changes of different properties refuse each other

State: fixed

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Four pymilvus clients each set a different property of one collection at once, with no fault. Up to three were refused as delayed or resent. 9c5d3a5 refuses none.

## Cause

The fix of bug 556 kept one record for all properties, so a change of any of them during a challenge stopped the call.

## Fix

Each property has its own record in `LastRemovals`. A call is checked against those of the properties that it changes.

## Tests

`test_clients_change_different_properties`.

## Cost

A definition gains a key `last_property_change/KEY` for each property that has been changed.
