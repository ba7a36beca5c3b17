# Bug 1783: `repeat-takedowns` deletes listings that an event stream has sent again

State: fixed

Found by: [an independent review](../reviews/review-of-the-standby.md), by following the guide.

## How it showed

In the lost interval a key was deleted at version 2 and listed at version 3. Both events were sent again, as step 4 says. Step 5 then deleted the row, with no version, so no later event could list it.

## Cause

Only a plain insert or upsert counted as a new listing, and an event's upsert is an edit.

## Fix

A key that has been deleted in the new cluster too no longer has the row that came back, so [it is spared](../../internal/role/gateway/promotion.go) and named.

## Tests

`test_a_drill_repeats_takedowns_and_keeps_both_the_primary_and_what_was_sent_again`.

## Cost

One reading of the new cluster's deletes. If the events are sent in the other order, the delete changes nothing, and the row is still removed. The guide says so.
