# Bug 985: Java's older search iterator repeats rows, or never ends, if its filter has an `or`

State: fixed

Found by: an independent test of the clients.

## How it showed

With the filter `s == 0 or s == 1`, which 82 rows pass, `searchIterator` returned 83 or 84 rows, or was stopped after 1,000. It reported no error.
A page begins with the last row of the one before, if that row passes the left side of the `or`. If a whole page has one score, the iterator can repeat it without end. That breaks P20.

9c5d3a5 and 0f898bb2 repeat rows too. Some of their iterators ended early at a gap in the scores (bug 829), and those now go on without end.

## Cause

The SDK appends ` and id not in [...]` to its caller's filter, and adds no parentheses. The gateway reads the result by the usual precedence, so the list binds only the last operand of the `or`.

## Fix

On a later page, the gateway puts the caller's filter in parentheses before the excluded keys. A first try did nothing, because it looked for a later page after that page's radius had been replaced.

## Tests

`test_javas_older_search_iterator_with_an_or_in_its_filter`, which is expected to fail.

## Cost

None that we know of.
