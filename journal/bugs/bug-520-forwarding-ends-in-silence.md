# Bug 520: Forwarding ends in silence when the successor is dropped

State: fixed

Found by: an independent review of the design.

## How it showed, and its cause

The successor is kept as an ID, and one that was missing was passed over. A collection that was made anew under its name got no takedowns, and its switch brought those rows back.

## Fix

A switch to a collection that was made anew or restored sets the forwarding again, and compares the two. Any other switch is refused until the property is set or dropped. Refusing the drop would have stopped a restore, and a fresh start. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_a_switch_after_the_successor_was_made_anew`.
