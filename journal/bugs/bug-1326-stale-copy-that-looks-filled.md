# Bug 1326: A stale copy passes for one that fills a field, if no write raises a version

State: open

Found by: the author of [the stamps](../api/row-stamps.md).

## Why no server can fix it

Only `v2` declares the field `state`. In both histories the cluster gets these calls, in this order:

1. `upsert("c", [{id: 1, state: "reserved"}])`
2. `upsert("c", [{id: 1}])`
3. `upsert("v2", [{id: 1, state: "reserved"}])`
4. `alter_alias("v2", "c")`

| A current copy, whose switch must pass | A stale one, whose switch must not |
|---|---|
| The copier gives `"reserved"` to every row that has no state, as the guide allows. Call 3 copies call 2 | Call 3 copies call 1, and was slow |

Refusing both leaves the first with no way on, since its repeat is the same call again. Reads do not tell them apart either: the guide has an application copy what it has just written, and not read it back.
A vector is alike. One that differs from the original's may be the new model's, or made from an earlier photo.

If every write raises a `version`, call 3 says which row it copies, and the switch names the key.

## Tests

`test_stale_plain_copy_of_a_row_that_lost_a_dynamic_field`, expected to fail.
