# Bug 67: millions of retry IDs caused election storms

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One client sent 15,000 deletes a second, each with an ID that lived for five minutes. After one election the shard had 68 more in 300 s.

## Cause

A new leader indexed every remembered ID before its first step, which took longer than its followers wait. IDs expire only when entries commit, so the next leader
did the same. Nothing bounded their number.

## Fix

Every replica keeps the index as it applies the log, and a leader indexes only what it has proposed. An election builds nothing.

A shard holds about a million IDs at most. It answers "busy" to an ID that would live for over two minutes when half full, and to one that would live for over ten seconds when
full. Deletes that find no room are taken at a steady pace, which adds half as many IDs again at most. A write with no ID of its client's is never refused for this. Forgetting IDs early was rejected, since their low-water mark would refuse every new ID.

## Tests

`TestElectionAfterManyRetryIDs`, `TestRetryIDsAreBoundedAndLongLivedOnesGoFirst` and `TestAFloodOfRetryIDsSlowsDeletesButDoesNotStopThem`.

## Cost

Followers hold the index too, and add to it for every write; that was not measured. Past about 15,000 calls a second to one shard, sustained for a minute, inserts from Node or
with a retry ID wait for room or are refused as overload. A client whose IDs live longer gets there at about 6,000. Such deletes then share a pace of 8,000 a second if their IDs live for a minute,
and one that waits 5 s for its turn is refused. No format changed.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
