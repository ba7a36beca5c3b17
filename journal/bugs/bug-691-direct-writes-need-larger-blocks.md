# Bug 691: every write of the log failed where direct I/O needs blocks over 4 KiB

State: fixed

Found by: the independent [review of durability](../reviews/review-of-durability-and-erasure.md), by reading (K26).

## How it showed, and its cause

The log writes whole blocks of 4 KiB. A file system with larger blocks accepts `O_DIRECT`, and then refuses each write with `EINVAL`.

## Fix

After that error the file [uses the page cache](../../internal/base/disk/direct.go), and the transfer is repeated. Its writes are still synced.

## Tests

`TestADurableFileOutlivesARefusedAlignment` gets the same refusal from the kernel with part of a block. No file system with larger blocks was at hand.

## Cost

None on other file systems.
