# Bug 461: pymilvus 2.4 reused a retry ID, and later writes were dropped

State: fixed

Found by: an independent test of the clients.

## How it showed

After one call with a retry ID, a second takedown of a relisted key was acknowledged and the row stayed. An identical relisting was lost likewise.

## Cause

The SDK leaves the ID's interceptor on its channel. The same ID and content were taken for a retry.

## Fix

Such a call is treated as one without an ID, so the challenge catches the SDK's own retries. The application's repeat under the same ID has the same bytes as a new call. For a delete, the takedown wins. An insert that repeats one under the same ID, and whose keys have changed since, fails and asks for a new ID.

Refusing this release's IDs was rejected: the ID sticks, so every later takedown would be refused too.

## Tests

`test_C11_call_that_follows_one_with_a_retry_id`.

## Cost

In pymilvus 2.4 an ID no longer spares a call the challenge, and a delete or a change of definition that the application repeats applies again.
