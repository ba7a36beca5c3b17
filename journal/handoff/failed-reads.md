# A failed read is not a loss, and a long job waits

## The problem

Bugs [2060](../bugs/bug-2060-backup-took-failed-reads-for-gaps.md) and [2061](../bugs/bug-2061-consent-covered-failed-reads.md) had one cause. Readers that can do without a lost file also did without one that the store had failed to give.
That seemed safe, since a gap needs consent and an unknown delete only holds a row. It was not: consent is given once for all gaps, and a held row is a lost listing.

## The rule

Only "no such object", "too short" and a failed checksum show a loss. `blob.IsLost` is that test. Any other error fails the reader.

The hard case was `ErrUnreadable`, by which the store fails one object while it serves another. To count it as lost would keep backups going past a bad sector. But it is a guess from a few requests, and a throttled prefix looks the same.
So it is reason to use another copy, and never to do without one. An operator who knows that a file is gone deletes it, which is a fact.

## The readers

Every caller of `Get`, `ReadAt` and `List` was listed, and the handling of its errors read where data can be skipped. Only the rows that name a bug have new tests.

| Reader | Verdict |
|---|---|
| Record of takedowns: `Scan` | **Wrong** (2060). Its callers are backups, restores, releases, moves of a name and the repeat of a promotion's lost deletes |
| `ScanWithin`, `ScanShard` | Right. All three now share one path |
| Merge of that record | Safe: it went round the file. It now fails that window, and reports it |
| Takedowns under a restore's target name | **Wrong** (2061): any error was a gap |
| A related collection's unsealed deletes | **Wrong**: a failed read at the gateway made it "stalled", which is a gap |
| List of held rows, for a backup | **Wrong**: a failed read counted as a damaged file, which a backup ignores |
| The same, for a release or a switch | Safe: both refused |
| Kept filters | Right, except that after their life a failed read passed for their expiry |
| Backups' copies of deletes, and the list of known ones | **Wrong** (2060, 2061) |
| Manifests | Right for a restore. **Wrong** for a backup (2060) |
| Retired clusters | Safe but misleading: it asked for consent |
| Rows and versions of deletes in a backup | Right |
| Audit log in a backup | A restore goes on and warns, since no row depends on it |
| Bans | **Wrong** if one copy was damaged and the other unread (2060). Listings, tallies and links are right |
| Last writes and written keys | Right: only a checksum makes a run damaged. The migration of old records gives an unreadable catalog a minute, and then lets every later collection inherit its deletes |
| Audit log | Right. A look-up silently skipped an unreadable old catalog, and now warns |
| Archive and change feed | Right: a page fails, and no position passes an unread segment |
| Standby | Right, except that a failed read of its marker skipped the check for a store with other objects |
| Catalog, views and other ledgers | Right: an unreadable record uses its spare, or fails |
| Segment files, and mending | `ErrUnreadable` counts as damage. That leads only to a copy from the region's owners, a report, or a view that is not undone. It came too soon for 503 ([2065](../bugs/bug-2065-brief-503s-made-a-file-damaged.md)) |
| Exports, and an import's source files | Right |
| Log records, generations, roll calls, the horizon's marks | Right |

One case remains. Stream nodes that cannot store their lodged filters are reported as stalled, whether they or the store are at fault.

## Patience

Failing on every error would have made [bug 2062](../bugs/bug-2062-long-jobs-had-a-short-calls-patience.md) worse, so long jobs got one store that waits.

| Option | Why not |
|---|---|
| More attempts in the S3 client | A client's call must soon learn that the store is down. Folders would not gain |
| Repeat each step | A step may take hours, and most have passed data on by the time that they fail |
| A second store for the operator's routes | The gateway reads bans, the catalog and the audit log for them through its own. Each new path could miss it |
| **One wrapper on every node, which acts only on marked requests** | Chosen. The mark travels in the context, and in a header from the command |

The minute is for each request, so a job lasts as long as it makes progress. Calls that write to the logs are left out: their callers already repeat them, and the last step of a restore holds up others.
A restore's `retryStep` stays, for the logs and the gateways. It now also ends a minute after its first failure, or its 30 attempts could each wait for the store.
