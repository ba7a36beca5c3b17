# Bug 877: A returning replica's takedown is dropped if the record of written keys does not reach back to it

State: fixed

Found by: the work on [bug 730](bug-730-returning-takedown-is-spared.md), of which it is the rest.

## How it showed

A cut-off replica acknowledged a delete, and the new log edited that row. The files of written keys were then lost. The replica returned, and the gateway logged the key as spared.

## Cause

The shard cannot tell whether the key was listed again. The record also drops most written keys after 25 hours, so a replica that returns to a busy shard later than that meets the same gap.

## Fix

A forced recovery gives the rows stamps, and notes its catalog version. A key that the record cannot vouch for is deleted unless its row was listed under that version or a later one.
[The design](../log/returned-deletes.md) has the races, and what is left for recoveries below cluster version 36.

## Tests

`test_returned_deletes.py` and `forces_test.go`. The older case `record_lost` could pass by luck, since a restarted replica replays the lost writes from its disk.
