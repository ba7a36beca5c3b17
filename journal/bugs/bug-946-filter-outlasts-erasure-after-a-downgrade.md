# Bug 946: A delete's filter is not erased after a downgrade

State: open

Found by: an independent test of the fixes of erasure.

## How it showed

The gateway of a cluster of 9c5d3a5 was upgraded. It restored a collection with a held row, took a delete by e-mail address there, and was downgraded.
The address was still in the store under `filters/` after the limit of erasure. 0f898bb2 stores only a digest. That breaks P51.

## Likely cause

Since the second fix of bug 679, a gateway stores the whole filter at any cluster version, and only a new coordinator erases it.
By reading, the same holds for as long as a coordinator of 9c5d3a5 leads a partly upgraded cluster.

## Tests

`test_filter_of_a_delete_is_erased_after_a_downgrade`. Its control runs only the new program.
