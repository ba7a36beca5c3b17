# Bug 219: a Customized read with no timestamp had no bound on its staleness

State: fixed

Found by: an independent tester of the clients.

## How it showed

With the stream nodes paused for 5 s, a pymilvus query at the level Customized answered from a snapshot that old. That breaks P24 of [the promises](../../test/promises/promises.md), and gave up the promise about takedowns.

## Cause

pymilvus sends a `guarantee_timestamp` of 1 if it is given none. Older clients use that value to mean Eventually, and the gateway read it so at this level too.

## Fix

A Customized read with a timestamp of 1 is Bounded. The value still means Eventually from a client that sends no level.

## Tests

`test_customized_read_without_a_timestamp`.

## Cost

Such a read now fails while the collection is further behind than the default bound.
