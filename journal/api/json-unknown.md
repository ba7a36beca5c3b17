# A comparison with a missing member is unknown

## The problem

`delete(filter="a != 2")` removed rows with no `a` ([bug 775](../bugs/README.md)). We had copied Milvus's older rule, under which a missing member is unequal to everything.
Milvus dropped that rule in 2.6.20, so a job that moved here lost listings, and only its count showed it.

## The rule

A missing member, a JSON null or a value of another type makes a comparison unknown, in reads and deletes alike. Two corners come from reading Milvus's source.
Its rewriter splits a list of mixed types into an `or`, so `a not in [1, "x"]` passes nothing. An empty list is false for every member, so `a not in []` passes them all.

## The options

| Option | Why not |
|---|---|
| Refuse a delete in which a row passes only through such a member | Reads would still differ from Milvus's, and from the delete. It costs two counts. |
| Change the evaluator alone, as the first prototype did | A release of held rows replays stored filters. One that took a row with no status down would spare it, which undoes a takedown. In a rolling upgrade, the answer would depend on the node. |
| Rewrite the filter into the old operators, with tests of type | There is no such test. Imitating one, as by `a + 0 is not null`, reads each path twice and adds levels that a filter at the depth limit lacks. |
| **Mark each comparison as strict or lenient in the encoded filter** | Chosen. |

A comparison's encoding had a byte for an attribute, always zero. It now says "strict". So a stored filter keeps the meaning that it had, and one without JSON keeps its bytes.
A gateway clears the marks until cluster version 36 is active, so the meaning changes at the raise and not node by node.

Two things were nearly missed. A delete by filter is recognised as a retry by the hash of its encoding, so the hash is of the lenient form, or a retry across the raise would pass for a new call.
And grouping by a path excludes the groups already seen with `not in`, over values of mixed types. Made strict, that would lose every later group. Those filters stay lenient.

## What it costs

A search by `status != "sold"` no longer finds rows with no status. A test of type is made only for a value that fails its comparison, and only on JSON.
The scalar index leaves out missing members under a negation. It lets through those of another type, which the row's own test then drops.
[The check of spelling](misspelt-fields.md) now has work only for `is null`, `not exists` and `not in []`.
