# Bug 521: A key that is lifted and listed again during a change of model is lost

State: fixed

Found by: an independent review of the design.

## How it showed, and its cause

Lifts reached the successor only at the switch. The key stayed banned there, so its copy was skipped.

## Fix

Lifts are forwarded as bans are, and the switch is refused while a live row has no copy. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_a_copy_follows_its_original`.
