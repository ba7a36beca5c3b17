# Bug 1940: The guide said that a fenced primary refuses every call, though that takes a moment

State: fixed, in the guide. The product is unchanged.

Found by: [the closing check](../testing/closing-check-of-this-release.md), with a direct probe.

## How it showed

`promote` printed `The primary is fenced.` and ended. Both of the primary's gateways then acknowledged an upsert and answered a query. They refused both 0.4 s later.

## Cause

The fence is a flag in the primary's catalog, and the command does not wait for the gateways to read it. [The design](../cluster/standby.md) knew that, and the guide did not say so.

## Fix

The guide now says it. `promote` has only the primary's store, so it cannot ask the gateways, and a fixed wait would prove nothing about one that is cut off from that store.
A write that the primary takes in that moment is lost as any other is that was not copied. `repeat-takedowns` repeats such a takedown once it has been sealed.

## Tests

`TestTakedownsOutliveAPromotion` waits for the refusals. Nothing tests how soon they come.

## Cost

None.
