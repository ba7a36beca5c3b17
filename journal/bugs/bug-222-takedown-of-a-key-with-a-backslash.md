# Bug 222: a takedown of a live key with a backslash was confirmed and removed nothing

State: fixed

Found by: an independent tester of the clients.

## How it showed

`delete(ids=[...])` of the key `photos\bike.jpg`, by pymilvus or Node, returned a count of 1, and the row stayed. A get of that key found nothing. A key with two backslashes removed the row that has one.

## Cause

The SDKs, Go's too, put quotes round each id and do not escape it. The gateway read `\b` as a backspace, as it must in a filter that was written by hand.

## Fix

A delete or a query whose filter has the form that its SDK gives to a list of ids, and has a backslash, is read both ways. If an id as it was pasted is a live key, and the parsed filter
would miss it, the call is refused, and the error says to use a template. Otherwise the filter means what it did before, so one that is properly escaped still works.

If the pasted id is not live, the call cannot be told from a properly escaped filter. It then acts on the key that the escapes spell. That remainder is part of [bug 223](bug-223-key-that-looks-like-a-filter.md).

## Tests

`test_takedown_of_a_key_with_a_backslash`, with pymilvus and Node. The Go SDK's form was read from its source, and is the same as Node's.

## Cost

Such a call makes one more read, and so fails while the query nodes cannot answer. A properly escaped filter is refused if its spelling is itself a live key. Templates, REST and filters with no backslash are not affected.
