# Bug 1325: A late plain copy undoes a takedown if no collection forwards to its target

State: open

Found by: the author of the check of [late copies](../api/late-copies.md).

## Why no server can fix it

In both histories key 1 is listed under the alias `c`, and taken down. The alias passes to `v2`, and the operator drops the forwarding property, or never set it. The cluster then gets `upsert("v2", [row 1])`.

| A new listing, which must apply | A copy, which must not |
|---|---|
| The application writes to `v2` by name, as Milvus's users do, and the seller has listed the item again | A backfill read the row before its takedown, and has only now embedded it |

While the property is set, the operator has said that such writes are copies, and both are refused. Without it, a refusal would stop every application that writes by a collection's name and reads by its alias.
The same pair can be made with a takedown that follows the old collection's drop. A ban holds, and so does a `write_condition`.

## Tests

`test_late_plain_copy_after_forwarding_has_ended`, expected to fail. `test_late_plain_copy_rule_ends_when_the_name_is_the_applications` sends the same calls, and needs the opposite.
