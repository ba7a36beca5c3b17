# Bug 569: `tidewater status` exits with 0 while every query node is dead

State: open

Found by: an independent test of the operator's tools.

## How it showed

Seal some rows, and kill every query node. Strong queries fail, but `status` exits with 0, even 40 s later. It lists the nodes as dead, and `status --brief` exits with 1.

## Likely cause

`printOverview` fails for dead nodes only if they hold log replicas, and no live node reports a problem.

## Tests

`make regression ONLY=569`. The control kills the stream nodes.
