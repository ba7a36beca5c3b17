# Bug 91: after a brief zone partition a bounded query waits up to 252 ms, against the simulator's 100

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

After a brief zone partition a bounded query waits up to 252 ms, against the simulator's 100. It broke P59 of [the
promises](../../test/promises/promises.md).

## Cause

The partition lost a piece of the feed. The gateway dropped every later piece, and the leader resent only after 300 ms without progress.
Meanwhile a delete waited for that gateway, so the leader revoked its lease, and its bounded queries waited for the resend.
In seed 73001694 pieces overtook one another after a pause. The same wait made one stall hold up deletes twice, so the gateway was taken
for a slow one, and had no lease when the leader died 3 s later.

Seeds 73000517 and 73001629 were the simulator's fault. A planner that finds itself cut off stops, and relies on its coordinator to resign.
The real coordinator does, and the simulator's did not.

## Fix

A gateway that drops a piece reports the gap at once, and the leader resends on the first report, as in TCP's fast retransmit. The timer remains for
a resend that is lost too. The rules for granting, revoking and using a lease are unchanged, so the [argument](../log/takedown-leases.md) for takedowns stands as it was.
The review suggested that the leader should not revoke on the word of one gateway. That would have made deletes wait out a whole lease when two gateways stall.

The simulator's coordinator now resigns as the real one does.

## Tests

`TestStories/takedown-lost-piece.txt`, which depends on no seed, `TestAReportedGapRewindsTheStreamOnce`, and `TestZoneSeeds` with all nine seeds.

## Cost

Protocol: a gateway's request has one more byte, in version 30.

## Review

See [the independent review](../reviews/review-of-bounds.md).
