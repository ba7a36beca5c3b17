# Bug 827: A Go iterator with batches of one skips rows if its last key has quotes and is taken down

State: fixed

Found by: an independent test of the clients.

## How it showed

Of the keys `b" and id > "y`, `c`, `d` and `z`, Go SDK 2.6.2's query iterator returned the first, which was then deleted. It went on with `z`, and gave no error. With batches of two, the page is refused.

## Cause

The fix of bug 750 did not check a page of one row that named no snapshot, since pymilvus begins with one. The Go SDKs never name a snapshot, so 2.4.2 had the fault too.

## Fix

`isSDKPage` exempts such a page only for the SDKs that ask for a snapshot in that way: Java, and pymilvus from 2.5.

## Tests

`test_go_iterator_of_single_rows_whose_last_key_has_quotes_and_is_taken_down`, with both Go SDKs.

## Cost

That of bug 750: the iterator fails one page sooner.
