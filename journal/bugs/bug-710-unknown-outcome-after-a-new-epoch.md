# Bug 710: a write that a new epoch had refused was said to have an unknown outcome

State: fixed

Found by: CI, which refused 49bffbee for it.

## How it showed

`test_every_write_after_every_change[local-paused]` failed in 1 of 15 runs on busy cores. A row that was over a lowered limit got "outcome unknown" through the gateway that had been paused, and a plain refusal through the other. No row was wrong.

## Cause

Each answer took back the doubt of one attempt. A write that had been sent twice therefore stayed in doubt after the verdict `Redefined`.
Yet that verdict holds for every attempt. The leader has looked for the write's ID, which it cannot have forgotten, and it answers only once an entry with the new epoch is committed.

## Fix

`Redefined` ends all doubt about its shard's part. In a stateless gateway it ends the doubt about every copy of a write with one part. With more parts, the outcome stays unknown, since a replica reports only one part's error.

## Tests

`TestOnlyANewEpochSettlesAnUnansweredAttempt` and `TestANewEpochSettlesAnUnansweredCopyOfOnePart`. Both fail without the fix. The regression case now prints the reply.

## Cost

None.
