# Bug 541: a delete by filter undercounts during a change of definition

State: fixed

Found by: an independent test of the core.

## How it showed

Deletes that each removed 40 rows on eight shards reported 11 to 14, while another client created partitions. The case passes on 9c5d3a5.

Promises broken: P46.

## Cause

It came with the fix of bug 401. A page that only some shards have applied ends in an error, so `deleteIf` counts none of it. The next scan no longer finds those rows.

## Fix

A delete that some shards have applied is finished under the new epoch, and not decoded again. Its keys were chosen while their definition was current.

## Cost

None.

## Tests

`test_a_delete_by_filter_counts_its_rows_across_a_change_of_definition`.
