# Bug 221: a REST insert's delay is underestimated while the gateway's and the log's clocks are both slow

State: fixed

Found by: an independent tester's check of the promises.

## How it showed

This is what remains of [bug 220](bug-220-send-time-after-clocks-are-set-back.md). The clocks of the gateway and the log replicas were set back by 2 s. A REST insert with a right send time was held for longer than that,
and undid a takedown that had come within a second of its sending.

## Cause

No REST client's clock is measured, so its send time is compared with the cluster's clocks. If those are slow by some amount, or the client's is fast by as much, the call seems that much younger.

## Fix

A tombstone now keeps the takedown's own send time if that is ahead of the log's clock, by up to 65 s. An insert whose client's clock is not measured is compared with that too, so the cluster's clocks drop out.

We first thought that no fix was possible, because these two histories give a gateway the same insert and the same readings.

1. The cluster's clocks were 2 s fast, and have been corrected. A row is taken down, and a second later its seller lists it again. That must apply.
2. The cluster's clocks were right, and have been set back by 2 s. An insert is sent, its row is taken down a second later, and the insert arrives a second after that. That must not apply.

An independent tester saw that the takedown's send time tells them apart. The argument still holds if the takedown has none, or if it is the inserting client's clock that is fast. Only a ban rests on no clock.

## Tests

`test_dated_rest_insert_that_is_held_for_longer_than_the_clocks_are_slow`, and `TestSendTimesAreComparedWhileTheLogsClockIsSlow`, which also relists the row and passes through a snapshot.

## Cost

If a moderator's clock is fast, by up to 65 s, a REST insert with a send time cannot list the key again for that long. Each such insert makes one more lookup in memory for each key.
