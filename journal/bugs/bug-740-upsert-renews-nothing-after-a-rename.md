# Bug 740: After a switch by renaming, an upsert of the same version does not renew its listing

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

The new collection takes the old one's name by a rename, and the old one is kept. A seller then upserts a listing under `gte`, with a new price and the version that it has.
The price changes, but the time to live does not start again, as the guide to expiry says it does. The listing is deleted early. The fix of bug 675 caused this.

## Cause

`editAfterSwitch` takes every write that has the collection's own name for a late copy. After a rename, the application's writes have that name too.

## Fix

No write is taken for a late copy if the successor has taken the old collection's name by a rename, and none of its aliases.

## Tests

`test_upsert_renews_a_listing_after_a_switch_by_renaming`.

## Cost

A late copy renews its row after such a switch.
