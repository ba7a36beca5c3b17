# Bug 660: pymilvus 2.4 cannot put a row back as it was written under an expired retry ID

State: open

Found by: an independent test of the clients.

## How it showed

One upsert with a retry ID set a price of 7. After the ID had expired, a plain upsert set 8. Each plain upsert of 7 then ended as `outcome unknown`, with no fault. The error does ask for a new ID.

## Cause

`StickyIDs.Bind` holds every write with the first one's content to the ID's expiry, even after that has applied and other writes have shown the ID to be left over. It came with the fix of bug 551.
An application's late repeat under the same ID has the same bytes, so a fix must choose between them.

## Why it is open

These histories send the same bytes.

| | What happened | What is right |
|---|---|---|
| A | The price is set to 7 under an ID, and later to 8. A plain upsert sets 7, and the SDK adds the old ID | It applies |
| B | The same, but the last call is the application's late repeat of the first, under its ID | It does not apply, since the ID promises one effect |

The refusal is clear and names the cure, and B's loss would be silent. So the refusal stays.

## Tests

`test_price_is_put_back_after_a_leftover_retry_id_has_expired`, which is expected to fail.
