# Bug 496: the last copy of a region can go before its file is mended

State: open

Found by: an independent review of the design.

## How it showed

It was found by reading. If a base file is lost and both owners restart, neither can load the region. Each then deleted its image, the last copy, within 10 minutes.

## Cause

Images expired by age alone. An image can be restored only with the entries in the store's files.

## Fix

Only part is fixed: a node keeps its images while it knows of an unmended file. Bugs 438, 440 and 492 narrow the gap too. These remain:

- An image cannot be restored without its base, and `FindImages` deletes it on a nearly full disk.
- A node that is no longer asked to load the region forgets the damage after 30 s.
- A node that borrows a large or moving region does not look at its files. It should probe them.
- Owners that keep only refinements cannot mend a file, since they lack the vectors.
- Exports and backups report no damage, and a read that hangs is not taken for damage.

## Tests

`TestAnImageIsKeptWhileItsBaseIsLost` covers the fixed part. The rest has no test.

## Cost

Unused images take disk space for as long as the damage lasts.
