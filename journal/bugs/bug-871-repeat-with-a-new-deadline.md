# Bug 871: An application's repeat of a write passes for the Go SDK's restart

State: fixed

Found by: the work on [bug 801](bug-801-described-before-a-repeat.md), of which it was a part.

## How it showed

A field was added, and the next write by Go SDK 2.6.2 lost its reply and timed out after 2 s. The application described the collection and repeated the write, which stored a null for the field.

## Cause

A description and the same rows are also what the SDK sends once it has dropped its cached schema.

## Fix

The SDK restarts a call under the same deadline, after a sleep of 200 ms. So a call counts as the restart only if it has less time left than the one that was told of the mismatch. Any other is told again.
A proxy may give every call the same time, so a gateway doubts a client only once for each schema.

## Tests

`test_go_sdk_describes_a_collection_between_a_lost_reply_and_its_repeat` (`described`).

## Cost

Behind such a proxy, one write of a struct that really lacks the field may fail at each gateway.
