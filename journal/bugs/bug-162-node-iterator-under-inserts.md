# Bug 162: the Node SDK's iterator stops early if rows are inserted meanwhile

State: partly fixed. The rest is [bug 571](bug-571-node-iterator-that-no-gateway-follows.md).

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `programs` 65531, at aa893e9, 20 rows were inserted after each page of the stock Node SDK's iterator. It ended with no error, and had skipped 142 of the 1,000 rows that existed throughout.
[Compatibility](../../docs/compatibility.md#iterators-and-long-reads) already said that it can stop early, but P35 of [the promises](../../test/promises/promises.md) makes no such exception. The Go SDK skipped none.

## Cause

The SDK counts the matching rows first, and stops once it has returned that many. Each page is a query of its own, so new rows ahead of the iterator take the places of the last old ones.

## Fix

A gateway follows each iteration from its count, and notes the greatest key that matched then. If the last page would leave out a row up to that key, it fails, and the SDK throws.
Rows that are added after that key fail nothing.

No server can give the right rows instead. Take the keys 10, 20, 30 and 40, a batch size of 2, and two programs that use only the SDK's own calls.

| | Program A | Program B |
|---|---|---|
| 1 | `queryIterator()`, which describes the collection and counts 4 | `describeCollection()`, and `count()`, which is 4 |
| 2 | Somebody inserts 25 | Somebody inserts 25 |
| 3 | `describeCollection()`, and `count()`, which is 5 | `queryIterator({limit: 4})`, which describes the collection and counts 5 |
| 4 | It reads its pages | It reads its pages |

Both send the same six requests, byte for byte, and in each an ordinary `count()` fixes the answer to the other's count. The first page is 10 and 20. The second asks for two rows after 20, and is the last in both.
A must get 30 and 40, which existed throughout. B must get 25 and 30 and no more, since 25 existed throughout its iteration, and its limit is 4. No page is right for both.

These are the means that the SDK's source (3.0.6) leaves, and why each fails.

| Means | Why it fails |
|---|---|
| A mark on the count | There is none. The iterator calls the public `count()`, and passes on none of its caller's parameters |
| A larger count | The SDK would obey it, but every ordinary `count()` would be wrong |
| A cursor or a timestamp in the reply | The SDK sends back only the last row's key, which its caller sees too |
| Pages from the count's snapshot | B would miss 25, which was acknowledged before it began |
| A last page that is longer than asked | The SDK would pass it on, so B would get five rows with a limit of 4 |
| An error in place of the last page | B would fail, although nothing is written while it runs |

The last three would also need every gateway to remember every Node client's counts and pages, across restarts, since a later page is the same as a query by hand for `id > 20`.

The SDK has two more faults of this kind, found by reading it. Its first page asks for `id > -9223372036854775807` or `id > ''`, which leaves out the two lowest integers and the empty string.
It also puts the last key into the filter without escaping it, so a key with a backslash can move the next page. The server answers the filter that it is sent.

[Compatibility](../../docs/compatibility.md#iterators-and-long-reads) gives a function that reads every row, and the README describes it.

## Tests

`test_node_iterator_under_inserts` and `test_node_iterator_under_appends`. `test/sdk/node.test.js` runs both programs with the stock SDK and checks that their requests are equal, and runs the documented function under inserts.

## Cost

For a minute after a Node client describes a collection, each Node count of it also scans for the greatest key. An iteration can also fail when the rows that it would leave out are all new.

## Review

An [independent review](../reviews/review-of-the-last-fixes.md) checked the argument against the SDK's source. It holds, and for any paging: once the counts are answered truthfully, both iterators have a total of 4 and the same state,
so any replies give them the same rows. The test compares only the requests' bodies, but the headers do not tell the programs apart either. The iterator's calls are left out of the SDK's telemetry, which is optional and is sent later.

What is shown is that no server can give both programs the right rows. It is not shown that the skip must be silent: an error in place of the last page would protect A, at the price of failing B.
The fix does that by the last count alone, so B does not fail, and A, which counts again, is not protected.
