# Bug 463: `insert` in pymilvus up to 2.6.2 drops `if_unchanged_since`

State: open

Found by: an independent test of the clients (C17).

## How it showed, and its cause

- What: the conditional insert brings back a row deleted after its snapshot. `upsert` keeps the condition, and so does `insert` from 2.6.19. A retry ID goes in the same argument. Promise: P110. Like K5, but another option.
- Cause: the SDK does not pass the argument on. Server can fix: no. Document it in compare-and-set.md and retries.md.

## Why it is open

Two histories have the same bytes. In each, a row is deleted and `MilvusClient.insert` lists its key, once with the condition and once without.
The requests and metadata of 2.4.15, 2.5.18 and 2.6.2 were recorded where they enter gRPC, and differed only in their send times. The second is an ordinary relisting, which must apply.

## Tests

`test_C17_conditional_insert_by_an_older_pymilvus`, expected to fail.
