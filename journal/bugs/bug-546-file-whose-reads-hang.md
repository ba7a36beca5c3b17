# Bug 546: a file whose reads hang is not mended, and stops sealing

State: fixed

Found by: an independent test of the core.

## How it showed

The store never answered reads of one base file. After a query node and the index node restarted, nothing was sealed for 100 s. That broke P69.

## Cause

It took 42 s of silence to blame an object, and a seal's read ended at its own deadline before then. That looked like an outage.

## Fix

A read that lasts a second starts a [probe](../../internal/storage/blob/hung.go) of one byte, which outlives it. If the store gives its ID 16 times while the probe has no answer, reads of the object fail as unreadable, and it is mended.
A late answer clears the object. A time limit on the read itself would have blamed large reads and slow stores.

Reads of a store in a folder can now be given up too. A read that stalls after its first byte is still blamed only after 42 s on S3, and never in a folder.

## Tests

`test_a_file_whose_reads_hang_is_mended`, `TestAnObjectHangsOnlyWhileTheStoreAnswers` and `TestAReadOfAFolderThatHangsCanBeGivenUp`.

## Cost

While the store is slow, a node makes up to about 30 more small requests a second. A read of a folder takes a goroutine and one more copy of its bytes, which was not timed.
