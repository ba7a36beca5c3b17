# Bug 890: A stateless gateway's read can wait for a silent owner after the other has come back

State: open

Found by: a run of the regression tests with stateless gateways.

## How it showed

The case of bug 183 failed two runs of three in that layout. Some counts ended 2.8 s after the owner that had returned began to answer, where the limit is 1 s. That breaks P54 and P137. No answer was wrong.

## Cause

Not known. No fix has been tried. At ca3a802a the case failed three runs of three, and about a third of the early counts waited, which suggests one read replica of the three.
Later builds passed 18 runs of 18. We did not find the change that did it, so the bug stays open.

## Tests

`test_read_turns_to_an_owner_that_has_come_back[remote]`, expected to fail.
