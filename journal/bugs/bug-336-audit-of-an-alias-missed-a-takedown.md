# Bug 336: the audit of an alias could leave out a takedown

State: fixed

Found by: an [independent review](../reviews/review-of-fixes-and-the-audit-log.md). No release had it.

## How it showed

A key was deleted through an alias, and the alias was then switched. `tidewater audit` of the alias showed no takedown, and gave no warning.

## Cause

A collection was listed under an alias only when it sealed a delete while it had that alias. And a look-up sealed only the name's present holder.

## Fix

A call that names an alias first records who has it. A look-up seals every holder that still exists.

## Tests

`TestAnAliasKeepsTheTakedownsThatWereUnsealedAtItsSwitch`, in test/operations.
