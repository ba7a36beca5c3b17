# Bug 725: A gateway follows stream nodes whose clocks jumped, once they restart

State: fixed

Found by: an independent test of the core, as a lead from reading the code.

## How it showed

In a unit test, the stream nodes' clocks jumped an hour ahead, and the gateway kept its own time. When they restarted it took theirs, which would hide live rows.

## Cause

A voter's steps were measured against its uptime, which a restart resets.

## Fix

The gateway also keeps the sum of the steps that it has seen, and discounts a lead of that size.
A step that comes with a restart still counts as a vote, since a reboot is a common way to mend a clock.

## Tests

`TestTheTimeIsRightThoughSomeClocksAreNot`.
