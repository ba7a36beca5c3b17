# Bug 298: a retry replaces a relisting once another thread has passed a challenge

State: open

Found by: an independent review.

## How it showed

One thread's upsert was lost on its way. The key was taken down, and another thread of the same pymilvus client listed it again. The first thread's retry then put back its row from before the takedown. ef1d3e8 stops that retry.

## Cause

To charge a relisted key once, the gateway takes a client's earlier calls to be over when it passes a challenge. That holds only for a client with one call at a time.

## Fix

None yet. The retry is the same, to the byte, as the next batch of the thread that passed, so only a challenge tells them apart. Removing the test of `passed` from `WorstCase` closes it, and makes each such batch pay for a challenge again.
A row that is still down stays down, and the retry's caller was still waiting and is told that its write applied.

## Tests

`test_a_retry_after_another_thread_has_listed_the_key_again`, which is expected to fail.

## Cost

None.
