# Bug 1930: A large delete that was refused every time could end with an unknown outcome

State: fixed

Found by: CI, in `test_takedowns_pass_while_large_deletes_are_refused`, which had passed in the earlier whole runs.

## How it showed

With the index node paused, a delete of 100,000 keys ended with "outcome unknown: shard c/0 did not answer in 5s", where it should have been refused for the backlog of deletes. The slow-call log showed 13 attempts. No row was wrong.

## Cause

A gateway repeats a refused delete until its deadline. If that came while a repeat was unanswered, the gateway could not know that this one was refused too.
The leader was writing seal files for millions of keys, and took 440 to 750 ms over other calls, so that was no rare moment.

## Fix

A refused large delete is [not repeated](../../internal/cluster/shardclient/write.go) in its last 1.5 s. Waiting for the answer instead would have let calls outlast their 5 s.

## Tests

`TestALargeDeleteThatIsAlwaysRefusedEndsAsRefused` tries 16 delays of the answer, and failed for seven of them before.

## Cost

Such a delete, or a large edit, has 3 to 3.5 s for room to appear, where it had 5. A delete by filter has about 28.5 s in place of 30, and may resume up to 2 s later. A refusal that takes over 1.5 s can still leave the outcome unknown.
An independent review saw that dry runs lost that time too, for nothing, and they now keep it.
Inserts and small deletes can still end as unknown in this way, which is true but unhelpful. Their refusals are answered far sooner, and we left them alone.
