# Bug 569: `tidewater status` exits with 0 while every query node is dead

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Seal some rows, and kill every query node. Strong queries fail, but `status` exits with 0, even 40 s later. It lists the nodes as dead, and `status --brief` exits with 1.

## Cause

`printOverview` fails for dead nodes only if they hold log replicas, and no live node reports a problem.

## Fix

`status` fails if a region has no owner that is alive.

## Tests

`make regression ONLY=569`. The control kills the stream nodes.

## Cost

None.
