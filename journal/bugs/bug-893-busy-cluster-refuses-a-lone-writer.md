# Bug 893: A busy cluster can refuse an upsert by a key's only writer

State: fixed

Found by: one failure of the control of bug 848's case.

## How it showed

48 threads each deleted a key and then upserted it for 15 s, on three cores. One upsert was refused: "a delayed or resent write must not undo a later one". No row had expired.

The case passed 12 runs of 12 on a crowded machine. Only each thread's first upsert follows a delete closely, so we made every upsert follow one. That passed too.
We then paused the gateway, the stream nodes, the client or all of them, for 60 to 600 ms at a time. All four runs failed, with 12 calls refused by the shard after they had passed their challenge.

## Cause

Each of those calls was dated 6 to 57 ms before its send time, and so before its own client's delete.

It is the cost of [bug 855's fix](bug-855-challenge-redates-a-stalled-insert.md). A call that may have waited in a stalled gateway is dated from the stall's start. Only the challenge's round trip can move that date, and it
errs early by as much as the client oversleeps. 48 Python threads oversleep by tens of milliseconds, and a relisting follows its delete's reply by about one. A busy gateway that fetches the challenge's record from another errs likewise.

## Fix

The gateway records when it answered each client's delete of some keys. A relisting of just those keys by that client is dated no earlier, if both of these hold:

- Its send time is later than the delete's. Both are by one clock.
- By that clock, which must have been measured, it was sent after the reply, to within the rounding of a millisecond.

The gateway was running when it replied, so a call that had yet to reach it cannot have waited there before then. What is left is the link's quickest transit, by which every call that meets no stall is dated late too.

| Option | Why not |
|---|---|
| Trust the send time after any stall | That was bug 855 |
| Keep each client's best round trip | The refused call is its client's first challenge |
| Record the client in the shard's table of deletes | A new format, and memory for every deleted key |
| Record each client's last delete, whatever its keys | Threads that share a client overwrite it, and it would move the dates of unrelated inserts |

With the fix, eight such runs had no refusal by a shard. It costs a delete by keys one more hash of them and an entry in a bounded map, if it comes from a stock SDK.

## What remains

Those eight runs shared their cores with four soaks and with other tests. Each had calls that "took too long to come back". That is [bug 155](bug-155-relisting-that-cannot-be-challenged.md), which no server can fix, and its error has the same first words.
The first failure's full text was not kept, so we cannot prove which of the two it was.

A relisting of other keys than its delete's, or through another gateway, is dated as before. Its refusal is visible, and a repeat passes.

## Tests

`TestOnlyAClientsOwnAnsweredDeleteDatesItsRelisting`. `test_purge_refuses_no_new_write_of_an_expired_key[control]` is a control again, so it must pass.
