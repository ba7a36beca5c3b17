# A review of the standby

The reviewer wrote none of it, and followed its guide on local clusters whose cores other work kept saturated. Each scenario ran once. Those that found nothing are not in the repository.

## Finds

| Bug | What |
|---|---|
| [1780](../bugs/bug-1780-a-drill-fences-the-primary.md) | The last step of a drill fenced the live primary for good |
| [1781](../bugs/bug-1781-a-standby-has-a-name-without-its-rows.md) | Just after a switch, a promotion revived a takedown older than any time that it reported. Just after a restore, it gave an empty collection |
| [1782](../bugs/bug-1782-a-slow-round-loses-its-deltas.md) | A slow round lost its deltas, and failed rounds deleted nothing |
| [1783](../bugs/bug-1783-repeat-takedowns-deletes-resent-listings.md) | `repeat-takedowns` deleted listings that had been sent again |

`repeat-takedowns` also said nothing when an alias had moved in the lost interval, although the later takedowns then miss the collection that has it here. It now warns.

## What held

- **Definitions ahead of the rows.** With seals stopped, a partition and a collection were dropped, and a TTL was shortened and removed. None of those rows came back. An unsealed truncate was lost, as reported, and `repeat-takedowns` repeated it.
- **A rename in the lost interval.** The ban and the delete under the new name were repeated under the old.
- **Records ahead of the rows.** Eleven versioned and plain events were made while no view could be published. Sent again to the new cluster, they gave the primary's rows and versions.
- **Restores.** One that was under way stayed closed, and could be dropped. A restore of an earlier backup asked for consent to the lost interval. So did one of a collection that the standby never had, even once the new cluster had made sixteen others.
- **Bulk import.** A job that had published its view was finished by the new cluster, without the row that was deleted during it. A finished one was whole.
- **Users.** A user was copied and a dropped one was not. `repeat-takedowns` was refused to a token of the level write. A fenced primary refused a backup.
- **S3,** with `scripts/object-store.sh`, and both stores in one bucket. An erased row left the standby's data files within 25 s. A copier that was paused through the promotion stopped when it woke. The fence, the ban and the last delete all held.

## A slow link

The primary had 200,000 rows of 128 dimensions, and stored about 3 MB a second under churn. The copier wrote to memory through a limit on bandwidth. The old and the new copier ran side by side, once, for 90 to 100 s.

| Link | Requests at once | Before | After |
|---|---|---|---|
| 6 MB/s | 32 | Rounds of 27, 14, 6 and 2 s, and then current | The same |
| 3 MB/s | 32 | Rounds of about 50 s, which all succeeded | The same |
| 6 MB/s | 2 | The first round lost a base, and the rest succeeded | The same |
| 4 MB/s | 2 | One round lost a base, and the next a delta. The first copy was complete after 85 s | One round lost a base. The first copy was complete after 74 s |

The first guess was that any round longer than the 5 s for which a replaced file lasts would fail. It does not: a file is safe once its read has begun, and this collection had few more files than the copier has requests.
The last two rows imitate a larger one. So a copier catches up if its link is faster than the primary's writes, and the order of the files decides how many rounds are wasted on the way. On a slower link it never can. No run showed a copier stuck for good on a link that was fast enough, before the change or after.

## Not tried

- Any real scale. The full load rewrites tens of megabytes a second, and the lag at that rate is unknown.
- The change feed, beyond the author's tests, and a standby during a forced recovery or a rollback of the primary's store.
- Damage: the copier verifies no checksum, so it copies a damaged file as it is.
- A copier that is killed during a multipart upload to S3, whose parts may keep erased rows.

`tidewater status` calls a fenced primary settled, and does not say that it is fenced.
