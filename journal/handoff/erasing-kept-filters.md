# Erasing the filters that a restored collection keeps

## The problem

A held row is only in its backup, so a release must test it against the deletes by filter that it missed (bug 427). Releases go on for a week.
A filter may quote the rows that it deleted, and those must leave every file within a day ([bug 679](../bugs/bug-679-kept-filter-outlasts-erasure.md)).

## Options

| Option | Verdict |
|---|---|
| Redact each filter | Built in c4556c57, and removed. Any exact test of order gives its bound away, and a digest confirms a guess. Coarse bounds also held rows that no delete covered |
| Test the held rows at the delete | The cluster would have to store them, and they are deleted rows too |
| Encrypt each filter to a key in the backup | Releases would need no consent. But the operator has both, so nothing would have been erased, and deleting an old backup would lose filters |
| Erase them, and refuse later releases | One delete would put every held row out of reach |
| **Erase them, and treat their times as a gap** | Chosen. It uses the consent that other unknown deletes need, and no row returns unannounced |

Only the first and the last were built.

## Cost

A release is exact for three quarters of the limit of erasure after the first delete by filter. Later ones need consent, and may bring back rows that those deletes covered.
