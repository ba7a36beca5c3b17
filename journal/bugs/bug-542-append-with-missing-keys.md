# Bug 542: a new REST append with missing keys applies, but is reported as stopped

State: fixed

Found by: an independent test of the core.

## How it showed

An append named one recently written row, and missing keys on other shards. It was its connection's first request. It applied, and ended with "outcome unknown" and the advice to call again, which would append twice. 9c5d3a5 gives the same error.

Promises broken: P121, P209.

## Cause

Such a request may be late, so the row's shard stops its first step. `SpansShards` counts only parts with rows, so there is no dry run, and the other shards record the call with their empty parts. In the third step they take it for a repeat.

## Fix

The dry run goes to the shard of every patch, whether or not its row exists.

## Cost

Such an edit takes one more round trip.

## Tests

`test_an_append_skips_missing_keys_on_other_shards`.
