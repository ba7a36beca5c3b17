# Bug 147: an insert of 60 MB now and then caused an election

State: fixed

Found by: the regression tests.

## How it showed

`test_largest_insert` failed once at c7b147b, while other clusters on the same machine were taking gigabytes of memory. The leader logged nothing, but was silent for
a whole election timeout of 500 ms. In six runs of each build side by side, the test failed three times at 624ed7e, and never at 0256bb8.

## Cause

We logged every long step of the Raft goroutine, and every time that a goroutine which slept for 5 ms woke late. In three runs at be6a994 no step took over 75 ms,
but the leader's whole process stood still 11 times, for 85 to 464 ms. Gateways did too. Go's execution traces of two such stalls showed the same thing.
One goroutine was copying the 60 MB piece of the feed into fresh pages, in `Feed.Encode` or in the transport's `enqueue`. Go cannot preempt a copy. A collection had
begun, and its worker was spinning on the node's other processor until it could scan that goroutine's stack. So nothing else ran, and no heartbeat left.
The stall lasts as long as the page faults do, which is longer when memory is in demand. [A seal once did the same](../log/log-stalls.md).

The Raft goroutine also zeroed 60 MB in one step when the first chunk arrived, and copied all the vectors in another.

## Fix

`codec.Writer`, the transport's frames and a gateway's request buffer copy in short steps that can be preempted. A staged write's buffer is not zeroed, so
each chunk faults in only its own pages, and its vectors are used in place.

## Tests

`TestCopyingALargeMessageCanBePreempted` fails every time without the fix. `test_largest_insert` is unchanged, and must pass again.

We repeated the logging twice with the fix. In one run no process stood still for 80 ms. In the other, four processes did at the same moment, once, for 110 to 190 ms,
which looks like the machine. The Raft goroutine still has an occasional step of 40 to 60 ms. Protobuf's decoder, on a gateway, is not ours and may still make long copies.

## Cost

One more function call for each string or list that is encoded, which was not measured. No format changed.

## Review

See [the independent review](../reviews/review-of-bounds.md).
