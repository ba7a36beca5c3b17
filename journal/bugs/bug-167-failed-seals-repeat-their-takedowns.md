# Bug 167: failed seals store the same takedowns again at every attempt

State: fixed

Found by: the developers, while fixing other bugs.

## How it showed

While seals failed, each attempt left one more file under `takedowns/` with every unsealed delete, at 17 bytes a key, every 4 s. Those files stay for a week.
In a store that was nearly full they took whatever room was freed or added, which the seal itself needed.

## Cause

A file's name has its interval, and each attempt reaches further than the last. The record of last writes removed its earlier attempts, but this record did not.

## Fix

A replica that has tried an interval before lists the record, and [stores](../../internal/storage/takedown/record.go) only the part that no file covers. Nothing is deleted.
The same goes for the record of writes in related collections. If the listing fails or takes over 2 s, the whole interval is stored, as before.

## Tests

`TestARepeatedSealStoresEachDeleteOnce` and `test_failed_seals_do_not_store_the_same_takedowns_again`.

## Cost

A repeated seal makes one more listing. Each attempt still leaves a small file, as a seal that succeeds does, and a replica's first attempt may store one more whole copy.

## Review

An independent review read the fix against repeated, overlapping and [undone](bug-150-store-put-back-just-before-a-view.md#review) seals, and found no interval left uncovered.
