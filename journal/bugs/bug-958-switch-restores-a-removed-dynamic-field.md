# Bug 958: A switch brings back a removed dynamic field that the new collection declares

State: fixed

Found by: an independent test of the fixes of copies and switches.

## How it showed

A row is copied by a plain upsert. Its original is then written without one dynamic field, which the new collection declares. The switch passes, and the value is back. It is not if the field is dynamic in both.
That breaks the guide's rule that every field is then compared, declared or dynamic.

## Cause

`sameField` accepts any copy if the original lacks the dynamic field.

## What was tried first

The two rows look the same as when the application fills a field that only the new collection has, and a switch must accept that. Three rules were built and run on a cluster, and none was kept.

| Refuse a value that its original lacks | This bug's case | What went wrong |
|---|---|---|
| Always | Passes | It refuses a switch whose copies fill a new field |
| If another original has that dynamic field | Fails, since it has one row | It refuses copies that fill the field in the rows that lack it |
| If the original was written after the copy | Fails | It took the times from the mirrors and the record of writes. Only restored collections keep that record, so a seal loses them |

The last rule is the most promising, since another copy would cure each refusal. It needs a new call that asks stream nodes for a key's last write, and would reach back only to the horizon. That was not built.

## Fix

A copy records which write of its original it was made from: see [the design](../api/row-stamps.md). In any other, a missing dynamic field counts as null.

## Tests

`test_copy_may_fill_a_field_until_its_original_is_written_again` and `test_switch_finds_the_removal_of_a_dynamic_field_that_the_successor_declares`.
