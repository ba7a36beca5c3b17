# Bug 429: Operators' commands fail or hang when another gateway fails

State: fixed

Found by: an independent test of the operator's tools (O21).

## How it showed

Just after gateway-1 was killed, `ban` failed. If it was paused, `ban` and `backup` hung. Both had been sent to gateway-2.

## Cause

A command took the first gateway in the list of members, and never another.

## Fix

The client probes its gateway while a call runs, and moves on if that one is not ready and another is. A deadline would not do, since a call may rightly take minutes.
It repeats the call unless that could apply twice, or part of the reply has been used. A backup then starts again.
Such calls, and a restore's last step, wait 30 s for a paused gateway. A first try moved that step at once, and two older cases that stall it no longer reached their scenario.

## Tests

`test_O21_command_at_a_healthy_gateway_outlasts_the_loss_of_another`.

## Cost

A command whose every gateway is gone fails after 30 s, not at once.
