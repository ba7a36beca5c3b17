# Bug 249: the second of two Node retries that were equally late, by over 65 s, undid a takedown

State: fixed

Found by: an independent tester of the fixes of bugs 202 to 208.

## How it showed

A proxy lost two Node upserts that were sent 3 s apart, and failed each after 70 s. Both rows had been taken down meanwhile. The first retry was stopped, and the second brought its row back. This is what [bug 205](bug-205-calls-older-than-65-seconds.md) left.

## Cause

Two equally late requests look like a clock that was set back. The gateway kept the difference as possible delay, but disregarded one of over 65 s.

## Fix

It counts up to a day, which is the longest that a Node call lives.

## Tests

`test_two_node_upserts_lost_for_the_same_time`. `TestANodeRequestThatIsAsLateAsTheLastIsStillLate` required that an hour be disregarded. It now requires that an hour counts, and that 25 hours do not.

## Cost

A client whose clock is set back by up to a day cannot list a key again for that long after its takedown, until it connects anew.
