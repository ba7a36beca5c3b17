# Bug 857: On a busy query node, a small scan queues behind the costliest reads and is refused

State: fixed

Found by: two failures of `TestNoCallerStopsTheOthers/costly_filters_end_with_their_callers`.

## How it showed

A count of 20,000 rows was refused with "too many long reads are already waiting". Beside 90 busy loops on three cores, 7 of 12 such counts were.

## Cause

A read moved to the long class after 200 ms by the clock, even if it had spent them waiting for a core. It then waited there for 20 s, behind the reads that the classes exist to keep away from it.

## Fix

It moves after 200 ms of processor time. It also moves after 2.2 s by the clock, so that a read which waits for a disk cannot keep its slot.

## Tests

`TestAReadThatWaitsForACoreIsNotLong`. Beside the same loops, none of 12 counts was refused so. At that load the gateway sheds calls for lack of processor time, with or without the fix.

## Cost

On a starved node, a long read holds a slot of the slow class for up to 2 s more.
