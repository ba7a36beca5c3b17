# Bug 153: calls that are reset from 900 connections can delay an honest client for seconds

State: partly fixed

## How it showed

After the fix of [bug 135](bug-135-flood-with-a-token.md), 900 connections with a read token reset each call at once. An honest client's takedown and search
took 3.7 s in one run, on three cores shared with the attacker. Three later runs stayed under 2 s, though nothing was changed for it.

## Cause

It is not confirmed. A throttled connection is read a frame at a time, so its calls are probably answered before their resets are seen, and then count as served.

## Fix

Bug 135's fix bounds the memory, and no honest call failed. Nothing more was tried. Tokens have no quotas, and a full fix probably needs a fair share of the processors for each.

## Tests

`test_read_token_that_resets_calls_from_many_connections` is expected to fail. It depends on timing, and often passes.

## Cost

None beyond that of bug 135.
