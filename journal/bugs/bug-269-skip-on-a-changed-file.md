# Bug 269: an import that was resumed on an edited file skipped rows

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

Ten deleted rows were removed from a file, as the guide advised, and the import was resumed. It succeeded, and ten other rows were never written.

## Cause

`--skip` was a count, and nothing tied it to the rows that had been written.

## Fix

The number that an import prints is now the count followed by twelve digits of a checksum of those rows, as decoded. The options were these.

| Option | Verdict |
|---|---|
| A checksum of the whole file | It refuses the commonest resumption, which follows mending the bad row. |
| Look the skipped keys up in the collection | A deleted row looks skipped, and a skipped update looks done. |
| Keep progress in the cluster, or beside the file | It works, but needs state, a call and a rule for expiry. |
| A second flag | Scripts that pass on only the number after `--skip` would lose the check. |
| **The checksum in the number** | It needs no state, and those scripts gain the check. |

A short number is still a bare count, since a person may mean just that. The command then says that it left rows out unchecked.

## Tests

`TestAnImportResumesOnlyAfterTheRowsThatItWrote`.

## Cost

Skipped rows are decoded and hashed, so they must be valid.
