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
