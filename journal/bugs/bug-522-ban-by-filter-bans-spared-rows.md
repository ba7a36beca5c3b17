# Bug 522: A ban by filter bans, in the successor, rows that it spared

State: fixed

Found by: an independent review of the design.

## How it showed, and its cause

The records of a ban were forwarded before the old collection had judged its condition. A row that stopped matching meanwhile was banned in the successor, or in any collection that was taking an alias.

## Fix

The old collection judges first, and the records of the keys that it spared go no further. A switch copies the bans again after the move, in case a forward was lost. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_a_ban_by_filter_bans_no_spared_row_in_the_successor`.
