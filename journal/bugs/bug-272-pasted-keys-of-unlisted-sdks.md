# Bug 272: a takedown of a key with a backslash missed its row in any SDK but three

State: fixed

Found by: an independent review.

## How it showed

With the Java SDK 2.6.22, a takedown of `shop\new` was confirmed and removed nothing, and an iterator repeated that row. With milvus-sdk-go 2.4.2, one of `shop\\1` removed `shop\1`.

## Cause

The fix of [bug 263](bug-263-escaped-cursor-was-refused.md) limited the checks of bugs 222 and 224 to a list of SDKs. The cursor's check also assumed that pymilvus puts the key first, and releases up to 2.6 put it last.
The same list erred the other way too: any gRPC client with a send time was taken for Node, and its queries with no filter were refused.

## Fix

The checks apply to every gRPC caller, with either quote and either place of the cursor. Knowing the SDK can only exempt it, as pymilvus's lists in double quotes are.

Simply reverting would have refused a plain client's properly escaped pages again. So a page is refused outright only if its caller shows a sign of some SDK, which is the identifier from `Connect`. Any other query of that form
with a limit is refused if the pasted key is live. That also covers pymilvus 2.4.0, which does not mark its pages. Such an iterator can still misread its cursor if that very row is deleted between two pages.
A first version expected parentheses round the caller's filter. Running 2.4.0 showed that it writes none.

A query with no filter and no limit is refused by the same sign, since SDKs send an empty list of ids so. Milvus refuses it from everybody.

## Tests

`TestEveryCallersPastedKeysAreChecked`, `TestOnlyAnSDKNeedsAFilterOrALimit`, and the tests in test_older_sdks.py.

## Cost

Any gRPC caller's list of keys with a backslash makes one more read, and so needs the query nodes. Templates and REST do not.
