# Bug 661: after a conditional write, pymilvus 2.4's plain delete of that row by a filter is refused

State: open

Found by: an independent test of the clients.

## How it showed

The client upserted a row with `if_unchanged_since`, and then deleted by `price == 1`. That was refused, and the row stayed. Unlike in bug 576, the error neither says that the condition is left over nor names a form that works.

## Cause

`deleteRows` asks `StickyIDs.Spent` only if the filter lists keys. A delete by another filter does not set `sticky` in its error either.

## Why it is open

These histories send the same bytes.

| | What happened | What is right |
|---|---|---|
| A | A row is upserted with the condition, and a plain delete by filter follows | The row goes |
| B | A job refreshes some rows, and then deletes the rest by a filter, all under one snapshot | The row stays, since it has changed |

So the refusal stays. Its error now says that the condition may be left over, and that a retry ID replaces it.

## Tests

`test_takedown_by_filter_that_follows_a_conditional_write`, which is expected to fail.
