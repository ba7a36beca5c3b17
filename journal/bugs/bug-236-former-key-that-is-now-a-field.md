# Bug 236: a takedown by a cached name of the key can act on a field of that name

State: tried and failed

Found by: the work on [bug 226](bug-226-takedown-by-a-former-name-of-the-key.md).

## How it showed

A collection was created anew with the key `listing`, and its rows had a field `id`, which had been the key's name. In a process that knew the old collection, pymilvus's `delete(ids=[12])` removed the row whose `id` was 12. No row had the key 12.

## Cause

That of bug 226, whose check refuses the call only if one of its values is a live key. The check also needs the old name, which is not known if an earlier build dropped the collection, or if 256 other drops came between that drop and the creation.

## Fix

None. With the same rows, `delete(ids=[12])` from such a process and `delete(filter="id in [12]")` from any process send the same bytes. The first must remove nothing, and the second must remove the row.
Refusing both would refuse an ordinary takedown for as long as the collection lives. The age of the connection does not tell them apart, since pymilvus's cache belongs to the process.

Restart the pymilvus processes after changing a key's name, or name the key in a filter.

## Tests

`test_takedown_by_a_former_key_that_is_now_a_field`, which is expected to fail.

## Cost

None.

## A partial closure that was not taken

A later review proposed always refusing a bare `id in [...]` when `id` is a former key. That is the ordinary takedown by a field named `id`, which bug 226's test requires to work.
The part that can be checked was widened instead: the refusal when a value is a live key now covers every gRPC caller, since any SDK may cache a schema.
