# Bug 1200: after a partition's drop, a slow store stopped every new iterator

State: fixed

Found by: an independent test of the fix for bug 869. No release had it.

## How it showed

With 0.7 s added to each of the gateway's requests to the store, `drop_partition` succeeded. The next iterator was refused: "cannot begin until the drop of a partition has been recorded". With 0.3 s it began.

## Cause

A first page now gives a drop its date, which is a change of the catalog. It inherited the purge's limit of 2 s, which is short because the next purge tries again.
On such a store no attempt could ever finish, the purge's or an iterator's.

## Fix

An iterator's attempt gets a minute. It is shared, and goes on after its caller has given up.

## What remains

That first page takes as long as any change of the catalog. With 2.5 s added it missed a deadline of 20 s, and the drop itself had taken 26 s. With the store down it fails.

## Tests

`test_iterator_begins_after_a_drop_on_a_slow_store`.
