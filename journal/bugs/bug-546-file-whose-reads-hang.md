# Bug 546: a file whose reads hang is not mended, and stops sealing

State: open

Found by: an independent test of the core.

## How it showed

The store never answered reads of one base file. After a query node and the index node restarted, nothing was sealed for the 100 s of the first run.

Promises broken: P69.

## Likely cause

`isReadFailure` leaves out a read that ends at its caller's deadline. The entry of bug 439 says so, but that bug is marked as fixed.

## Tests

`test_a_file_whose_reads_hang_is_mended`.
