# Bug 127: two threads' identical retries, of which neither had applied, pass for a new call

State: shown impossible

## How it showed

A proxy held two identical upserts from one pymilvus client while their row was taken down, and then failed them 20 ms apart. The row came back.

## Cause

This is what is left of [bug 32](bug-032-identical-retries.md), which gives the two histories. The log has seen neither call, so it cannot know that there are two.

## Fix

None. Holding every relisting for 110 ms, as twins are held, would pass the test and only move the limit. A retry ID, or a client for each thread, avoids it.

## Tests

`test_identical_upserts_that_two_threads_lost` is expected to fail.

## Cost

None.

## Review

An independent review agrees that no complete fix exists, and adds that more rounds of the challenge cannot help. Thread B has lost one attempt, so once it
has been taken for the new call's second attempt, each of its sleeps equals the new call's next one. Only A's return shows the difference, and A may never return.

The test plays an easier history than the proof does: its thread A returns after 30 ms. That one can be told apart, by holding every challenged write for 110 ms.
So this part is a choice of cost and not an impossibility. The hold would fall on every write to a shard that has forgotten something ([bug 137](bug-137-honest-calls-fail-the-challenge.md)).
