# Bug 440: a move counted before the new owner could serve

State: fixed

Found by: an independent test of the sealed side.

## How it showed

A region's delta had a flipped bit, and its owners were drained. A sound copy was given up for one that served nothing, and sealing and mending stopped for a minute.

## Cause

A Preload succeeded once the base was loaded, whether or not the deltas could be applied.

## Fix

A moving region counts as loaded only when it has reached the published view (`advanceComing` and `holds`). The damaged delta is reported, as in bug 438.

## Tests

`test_S2_a_drain_keeps_two_copies_until_the_successor_serves`.

## Cost

A drain waits until the damage is mended.
