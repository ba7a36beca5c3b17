# A delete by a misspelt field

## The problem

An independent review ran `delete(filter='staus != "live"')` on a collection with dynamic fields, and lost all 100 rows. The server did what its manual said, and what Milvus does:
an unknown name is a dynamic field, and a missing one is unequal to everything.

## The options

| Option | Why not |
|---|---|
| Make a comparison with a missing field unknown, as in SQL | It changes every read, and `status != "live"` is documented to pass rows with no status. `staus is null` would still empty the collection. |
| Refuse any delete that names a field which no row has | `flagged == true` would fail when nothing is flagged, so a clean-up job would fail on its second run. |
| Refuse a delete that matches every row | `seller == 7 and staus != "live"` matches few rows, all wrongly, and emptying a collection is sometimes meant. |
| Keep a list of the names ever written | It is new stored state, and grows without bound. One row written with the same slip would switch the check off for ever. |
| **Refuse if some row matches only through a field that no row has** | Chosen. |

## How it is decided

The filter alone says which paths can pass a row by being absent: those under an odd number of negations, those in `is null`, and those in a condition that is itself compared with something.
Most takedowns have none, and make no extra read. For each such path the gateway asks for one row that has it. If one has none, it counts the filter's rows, and those of a copy in which the path's conditions
are replaced by whichever constant passes fewer rows. Both counts use one snapshot, so they differ just when a row depends on the missing field.

The first plan was one scan for "the filter and not the copy". With three truth values that takes three more levels of nesting, which a filter at the depth limit does not have. The two counts add none.

Paths into declared JSON fields are treated alike, since `info["staus"] != "live"` is the same slip.

## What it costs, and what it misses

An honest `legal_hold != true` is refused while no row has that field. The error says to leave the condition out. A slip that some row shares, or one in a value, is not caught.

## Later

Milvus had changed its rule, so the first option was taken after all: see [comparisons that are unknown](json-unknown.md). The check remains for `staus is null`.
