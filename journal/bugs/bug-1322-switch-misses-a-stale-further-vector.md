# Bug 1322: A switch does not notice a further vector that changed after its copy

State: fixed

Found by: [the merge](../testing/merging-the-unlanded-work.md) of further vectors with stamps, which had left it as a limit.

## How it showed

A row was copied, and an edit then replaced or removed only its `photo` vector. The switch passed, and searches found the row by the old photo.

## Cause

Each model has its own vectors, so the switch compared none.

## Fix

A further vector must be equal in both rows, or a [stamp](../api/row-stamps.md) must show that the copy was made from the original as that now is.
That goes for a field that both collections have. It also goes for the others if each collection has one that the other lacks, since that may be a replacement.
A partial copy of a row that has been written again must give such a vector, or its new stamp would vouch for the old one.

## Tests

`test_switch_notices_a_further_vector_that_changed_after_its_copy`. `test_copy_without_a_stamp_is_compared_in_every_field` had asserted that unstamped copies with other vectors pass. It now expects them to be copied again.

## Cost

A copy that was made before the pairing, with another model's vectors, must be sent again. The first vector is still not compared: a write that changes only that one must raise the version.
