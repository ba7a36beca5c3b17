# Bug 466: a Session read by Go SDK 2.4 showed a taken-down row

State: fixed

Found by: an independent test of the clients.

## How it showed

A gateway that had been paused answered a Session read with a row whose delete was acknowledged.

## Cause

The SDK sends no level, and the timestamp 1 for both Eventually and a Session that has not written. It was served as Eventually.

## Fix

It is served as Strong. Bounded would keep takedowns, but would let a session's snapshots go backward.

## Tests

`test_C5_session_read_of_the_older_go_sdk` and `TestConsistency`.

## Cost

That SDK's Eventually reads have the latency and availability of Strong ones.
