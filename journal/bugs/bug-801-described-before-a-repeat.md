# Bug 801: The Go SDK's struct loses an added field if the application describes the collection after a lost reply

State: open

Found by: a reading of the fix of bug 665.

## How it showed

A field was added, and the reply to Go SDK 2.6.2's next write was lost. The application called `DescribeCollection` and repeated the write. That was acknowledged, and stored a null for the field.
Without the description, the field is stored.

## Cause

A description and a repeat are also what the SDK sends when it has dropped its cached schema. But the application's own description leaves the cache as it was, so the SDK still leaves the field out.

## Fix

A repeat with a new deadline is now told from a restart ([bug 871](bug-871-repeat-with-a-new-deadline.md)). The field is still lost if the first call had no deadline or one under 500 ms,
if the repeat has less time than it had, or if this happens twice to one client. Refusing every such repeat would refuse every struct that really lacks the field.

## Tests

`test_go_sdk_describes_a_collection_between_a_lost_reply_and_its_repeat` (`hurried`) is expected to fail.
