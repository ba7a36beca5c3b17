# Bug 188: undoing a view can give up the only sound copy of a damaged file

State: partly fixed

## How it showed

A review of [bug 150](bug-150-store-put-back-just-before-a-view.md) saw this by reading, and a unit test shows it. It takes two faults at once. The store loses a view's new file as that view is published,
and a file of the view before is damaged in the store. The coordinator reverted to that earlier view, which makes the query nodes discard their rows. They could then neither load the damaged file nor mend it.

## Cause

The coordinator checked only that the earlier view's files were listed, and that the undone view had not replaced one which it knew to be damaged.

## Fix

Before a revert, the coordinator now [reads the earlier view's files](../internal/planner/store.go) against their checksums, beginning with those that have been reported. If one is damaged it does not revert,
and both files are mended from the query nodes.

That attempt does not close the bug. It ends after 10 s, and the view is then undone, so in a large collection it can miss damage that nobody has reported. It also passes over a file whose read gives an error.
Neither simple way out is safe, and neither was built. With no limit, sealing would stop while one node read the whole collection. Never undoing a view that cannot be checked in time would bring bug 150 back for large collections, and that takes one fault fewer.
A full fix would have the query nodes keep their rows until they had loaded the earlier view.

## Tests

`TestAViewIsNotUndoneForOneWithUnreportedDamage`. `TestAViewIsNotUndoneForDamageThatTakesLongToFind` is expected to fail.

## Cost

A revert, and the seals behind it, wait up to 10 s longer. If a file is damaged and the query nodes are lost before they have mended it, the rows of the view's missing file are now lost too. No format changed.
