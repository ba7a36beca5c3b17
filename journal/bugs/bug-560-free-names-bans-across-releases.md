# Bug 560: Bans that are imported under a free name are lost during a rolling upgrade

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

In a mixed cluster, bans that one release imported under a free name did not bind the holder that the other gave it.

## Cause

The fix of bug 414 changed what links mean before every gateway knew of it.

## Fix

Links are marked only from cluster version 34. Until a name has the mark, its imports go where an ordinary link leads.

## Tests

The case of bug 560 in `test_operators_names_finds.py`.

## Cost

None.
