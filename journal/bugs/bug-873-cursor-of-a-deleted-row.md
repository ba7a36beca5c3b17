# Bug 873: pymilvus 2.4.0's iterator misreads its cursor if that row is deleted

State: fixed

Found by: the work on [bug 697](bug-697-pages-by-offset.md), of which it was a part.

## How it showed

A page ended on the key `shop\new`, which was then deleted. The next page repeated `shop1`.

## Cause

That SDK neither escapes the key nor marks its pages, so such a query was refused only if the key was live.

## Fix

An SDK's query is also refused if the shards say that the key is banned, or was deleted in the last five minutes.

## Tests

`test_an_unmarked_page_after_its_cursor_was_deleted`.

## Cost

A query of that form with a backslash makes a dry run of a write. It is read as written if that fails, or after a longer pause.
