# Bug 80: a read token could start a compaction

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A read token asked for the state of a compaction with a made-up number, and the regions were rewritten.

## Cause

No node remembers a flush or a compaction, so asking for its state asks for its work again. Those calls took only a read token.

## Fix

One table gives the level of every method. The state of a flush takes a write token, and that of a compaction an admin token, as starting them does.
A method that is missing from the table takes an admin token.

## Tests

`TestEveryMethodHasItsLevel` in internal/api/milvus.
On real processes, in test/regression: `test_read_token_cannot_compact`.

## Cost

A token can no longer watch a flush or a compaction that it could not have started.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
