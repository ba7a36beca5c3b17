# Bug 1180: the log of slow queries blamed the wrong stage

State: fixed

Found by: a new user's trial. No release had it.

## How it showed

An exact batch of 16.7 s showed 16.5 s as "rest of the read", and did not say that it was exact. A lone search for 16,384 rows showed 110 ms of "queue", which the manual calls saturation.

## Cause

- A batch had the stages of only its slowest vector.
- A round that ended in an error was charged to the next stage. A reply that is too long to share a lane ends its round so, and the next stage is a queue.
- Keyword, hybrid and grouped searches, forwarded reads, and all reads that failed had no stages at all. Nor had a barrier that came before the query nodes were asked.

## Fix

`reader.Timing` adds up every search and attempt, whether or not it succeeds, and [shares out the time of those that overlap](../api/slow-queries-and-traces.md#reads-with-several-searches). A forwarded read has a stage of its own.
The reader records that a search was exact, since it can make one so by itself. A stateless gateway knows only whether a forwarded search asked to be.

## Tests

The three tests of the slow log in test/regression/test_text_finds.py.

## Cost

A batched search reads the clock no more often. Any other read does so about four more times.
