# Bug 536: A ban with an empty list of ids and a filter banned every matching row

State: fixed

Found by: an independent test of the operators' tools.

## How it showed, and its cause

`bans/create` refuses ids together with a filter, but took an empty list for none. A caller whose list happened to be empty banned all that the filter matched.

## Fix

The request records whether `id` was given, and any `id` beside a filter is refused.

## Tests

`test_ban_with_an_empty_list_of_ids_and_a_filter_is_refused`.

## Cost

None.
