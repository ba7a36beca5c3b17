# Bug 697: Pages of a search by offset can repeat or skip a row

State: open

Found by: an independent reading of the project's records (K17).

## How it shows

Each page by `offset` is a search of its own. A row can repeat or be skipped if rows are written between two pages, or if their approximate searches differ. A search iterator may miss about one of its first thousand rows.

## Why it is open

For writes between pages, these histories send the same bytes. The nearest rows are 2 and 3, the limit is 1, and a nearer row 1 is listed between the two requests.

| | What happened | What is right |
|---|---|---|
| A | One shopper asks for offset 0, and then offset 1 | Row 3, since they have seen row 2 |
| B | Two shoppers share a client. One asks for offset 0, and the other for offset 1 | Row 2, which is second |

The rest is the recall of an approximate search. Ending it would make every search exact, since a first page looks like any other search. `page_retain_order` and `exact` do that for callers who ask.
The same find says that a pasted cursor is misread if its row is deleted, which is fixed as [bug 873](bug-873-cursor-of-a-deleted-row.md).

## Tests

`test_pages_by_offset_around_an_insert`, expected to fail.
