# Bug 221: a REST insert's delay is underestimated while the gateway's and the log's clocks are both slow

State: partly fixed

Found by: an independent tester's check of the promises.

## How it showed

This is what remains of [bug 220](bug-220-send-time-after-clocks-are-set-back.md). The clocks of the gateway and the log replicas were set back by 2 s. A REST insert with a right send time was held for longer than that,
and undid a takedown that had come within a second of its sending.

## Cause

No REST client's clock is measured, so its send time is compared with the cluster's clocks. If those are slow by some amount, or the client's is fast by as much, the call seems that much younger.

## Fix

Bug 220's fix covers a send time that is still over 250 ms in the future, if the gateway saw its clock step. For the rest, these two histories give a gateway the same request and the same readings.

1. The cluster's clocks were 2 s fast, and have been corrected. A row is taken down, and a second later its seller lists it again. That must apply.
2. The cluster's clocks were right, and have been set back by 2 s. An insert is sent, its row is taken down a second later, and the insert arrives a second after that. That must not apply.

The gateway could refuse both. But nothing would ever tell it when to stop, so one correction of the clocks would refuse prompt relistings until it restarted, and a restart would lose the protection. That was not built.

An independent tester showed that this does not prove a fix impossible. It holds only if the takedown has no send time and every node's clock stepped alike. A stock SDK's takedown has one, which tells the two histories apart,
but a tombstone keeps only the log's time. Keeping the takedown's own time too, and comparing the insert's with that, is a fix that has not been tried.

## Tests

`test_dated_rest_insert_that_is_held_for_longer_than_the_clocks_are_slow` is expected to fail.

## Cost

None.
