# Bug 224: an iterator repeated or skipped rows after a key with a backslash

State: fixed

Found by: an independent tester of the clients.

## How it showed

pymilvus's `query_iterator` over keys such as `shop\fay` returned its first page for ever.

## Cause

Each SDK's iterator pastes the last key that it returned into the next page's filter, without escaping it. The gateway read the backslash as an escape, so the page began after another key.

## Fix

A query that may be such a page is refused if the pasted key has an escape, and the error says to page with a template. It is not looked up, as in [bug 222](bug-222-takedown-of-a-key-with-a-backslash.md), because the caller may have deleted it.
The key cannot be taken literally either, since an iterator's first page has its caller's own filter, which may have the same form.

## Tests

`test_iterator_over_keys_with_a_backslash`, with pymilvus and Node, and `TestUnescapedCursor` for the Go SDK's form.

## Cost

An iterator fails when a page ends with such a key. A filter that was written by hand is refused too if it has an escape in the very place of a page's key, and belongs to an iterator, or comes from Node with single quotes. Parentheses round it avoid that.
