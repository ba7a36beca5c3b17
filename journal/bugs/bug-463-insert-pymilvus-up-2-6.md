# Bug 463: `insert` in pymilvus up to 2.6.2 drops `if_unchanged_since`

State: open

Found by: an independent test of the clients (C17).

## How it showed, and its likely cause

- What: the conditional insert brings back a row deleted after its snapshot. `upsert` keeps the condition, and so does `insert` from 2.6.19. A retry ID goes in the same argument. Promise: P110. Like K5, but another option.
- Cause: the SDK does not pass the argument on. Server can fix: no. Document it in compare-and-set.md and retries.md.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C17_conditional_insert_by_an_older_pymilvus`, expected to fail.
