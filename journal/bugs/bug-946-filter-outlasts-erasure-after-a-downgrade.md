# Bug 946: A delete's filter is not erased after a downgrade

State: fixed

Found by: an independent test of the fixes of erasure.

## How it showed

The gateway of a cluster of 9c5d3a5 was upgraded. It restored a collection with a held row, took a delete by e-mail address there, and was downgraded.
The address was still in the store under `filters/` after the limit of erasure. 0f898bb2 stores only a digest. That breaks P51.

## Cause

Since the second fix of bug 679, a gateway stored the whole filter at any cluster version, and only a new coordinator erases it.
By reading, the same holds for as long as a coordinator of 9c5d3a5 leads a partly upgraded cluster.

## Fix

Until the cluster's version is raised, a gateway stores only the mark that an erased filter leaves. It has nothing but the time.

A release also ignored the redacted filters that 0f898bb2 had stored. Those now count as erased.

## Tests

`test_filter_of_a_delete_is_erased_after_a_downgrade`. Its control runs only the new program.
`test_release_in_an_unfinished_upgrade_undoes_no_delete` shows that the mark stops a release. `TestARedactedFilterCountsAsErased` covers the filters of 0f898bb2.

## Cost

After a delete by filter in an unfinished upgrade, that collection's releases need `--accept-missing-takedowns` at once.
The redacted filters of 0f898bb2 stay for as long as that program kept them, which is a day more than the horizon.
