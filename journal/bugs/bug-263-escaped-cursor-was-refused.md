# Bug 263: a correctly escaped page of a plain gRPC client's iterator was refused

State: fixed

Found by: the API fuzzer.

## How it showed

With seed 6, a page whose last key had a quote and a backslash, properly escaped, was refused as an SDK's unescaped one. The fix of [bug 224](bug-224-iterator-after-a-key-with-a-backslash.md) caused this, and no release had it.
The same seed then found a get of such keys from a dropped collection refused as "unavailable" and not as "not found", by the fix of bug 222.

## Cause

That fix took every iterator's page for one of a stock SDK, and bug 222's did the same with lists of keys. That one also hid why its read had failed.

## Fix

Both now apply only to pymilvus and the Go and Node SDKs, and a drop is reported as such. That list caused [bug 272](bug-272-pasted-keys-of-unlisted-sdks.md), whose fix replaces it.

## Tests

`make fuzz DURATION=1m SEED=6`, which CI runs, and `TestUnescapedCursor`.

## Cost

None.
