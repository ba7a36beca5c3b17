# Bug 473: an older AsyncMilvusClient could not list a deleted key again

State: fixed

Found by: an independent test of the clients.

## How it showed

In pymilvus 2.4.15, 2.5.18 and 2.6.2, each such insert failed with ABORTED.

## Cause

Their retry loop does not await coroutines, so they never resend a call, and never answered the challenge.

## Fix

Every call of those clients counts as new. The releases between 2.6.2 and 2.6.19 were not read, and are still challenged.

## Tests

`test_C16_older_async_client_lists_a_key_again`.

## Cost

They must connect again after the upgrade.
