# Bug 687: A restore into a full store waits in silence

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

The command printed nothing for as long as it was watched.

## Cause

Commands repeat a refused call for a minute, and reported only the last attempt.

## Fix

After 3 s, and then every 15 s, a command prints why it is still trying. Its final error keeps that reason.

## Tests

`TestACallThatKeepsBeingRefusedSaysWhy`.

## Cost

None.
