# Bug 562: `restore ALIAS` takes an older backup if the newest one's manifest is damaged

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

After a switch, the newest backup's manifest was damaged. `restore ALIAS` took the earlier holder's backup without a word.

## Cause

An alias's folders were found only through readable manifests.

## Fix

A damaged manifest counts if it mentions the alias, or is too short to tell.

## Tests

The case of bug 562 in `test_operators_names_finds.py`.

## Cost

None.
