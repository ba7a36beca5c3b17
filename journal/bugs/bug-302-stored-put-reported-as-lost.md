# Bug 302: a conditional put that was stored could be reported as lost to another writer

State: fixed

Found by: reading the code, while its retries were being rewritten.

## How it showed

Against a mock whose endpoint refused connections just after a put, the put said that another writer's object existed. The object was its own.

## Cause

A failure to connect counted as proof that an attempt had stored nothing, even if it came from the read of the cluster's ID after a successful put.

## Fix

Only the put's own failure to connect counts. See [the entry on retries](../cluster/s3-retries.md).

## Tests

`TestS3PutThatWasStoredIsNotALossWhenItsEndpointThenRefusesConnections`.

## Cost

None.
