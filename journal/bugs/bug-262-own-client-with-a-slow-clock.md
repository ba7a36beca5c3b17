# Bug 262: the Go client's writes fail while its clock is about 30 s slow

State: fixed

Found by: an independent tester of the fixes of bugs 249 to 252.

## How it showed

The clock of a process that used Tidewater's own client was set back by 30 s. Its takedowns then failed, with an error which said that their expiry had passed. A step of 5 s did no such harm. That breaks P62 of [the promises](../../test/promises/promises.md). No answer is wrong.
After a step of up to 65 s, a drop or a release of a collection that was changed within that time is refused too. That goes for Node, and for any client that gives retry IDs. It is a cost of the fix of bug 250.

## Cause

The client gives each write a retry ID that expires 30 s later by its own clock, and the shard judges that by the log's.

## Fix

The client compares its wall clock with its monotonic one, and undoes a step back. It first asks a gateway for the time, and keeps a step that has put a fast clock right.
`Open` also corrects a clock that is over 10 s behind both a gateway's and the collection's logs'. A gateway's alone is not trusted, since it may be the wrong one.

Other clients are unchanged. After their clocks step back, a drop of a collection that has just changed looks late, and is refused as a cost of bug 250.

## Tests

`test_own_client_deletes_after_its_clock_is_set_back`, `test_own_client_drops_after_its_clock_is_set_back` and `TestOnlyAStepThatSpoilsTheClockIsUndone`.

## Cost

`Open`, and the first call after a step, take one more round trip.
