# Bug 205: a Node retry or a dated REST insert that was over 65 s old undid a later write

State: fixed

Found by: an independent tester of the clients.

## How it showed

A Node upsert applied, and a proxy kept its reply for 75 s. The SDK resent it, and it replaced a later upsert. Through another gateway it undid a takedown, and so did a REST insert with a send time that was held that long. After 20 s all were stopped.

## Cause

The guard took 65 s for the longest life of a send time. But the Node SDK gives inserts and upserts a timeout of 24 hours. Its ID was forgotten after 65 s, and a shard held an older send time only against the deletes of the last 65 s.

## Fix

Every Node write now leaves a fingerprint, which the record of last writes keeps for good. An attempt that may be over 32 s old is checked against all of that record, as a pymilvus retry is.
A send time of up to a day ago counts against every delete on record since. An older one is taken for a wrong clock, as before.

## Tests

`test_calls_that_are_older_than_65_s`.

## Cost

The record grows by one entry for each Node write. A client whose clock has not been measured, and is slow by up to a day, cannot list a key again for that long after its takedown. That used to be 65 s at most.
A Node relisting whose attempt is over 32 s old fails with an unknown outcome.
