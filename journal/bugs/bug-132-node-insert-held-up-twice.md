# Bug 132: a Node insert undid a takedown after two requests were held up equally

State: fixed

Found by: the fault suite.

## How it showed

The new scenario `proxy-retries` failed in its third run, with `-seed 1198930510228930344`. A proxy held a Node insert for 350 ms, its row was taken down
meanwhile, and the insert then applied.

## Cause

This was read from the history and the code, and a unit test reproduces it. The client's last two calls had been held up for as long, and it had made no prompt one for over 2 s.
The gateway takes that for a clock that was set back. It still challenges such a call, but Node's second attempt measures no round trip, and was judged as if it were prompt.

## Fix

Lateness that began after a Node client's clock was measured counts as delay, up to 65 s, which is the age of Node's last retry (`writeCall.verified`).
A link that has been slow from the start still looks like a slow clock, and so does a steadily slow link of a REST client.

## Tests

`TestANodeRequestThatIsAsLateAsTheLastIsStillLate`, and the scenario `proxy-retries`.

## Cost

A Node client whose clock is set back by up to 65 s cannot insert a key for that long after its delete, until it connects again. Its takedowns are not affected.
Speed was not measured. No format changed.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
