# Bug 865: After a canary alias has been switched, the real switch is not checked

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

The old collection had the aliases `c` and `canary`, and `canary` was switched first. The switch of `c` then went ahead, though a listing and an edit had no copy, and a late copy had undone a takedown.

## Cause

`AwaitsSwitchTo` is false once any name has passed, and only such a pair was compared.

## Fix

Every name that passes to a successor is checked. Repeating the first check would refuse whatever was written through the canary, so a later one counts only the keys and settings that have changed
in the old collection since the last switch. A row with a higher version in the successor is never counted. The check only refuses, and mends nothing.

The old collection's leaders say which keys have changed, by the dry run of a late insert. A conditional delete would name them all at once, but a dry run does not evaluate its condition.

## Tests

`test_switch_after_a_canary_is_checked`, and `test_later_switches_allow_the_canarys_own_changes`.

## Cost

Each switch now scans both collections, and makes up to two dry runs for a key that differs. A row that was renewed or listed again only through the canary is named if its original has ended since.
So may a differing key be, if it was written in the last moments before that switch, or the switch is older than the horizon. There is no check once the catalog has forgotten that switch, 256 moves later.
