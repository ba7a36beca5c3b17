# Bug 2085: A conditional write was called refused when its resend met a ban

State: fixed

Found by: an independent test of the clients (C11).

## How it showed

An upsert of two rows applied, one key was banned, and the resend was told `refused`. The other row had the new value.

## Cause

Only guarded writes asked whether they might have applied before the ban.

## Fix

See [the design](../api/one-outcome.md). The logs keep no record of a conditional call, so it is in doubt whenever it may be a retry.

## Tests

`TestAConditionalWriteThatMeetsABanMayHaveApplied`.

## Cost

A conditional batch of pymilvus or Java that has a banned key among others, and no retry ID, always says "outcome unknown". It still lists the keys.
