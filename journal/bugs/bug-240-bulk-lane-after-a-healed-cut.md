# Bug 240: counts wait for over a second if a query node is lost just after another's cut has healed

State: fixed

Found by: an independent tester who checked recorded histories against the promises.

## How it showed

It first showed in the promise check's `back-to-back` 274267. To repeat it, one query node's outgoing packets were dropped for 2 s, and another query node was killed 0.2 s after the first said that it was ready.
In five of seven tries, bounded counts and queries with a limit then waited 1.17 to 1.27 s, while searches took 0.02 s. With a gap of 3 s, or with no cut, they took 0.01 s.
That breaks P54 of [the promises](../../test/promises/promises.md), and is what remains of [bug 183](bug-183-read-is-hedged-only-once.md). Every answer was right.

## Cause

This is likely, and not proved. Counts and scans use the Bulk lane, whose connection is [given up](../../internal/net/transport/conn.go) after 4 s of silence, against 1.5 s for the others.
So after a cut of 2 s the Fast lane has a new connection, while the Bulk lane keeps one on which TCP is still backing off. New reads queue on it, and no other owner is left to hedge to.
The waits ended 3.3 to 3.4 s after the cut began, which fits TCP's fourth retransmission.

## Fix

Once the Fast lane has connected afresh to a peer, new Bulk calls avoid a connection that has been silent since before then, and take a [spare one](../../internal/net/transport/spare.go).
The old connection stays, so the index jobs and transfers on it still survive the cut. Closing it would have thrown those away.
9c5d3a5 refuses the spare lane, so it is used only from the cluster version `compat.Fenced`.

## Tests

`TestTheSpareLaneWaitsForTheClusterVersion` covers rolling upgrades.
`TestTheBulkLaneRecoversFromACutWithTheFastLane` shows the likely cause, with sockets that stall in place of dropped packets. No regression test plays the whole scenario, and we did not repeat it by hand.

## Cost

One more connection between two nodes that have been cut off from each other. Nodes that share no Fast connection gain nothing.
