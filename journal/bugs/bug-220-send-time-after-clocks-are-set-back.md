# Bug 220: after the clocks were set back, a held REST insert with a right send time undid a takedown

State: fixed

Found by: an independent tester's check of the promises.

## How it showed

It was first seen under load, in `late-dated` 557717 with real partitions and clock faults. The log replicas' wall clocks were then stepped back by 5 s, and a REST insert was held while its key was taken down.
The row came back in 3 of 4 cases in which the takedown came 0.3 or 0.45 s after the sending. With the gateway's clock set back too, it came back in all 6, at up to 1 s. That breaks P42 and P62 of [the promises](../../test/promises/promises.md).

## Cause

After its clocks are set back, a log's time runs at half speed. The shard added the margin of 250 ms in that time, so it was 500 ms.
If the gateway's clock was also behind, the send time lay in its future, and the call seemed new.

## Fix

The gateway also finds the log's time at the end of the margin, by elapsed time, and gives the shard the earlier result.
It reads a send time that is in the future against what its wall clock would show had it not been stepped since it opened the collection. What that leaves is [bug 221](bug-221-send-time-against-slow-clocks.md).

The 200 ms for which a measured client's insert merely races a delete are also counted in the log's time. By reading, they may likewise be up to 400 ms while it runs at half speed. That was not tried.

## Tests

`test_dated_rest_insert_after_the_logs_clocks_are_set_back` and `test_dated_rest_insert_after_every_clock_is_set_back`.

## Cost

If a gateway's clock was fast and has been corrected, an unmeasured client whose own clock is fast counts as late by the difference, up to 65 s, until the gateway restarts.
