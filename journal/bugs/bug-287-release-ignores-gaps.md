# Bug 287: a release of held rows undid takedowns that it could not read

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

Ten rows were held for an emptied staging copy. One was then taken down in the original, which stalled. `--release-deleted-in staging` released all ten, with no warning.

## Cause

A release works out the gaps as a restore does, but nothing looked at them.

## Fix

It prints the gaps that reach past the restore's opening, and needs consent for those in the cluster's own collections.
Another cluster's gap never ends, and the operator accepted it at the restore, so it is only printed.

## Tests

`make regression ONLY=287` fails without the fix.

## Cost

A release is refused while a related collection is stalled.
