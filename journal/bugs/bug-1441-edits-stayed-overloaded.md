# Bug 1441: Edits stayed overloaded after a burst, and held up takedowns

State: fixed

Found by: an independent stress test of ca3a802a.

## How it showed

2,000 edits a second, of ten rows each, took 15 ms. After 5 s at three times that rate, the same 2,000 took 2.8 s and half failed. Nothing had improved 40 s later.
Other clients' deletes took 1.3 s, and some timed out. A pause of the gateway started it too. That breaks promise 13.

## Cause

For each edit, the leader scanned every key that had been written since the edit's read. So the longer the queue, the more each edit cost.

## Fix

The leader [looks up the edit's own keys](../../internal/role/stream/shard/lastchange.go) in its tables of recent writes, as [bug 349](bug-349-mixed-traffic-stops-inserts.md)'s fix began to do for edits and conditional writes.
We then looked for the same fault in every other call.

| Call | Found | Now |
|---|---|---|
| An upsert that names no partition, in a collection that has some | The same scan | It looks up its own keys |
| An insert with auto IDs, beside upserts | A scan of every key upserted since its IDs were chosen | It looks up its own keys first |
| An edit or upsert older than the tables | A scan of up to 262,144 keys, and a walk of the whole log to find that there were more | It scans at most 1,024 for each of its own keys, and is otherwise read again |
| A conditional write older than the tables | The same | The walk stops at 262,144. The scan stays, since the only other answer is to skip its keys |
| A delete by filter | It scans only if an identical call has just ended, or for a delete that returns after a forced recovery | Unchanged |
| Retry checks, and masks | They look up the call's own keys or hits | Unchanged |
| A bounded read that has waited past its bound | It runs again as a strong one | Unchanged, since [the excess is now refused](bug-1442-overload-ended-in-timeouts.md) long before that |

## Tests

`test_steady_edits_recover_from_a_paused_gateway` and `TestNoCheckIsDearerForHavingWaited`.
