# Bug 28: a slow link was taken for a slow clock

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

After two requests were late by the same time, or if Connect had been, that lateness was put down to the client's clock. A late insert then undid a takedown.

## Cause

Send times alone cannot tell a slow link from a slow clock, and the gateway chose the unsafe reading.

## Fix

Lateness that may be either now stays *possible*, as does a send time over 200 ms behind the gateway's clock. A write that conflicts within it is challenged, so one whose caller has left never applies. For pymilvus and Go the challenge also measures a round trip, which dates the first attempt whatever the clock says.

Node keeps its send time on every attempt, so there is no round trip to measure. It is challenged only if its timeout may have passed. A Node insert on a link that has been slow since it connected (see bug 132), whose caller is still waiting, can follow a takedown that overlaps it. Its requests equal those of a client with a slow clock.

## Tests

`test_timed_out_insert_on_a_slow_link`, `test_second_delayed_insert_spares_a_takedown`, and for Go and Node `TestALateAttemptAppliesOnlyIfItsSDKSendsItAgain`.

## Cost

A client whose clock is slow by 0.2 to 65 s, or has been set back, is challenged when it writes a key that changed within that error. See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
