# Bug 298: a retry replaced a relisting once another thread had passed a challenge

State: fixed

Found by: an independent review.

## How it showed

One thread's upsert was lost on its way. The key was taken down, and another thread of the same pymilvus client listed it again. The first thread's retry then put back its row from before the takedown. ef1d3e8 stops that retry.

## Cause

To charge a relisted key once, 941da70 took a client's earlier calls to be over when it passed a challenge. That holds only for a client with one call at a time.

## Fix

That commit is reverted. The retry is the same, to the byte, as the next batch of the thread that passed, so only a challenge tells them apart. See [the decision](../api/charging-a-conflict-once.md).

## Tests

`test_a_retry_after_another_thread_has_listed_the_key_again`.

## Cost

Each batch with a relisted key is challenged again, as in ef1d3e8 (bug 301).
