# What the manual promises since 9f9d0494

This page compares the README, the manual and the changelog's "Unreleased" section at a04eb757 with what was promised at the previous release, 9f9d0494.
It comes from reading those documents. No code was read and no cluster was run, so it says what is promised, and not what holds.

An independent review listed the promises of 9f9d0494. That *earlier list* is not in the repository, so this page restates each entry that it cites.
Its numbers up to P262 are those of [the promise check's list](../../test/promises/promises.md), in somewhat different words.
P400 to P486 were new in 9f9d0494. P600 to P665 were of work that had not yet landed: text search, bulk import, the audit log, and outlines of the feed, versioned deletes, the standby and users.
Neither list uses a number from P700 up. The promise check's P263 to P278 cover some of the new promises more briefly, and each heading below names them.

## New promises

The feed, versioned deletes, users, quotas and the standby need cluster version 38. A number in parentheses is an [open bug](../bugs/README.md) that breaks the promise.

### The change feed (see also P263 to P267, and P277)

| # | Promise | Source |
|---|---|---|
| P700 | Once its property is set, the feed has every later write a few seconds after its acknowledgement, and dropping the property deletes the feed. | docs/guide/change-feed.md, top |
| P701 | Changes come in order of `ts`, and none is ever undone. | docs/guide/change-feed.md, top |
| P702 | An `upsert` has the whole row even after a partial update, and a `delete` has the true `cause`: `delete`, `filter`, `ban`, `expiry` or `truncate` (2153). | docs/guide/change-feed.md, top |
| P703 | Each ban and lift appears with its `banId` and `digest`, and its `key` if that is known, and an `unban` is final even if it comes first. | docs/guide/change-feed.md, top |
| P704 | A `definition` comes first, and again before any row that needs a newer one. | docs/guide/change-feed.md, top |
| P705 | `changes/list` resumes from its `cursor` or a timestamp, ends a page at `limit` (1,000, up to 16,384) or about 8 MiB, and with `catchUp` says `caughtUp` on reaching `until`. | docs/guide/change-feed.md, Over REST |
| P706 | With `packVectors`, the main vector comes as base64 of little-endian 32-bit floats. | docs/guide/change-feed.md, Over REST |
| P707 | Reading the feed needs a write token or the privilege `ListChanges`. | docs/guide/change-feed.md, Over REST |
| P708 | An export made with the feed on, followed by the feed from the export's timestamp, gives the collection's rows. | docs/guide/change-feed.md, Begin from an export |
| P709 | A cursor survives failovers and renames, and is refused after a switch of its alias, by a restored copy and after a promotion. | docs/guide/change-feed.md, Limits; docs/operate/standby.md |
| P710 | A cursor older than the changes kept is refused (`ErrCursorExpired` in Go), as is every cursor once the store has had no room for some changes. | docs/guide/change-feed.md, Limits |
| P711 | Changes are kept for at most two thirds of the limit on erasure, and a deleted row's bytes leave the feed by three quarters of it. | docs/guide/change-feed.md, Limits; docs/operations.md |
| P712 | An expired row, or one of a dropped partition, gets a `delete`, a drop ends the feed with an error, and writes that a forced recovery gives up never appear. | docs/guide/change-feed.md, Limits |
| P713 | The feed's files level off at about nine eighths of the bytes written during the retention. | docs/guide/change-feed.md, Limits; docs/guarantees.md, 17 |

### Versioned deletes (see also P268, P269 and P276)

| # | Promise | Source |
|---|---|---|
| P714 | A delete at version V removes a row of version R only if V > R, or with `gte` if V ≥ R. | docs/guide/event-streams.md, Rules |
| P715 | A versioned delete of a key with no row records its version, or raises the recorded one, and an upsert then inserts the key exactly if its version is higher (2149). | docs/guide/event-streams.md, Rules |
| P716 | A delete with no version holds against every event within the horizon, so only a plain upsert lists the key again (2142, 2148, 2152). | docs/guide/event-streams.md, Rules |
| P717 | An expiry, a truncate, a dropped partition and a lifted ban count as deletes with no version. | docs/guide/event-streams.md, Rules |
| P718 | Where deletes are bans, a delete bans its keys whatever its version. | docs/guide/event-streams.md, Rules |
| P719 | pymilvus's request ID `write_condition:FIELD:OP:VALUE` and Go's `DeleteVersioned` make a versioned delete, of up to 16,384 keys and with no other filter or partition. | docs/guide/event-streams.md |
| P720 | Once a collection has had a versioned delete, its deletes' versions pass to a new collection of the same name, to a restored copy and through a switch (2152). | docs/guide/event-streams.md, Where the versions go |
| P721 | Below version 38 a new gateway refuses a versioned delete, and an old one refuses Go's `DeleteVersioned` but takes pymilvus's for a plain delete. | docs/operate/upgrades.md; docs/guide/event-streams.md |

### Users and roles (see also P270 and P274)

| # | Promise | Source |
|---|---|---|
| P722 | A user can do only what its roles are granted, `admin` has everything, and every user has `public`, which begins with nothing. | docs/operate/users.md, top, Privileges |
| P723 | A grant follows its collection through aliases and renames, ends with it, and does not pass to a restored copy or to the next holder of its name. | docs/operate/users.md, top, Differences |
| P724 | Each built-in group gives exactly the listed privileges and those of the lesser groups of its own level, and needs a grant at that level or a wider one. | docs/operate/users.md, Privileges |
| P725 | Any privilege on a collection lets a user describe it, and `All` on one database gives no power over users. | docs/operate/users.md, Privileges, Differences |
| P726 | A user who moves a name, or creates a collection under it, gains no `Delete` or `Unban` over the bans of a collection that still exists. | docs/operate/users.md, Privileges |
| P727 | Setting `tidewater.forward_takedowns_to` also needs `Query` and `Delete` on the old collection. | docs/operate/users.md, Privileges |
| P728 | A revocation or a change of password takes about 1.6 s, and no gateway, even one that was cut off, accepts a later call with the old rights. | docs/operate/users.md, Revoking |
| P729 | A gateway that reaches neither the store nor the oldest collection's shards refuses users' calls, and still serves tokens (2172). | docs/operate/users.md, Revoking |
| P730 | A call without the right has code 1400 in its `Status`, and no gRPC error (Node's `hasCollection` hides it, 2169). | docs/operate/users.md, Differences |
| P731 | A cluster takes 1,000 users, 256 roles, 4,096 grants, 4,096 memberships and passwords of 6 to 72 bytes, which it stores as bcrypt hashes. | docs/operate/users.md, Limits; docs/reference/formats.md |
| P732 | A grant on a missing collection or database, a privilege group of one's own and the other listed features are refused. | docs/operate/users.md, Differences |
| P733 | REST has the same calls for users and roles, the console and the commands take only tokens, and no backup has the users. | docs/operate/users.md, top |

### Quotas and shares (see also P275)

| # | Promise | Source |
|---|---|---|
| P734 | A user's or collection's quota of searched vectors, queries or inserted MiB holds over all gateways, and the excess is refused with code 8. | docs/operate/quotas.md, Quotas |
| P735 | Neither a quota nor a share refuses a delete or a ban, and imports count towards no quota. | docs/operate/quotas.md |
| P736 | Up to a second's worth is saved up, and after a larger call later ones are refused until it is paid for (2170). | docs/operate/quotas.md, Quotas |
| P737 | pymilvus, Java, milvus-sdk-go 2.4 and the Go client back off and retry at a quota (2171). | docs/operate/quotas.md, Quotas |
| P738 | `set_quota` needs an admin token or `ManageOwnership`, and replaces the user's whole quota, which `get_quota` shows. | docs/operate/quotas.md, Quotas |
| P739 | A rate of 0, a `min` rate, and quotas of deletes, imports, disk space and databases are refused. | docs/operate/quotas.md, Quotas |
| P740 | A gateway that is cut off from the others for 15 s allows the whole rate by itself. | docs/operate/quotas.md, Quotas |
| P741 | In a secured cluster, while another caller reads, searches of over eight vectors take turns by weight (1 to 1,000), and beyond 64 waiting at a gateway are refused with code 8. | docs/operate/quotas.md, Shares |
| P742 | An overloaded gateway still admits a caller that has less than its share. | docs/operate/quotas.md, Shares |
| P743 | The console's Usage page and its two metrics show each caller's use, and what quotas refuse. | docs/operate/quotas.md, Shares |

### The standby (see also P271 to P273)

| # | Promise | Source |
|---|---|---|
| P744 | Into an empty store, the copier says `The standby is current.`, then copies all that is sealed, users and bans included, about once a second, and resumes if it is killed. | docs/operate/standby.md, Set it up |
| P745 | A failover loses only `tidewater_standby_lag_seconds` and the 2 s or so that a write waits for its seal. | docs/operate/standby.md, Set it up |
| P746 | Erased rows leave the standby while the copier runs. | docs/operate/standby.md, Set it up |
| P747 | Without `--accept-data-loss`, `promote` changes nothing, exits with 1, and prints for each collection a time up to which the standby has every write. | docs/operate/standby.md, Fail over |
| P748 | A promotion stops the copier, and one that fails can be run again. | docs/operate/standby.md, Fail over |
| P749 | After `The primary is fenced.`, each of the primary's gateways refuses all reads and writes for good once it next reads the catalog. | docs/operate/standby.md, Fail over |
| P750 | `repeat-takedowns` applies the primary's sealed deletes, bans and lifts, prints how far they reach, fences the primary, and works after a further failover. | docs/operate/standby.md, Fail over |
| P751 | It spares and names a key that has been inserted or upserted under its name in the new cluster, and deletes one that was only edited (2150). | docs/operate/standby.md, What step 4 does not do |
| P752 | In a collection that has since taken one of the names, it deletes the rows from before that move, or in the listed cases names them. | docs/operate/standby.md, What step 4 does not do |
| P753 | It repeats no expiry or change of definition, and warns of each name that the primary has since dropped or moved. | docs/operate/standby.md, What step 4 does not do |
| P754 | After a promotion, restoring an earlier backup needs `--accept-missing-takedowns`. | docs/operate/standby.md, Fail over |
| P755 | After `promote --drill`, neither that command nor `repeat-takedowns` fences the primary. | docs/operate/standby.md, Rehearse |

### Faults, load and speed

| # | Promise | Source |
|---|---|---|
| P756 | A busy shard replaces a stalled leader in about 60 ms. | CHANGELOG.md, Changed; docs/design/log.md |
| P757 | Strong reads make one trip through the slowest leader, and neither they nor deletes wait behind a burst of inserts. | CHANGELOG.md, Changed |
| P758 | Searches are steered away from slow query nodes, leaders leave machines whose hosts steal their processor time, and the Go client prefers the quicker gateways. | CHANGELOG.md, Changed |
| P759 | A busy gateway holds a message for up to 4 ms to batch it, and hedges add at most one call in 20. | docs/design/fan-out.md |
| P760 | When queueing adds 250 ms and keeps growing, searches, gets and writes of under 100 rows are refused with code 8, and deletes are not (2120). | docs/operate/disks-and-overload.md, Past saturation |
| P761 | An overload ends when its cause does, and a slow node is not taken for one. | CHANGELOG.md, Fixed |
| P762 | A read whose reply is left unread for too long fails with `RESOURCE_EXHAUSTED`, and its connection stays open. | CHANGELOG.md, Clients |
| P763 | Writes do not stall for a starved store or the replacement of a log replica, and a leader that has lost the store hands over. | CHANGELOG.md, Fixed |
| P764 | Seals and compaction finish on a store of limited bandwidth (2185). | CHANGELOG.md, Fixed |
| P765 | Compaction runs at its long-run rate from the first minutes after a load, within a budget of 3 to 4 bytes for each written while the collection is searched. | CHANGELOG.md, Changed; docs/operate/compaction.md |
| P766 | The copying of regions is paced by the latency of searches, unless a region has no copy at all. | docs/design/handoff-and-compaction.md, Placement |
| P767 | A query node with a nearly full disk does not reload regions for ever. | CHANGELOG.md, Fixed |
| P768 | Under IP, a search finds rows that are much longer than the rest. | CHANGELOG.md, Fixed |
| P769 | `shards_num` 0 gives 4 shards up to 128 dimensions and 12 from 384, but at most a third of the stream nodes. | docs/deployment.md, The nodes |
| P770 | Within the standard limits, 10M rows on 8 vCPUs take 4,540 to 5,250 queries a second, and 5M rows of 768 dimensions on 24 vCPUs take 2,200 to 2,420. | README.md, Measured |
| P771 | The full load, on 250M to 270M rows and 256 vCPUs, has passed once for 510 s, under steady compaction and through seven faults. | README.md, Measured |

### Imports, backups and names

| # | Promise | Source |
|---|---|---|
| P772 | A folder is read in the order of its paths, with numbers by value, so part 0 comes first and `part-2` before `part-10`. | docs/guide/import.md, Files; CHANGELOG.md |
| P773 | A file that another program has made from an export has no time, and creates no collection without `--create`. | docs/guide/import.md, Export |
| P774 | An export refuses `--metric`, `--key`, `--vector` and `--auto-id` if they differ from its definition. | CHANGELOG.md, Imports |
| P775 | A Parquet file that is malformed, or past the listed limits of a footer, page or row, is refused before it exhausts the memory. | docs/guide/import.md, Limits; CHANGELOG.md |
| P776 | An import honours a takedown by a dropped collection of the same name, even one made at its last moment or under a fast clock. | docs/guide/import.md, Takedowns; CHANGELOG.md |
| P777 | Within the horizon of a restore or a bulk import, an import with auto IDs is refused, and the error gives the `--as-of` to use. | CHANGELOG.md, Imports |
| P778 | A failed bulk import names the bad row's place, and quotes no value. | docs/guide/bulk-import.md, Rules |
| P779 | A bulk import counts as a change of every key, so a condition on an earlier snapshot fails. | docs/guide/bulk-import.md, Rules |
| P780 | A bulk import takes up to 34 billion rows, and is refused for a collection with a change feed. | docs/guide/bulk-import.md, Limits |
| P781 | A backup, restore or export repeats a failed request for a minute and prints `Still trying`, but fails at once on wrong keys, a full disk or an unmounted store. | docs/operate/backup-and-restore.md, top |
| P782 | Those commands survive a lost reply, and work under a steady flow of bans. | CHANGELOG.md, Fixed |
| P783 | A failed read is never a gap, so no consent covers it and no backup lacks live rows because of it. | docs/operate/backup-and-restore.md, Gaps; CHANGELOG.md |
| P784 | A running backup or export holds back the erasure of only the files that it began with, and `erasure_stuck` shows if old files cannot be listed. | docs/operations.md, How long; CHANGELOG.md |
| P785 | Only the very bans that were lost make up for a lost file of bans. | CHANGELOG.md, Switches |
| P786 | After the old collection's drop, a plain write to its successor's own name is refused, until the horizon, for the keys that were down then. | CHANGELOG.md, Switches |
| P787 | A late copy undoes no expiry, and a switch keeps a default that the original gained and compares further vector fields. | CHANGELOG.md, Fixed, Switches |
| P788 | The script for leaving Milvus keeps every row's key, auto IDs included, and with versions skips keys that Tidewater has seen deleted or newer. | docs/guide/leaving-milvus.md |

### Clients and monitoring

| # | Promise | Source |
|---|---|---|
| P789 | A condition, a retry ID and a reason can share a request ID, and the condition is obeyed wherever it stands. | docs/guide/retries.md; CHANGELOG.md |
| P790 | The conditions of the Go client, plain gRPC and pymilvus after 2.4 get through nginx with its default settings. | docs/guide/compare-and-set.md, Behind a proxy |
| P791 | A condition on any change but an insert, upsert, delete or ban is refused. | docs/guide/compare-and-set.md, Limits |
| P792 | A failed call with a retry ID or a condition says `refused` only if it can have had no earlier attempt (2164, 2205). | docs/guide/retries.md; CHANGELOG.md |
| P793 | A proxy's copy of Go's `DeleteWhere`, `InsertNew` or `Truncate` does not apply again. | CHANGELOG.md, Fixed |
| P794 | A gateway's brief stall does not stop a new call that has a send time or a retry ID (2005). | CHANGELOG.md, Fixed; docs/design/retries.md |
| P795 | A read that would return a null vector to pymilvus up to 2.6.2 or a Go SDK is refused, as is a Node search that would return a field called `score`. | docs/compatibility.md, top |
| P796 | `Collection.search_iterator` refuses `round_decimal`, and LlamaIndex's delete of an ID with a backslash fails where it used to miss the row. | docs/compatibility.md, top; docs/sdk-faults.md |
| P797 | A hybrid search by Go SDK 2.4 is Strong, and a search within one that has no limit brings the call's limit plus its offset. | docs/compatibility.md, top; docs/guide/hybrid-search.md |
| P798 | The empty string key is shown as `""` in `bannedIds`, `changedIds`, `--list-held` and errors. | CHANGELOG.md, Clients |
| P799 | A field's fixed property, such as `dim`, cannot be dropped. | CHANGELOG.md, Fixed |
| P800 | No gateway says "collection not found" of a name that has been created again, and an insert with auto IDs that meets a drop does say so. | CHANGELOG.md, Fixed |
| P801 | A large delete that a full backlog refuses is reported as refused. | CHANGELOG.md, Fixed |
| P802 | Slow writes are logged as slow reads are, with the caller and the node that each stage waited for, and `tidewater_call_seconds` counts all calls. | docs/operate/monitoring.md, Slow queries |
| P803 | The tutorial prints what it shows, and the manual's links work in the release archive. | docs/tutorial.md; CHANGELOG.md, New |

## Earlier promises that have changed

### Weakened since 4b8d1129

These are the changes that came with the bugs numbered from 2000. Most admit a limit that was already there, or refuse a call for safety.

| # | It said | It now says | Source |
|---|---|---|---|
| P625, P147 | A bulk import outlasts a failed index node or coordinator. | It survives one failure. It fails if two index nodes die on the same rows and stay down, after four deaths on those rows, or if all the index nodes die while reading its files and stay down, whatever killed them. | docs/guide/bulk-import.md |
| P245 | Parquet files and folders import by the listed rules, and only Delta Lake and Hudi tables are refused. | A Spark stream's output is refused too, and so is Parquet past new limits of size. A folder's order has changed, so an older `--skip` is refused. | docs/guide/import.md; CHANGELOG.md |
| P41, P42 | A held or resent request can undo a takedown if it is from REST, plain gRPC or milvus-sdk-go 2.4. | pymilvus 2.4 and 2.5 are exposed too. So is milvus-sdk-go 2.4's resend after a quota. | docs/guide/retries.md; docs/operate/quotas.md |
| P110, P12 | A condition or a retry ID is obeyed, but for old pymilvus. | nginx by default drops those of pymilvus 2.4 and Java, and the metadata `if_unchanged_since`, so the write has no condition (2095). | docs/guide/compare-and-set.md |
| P45 | A new call that lists a deleted key succeeds, but for the listed cases. | A gRPC call with no send time can fail after its gateway paused. The guide had this at 9f9d0494, lost it, and has it again. | docs/guide/retries.md |
| P248, P430 | An import writes a key that was deleted before `--as-of`. | It leaves the key out if a dropped collection's clock was ahead. With three holders of a name it can undo a takedown. | docs/guide/import.md; docs/known-issues.md |
| P247 | An export creates its own collection. | A file that another program made from one does not. | docs/guide/import.md |
| P621 | A bulk import names its bad row. | It names the place, and quotes no value. | docs/guide/bulk-import.md |
| P250 | `--accept-missing-takedowns` lets a restore go on. | It does not cover a file that cannot be read, which must be deleted. | docs/operate/backup-and-restore.md |
| P51 | Erasure does not cover a file that the store refuses to delete, or the time in which a backup runs. | A file that cannot be listed is excepted too. But a backup now holds back only its own files, which is stronger. | docs/operations.md |
| P77 | The listed clients work unchanged. | The calls of P795 and P796 are refused. | docs/compatibility.md |

The known issues also gained exceptions to P5 and P7 (2164, 2205), P45 (2005), P58 (2172), P63 (2122), P71 (a bad file can end index nodes), and P72 and P74 (2120, 2121, 2166).

### Weakened between 9f9d0494 and 4b8d1129

| # | It said | It now says | Source |
|---|---|---|---|
| P72 | Deletes are never refused for processor time. | They are, beyond 1,024 in flight for each core. Bans never are. | docs/operate/disks-and-overload.md |
| P75 | A saturated gateway shares reads equally by token, and lets in three rows a read. | It admits callers below their weighted share, lets in 2.4 rows, and also refuses small writes when queues grow. | docs/operate/quotas.md; CHANGELOG.md |
| P1 | The promises assume no `force-recover --accept-data-loss`. | They also assume no promotion, after which uncopied takedowns show until they are repeated. | docs/guarantees.md |
| P51 | Erasure has nine exceptions, and logs lose a row in a couple of minutes. | There are eleven, among them a bulk import's files, a takedown's reason and a stopped standby. The feed keeps a row for up to 18 hours. | docs/operations.md |
| P116 | Only bans grow. | So does the audit log, within its retention. | docs/guarantees.md, 17 |
| P121 | An edit that may insert skips every key deleted within the horizon. | It lists the key again if the delete had a lower version. | docs/guarantees.md, 16 |
| P58 | Operators' actions and changes of schema needed no record. | They are refused if the audit log cannot be stored. | docs/operate/audit.md |
| P92, P99 | A drain or a rebalancing was not paced by searches. | It is, and can take minutes under load. | docs/operations.md; CHANGELOG.md |
| P227 | Any gateway serves an iterator's next page, but for a page that ends amid equal scores. | With Java, or pymilvus 3.0.2 and earlier, keep an iterator on one connection. | docs/guide/pages.md |
| P243 | Deletes of up to 2 KiB a shard are always taken. | A delete of up to 64 integer keys is. | docs/operate/disks-and-overload.md |
| P423 | A move of a name is refused for a few listed causes. | A lost file in its record of deletes stops it too. The check sees only the name's last 256 moves. | CHANGELOG.md; docs/guide/aliases.md |
| P434 | With auto IDs, a repeated import adds each unchanged batch once. | It goes by each row's values, leaves out a row equal to one from any file, and can be refused (P777). | docs/guide/import.md; CHANGELOG.md |
| P467 | A page at an offset that is no multiple of the limit has the recall asked for. | "Make a plain `offset` a multiple of the limit." | docs/guide/pages.md |
| P473 | A stopped gateway finishes its calls, within 5 s. | They get a second. | docs/deployment.md |
| P486 | 10M rows on 8 vCPUs take 5,500 queries a second, on a quiet host. | They take 4,540 to 5,250, on a shared one (P770). | README.md |
| P642 | No slow-query entry has a key, a vector, a filter's values or an error's text. | An entry has an `error`, and a filter's field names and JSON paths. | docs/operate/monitoring.md |
| P649 | Text search and bulk import come with version 37. | The manual names only version 38 for them. | docs/operate/upgrades.md |
| P655 | A key ends in the state of its highest version. | Not after a delete with no version, nor across a restore or a switch of a collection that has had no versioned delete. | docs/guide/event-streams.md |
| P664 | Users and roles work as in Milvus. | There is no `root`, and the guide lists further differences. | docs/operate/users.md |

### Stronger, or replaced

- P80: a collection has up to 10 vector fields, where it had one.
- P84 and P107: what needed an admin token can also be granted to a user.
- P86: tokens and certificates reload in about 2 s, with no restart.
- P133: an expired row is deleted in about 5 s. The exception for many that expire together is gone from the page, and the changelog gives no reason.
- P242: a stalled read replica stalls deletes for about 0.1 s under load, where it was 0.2 to 0.5 s.
- P420: a move of a name checks every takedown within the horizon, even from before the next holder was created.
- P482 and P484: this release supports versions 33 to 38, and old objects under `imports/` must now be deleted.

### No longer stated

The manual was [shortened by half](../reviews/review-of-the-shortened-manual.md), and many pages now link to rare cases in the journal. The changelog announces no change to the following, but a reader of the manual is no longer promised them.
The list has the omissions that this reading noticed, and may lack smaller ones. The Go client's comments, the source of P9, P238 to P241 and P471, were not read.

| # | What the manual no longer says |
|---|---|
| P23 | An idle cluster's snapshots are within 1 s of the wall clock. |
| P33 | A get through the directory of keys keeps every promise. The general promises imply it. |
| P47, P104 | A drop's takedown holds on nodes without the store, and a ban needs no store. |
| P60 | The recovery times hold on shared or busy machines, in a handover and after a bulk delete. |
| P62 | A jump of the clocks that lasts under a minute stays out of timestamps. Only an alert's remedy hints at it. |
| P64 | A query node that is cut off or paused for 10 s keeps its regions. |
| P69, P474 | A damaged file is mended or reported in 10 s, and one whose reads hang is mended. It is now "normally replaced". |
| P70 | Emptying, dropping or restoring a collection, or changing its metric, stalls no other. |
| P223, P451 | An import refuses a missing partition, and a delete in a partition fails if its key is live in `_default`. |
| P233, P234, P458 | Timestamps span the years 0 to 9999, skipped times move forward, and `st_dwithin` works across the poles. |
| P249 | Backups are numbered regardless of clocks. |
| P254, P259 to P262 | The demo takes under a minute, a release has `SHA256SUMS`, the image runs unprivileged, the chart is secured by default, and `/readyz` gives 503. |
| P255, P480 | Sealing on S3 goes on with a node or an endpoint silent, and a listing outlasts throttling. |
| P401, P402, P413 to P417, P422, P424, P425 | A copy converts or refuses what it leaves out, and the rules for canaries, restores and takedowns in a change of model or a move of a name. |
| P433, P435 to P437 | An import goes on without the store, follows an altered collection, and converts quoted numbers. |
| P448 | A fresh `tidewater-call-nonce` marks an identical call as new. |
| P460 to P462 | How iterators and deletes by filter treat expired rows, whose clock expiry uses, and that an empty string turns no property off. |
| P465, P466 | Node's query iterator throws where it would skip rows, and older search iterators cross a gap in the scores. |
| P475, P477 to P479, P481 | The bound on memory when a disk fills, the rise of a backfill's pace, turns at a saturated store, prompt counts, and commands' 10 s limit on a paused node. |
| P603, P613, P616 | The folding of accents, exact BM25 statistics with `exact` or in an iterator, and a decay's treatment of negative scores. |
| P621, P624 | A bulk import's TTL counts from its start, its counts add up, and a repeated start returns the same job. |
| P635, P637 | Rejected credentials take about 4 KB a node in a flood, and the audit log's retention counts running time. |

## What 9f9d0494 had weakened, and whether it is restored

The earlier list had these 29 entries for promises that were weaker at 9f9d0494 than at 9c5d3a5. Six are restored in part, and 23 are not.

| # | How it was weaker at 9f9d0494 | Restored? |
|---|---|---|
| P40, P201 | The README said that a takedown is gone at the default level, where it had said from every search. | No. It says "even from searches that may be 2 s stale", and a longer bound opts out. |
| P104, P130, P131 | Bans, truncates and dropped partitions hid rows only from the reads that promise 6 binds. | No. The guides omit the limit, but promise 6 and the glossary keep it. |
| P128 | A move of a name was refused, where it had deleted banned rows. | No. The check is wider, so it refuses more. |
| P127 | A failed forwarded takedown could stay in the new collection, a switch held up inserts, and there were bugs 1260 and 1261. | In part. Both bugs are fixed. The rest stands, and a late plain copy can still undo a takedown (1325). |
| P209 | A delete by filter that may be a retry was answered after 80 ms. | No. Rule 4 of the guarantees still omits this. |
| P137, P100 | Stateless gateways held a delete's reply for 50 ms. | No. |
| P45 | An insert that was held up for under 200 ms could fail. | No. The guide now says "held up", with no figure. |
| P12 | pymilvus 2.4 had no retry ID, and `insert` dropped it up to 2.6.2. | No, and nginx drops Java's. |
| P110 | Old pymilvus dropped or ignored a condition. | No, and nginx can drop one. |
| P41, P44, P117 | Java's retries could do harm (806, 568). | No. |
| P96 | A restore ignored deletes in a collection that the backed-up one had replaced. | In part. The manual no longer has the exception, and holds a row deleted under the target's name. The changelog does not say that the rule changed. |
| P114 | A release needed consent 18 hours after a delete by filter. | No. |
| P214 | `bans copy` and `sync` failed for another type of key, or while a file was lost. | No. The guide omits the failure, the changelog has no fix, and a bulk import now refuses some syncs. |
| P121 | A partial update with a condition could create a row. | No. With versions it can also list a deleted key again. |
| P102 | Small inserts could be slowed. | No. They can now be refused in an overload too. |
| P113 | Ordered pages did not overlap only at one gateway, for five minutes. | No. |
| P34 | pymilvus 2.4's query iterator was no snapshot. | No. |
| P58 | Without the store, writes needed all replicas, no stream node could restart, and a change of TTL could stop reads. | In part. A majority is enough from version 36. The other two stand. |
| P62, P133 | Expiry and some clients depended on wall clocks. | No. |
| P7 | A conditional write could end as `partial`. | No. |
| P78 | Tuning and build parameters were not checked. | No. A search now ignores build parameters too. |
| P118, P27 | A misspelt `!=` deleted nothing, with no error. | No. |
| P46, P221, P79 | A delete by `true`, a delete in a partition of a key in `_default`, and a REST search with a field `distance` failed. | No. The guide omits the second, and the changelog has no change to it. |
| P132 | An upsert with no partition had to read its keys. | No. |
| P248 | An import left out rows that it used to write. | No, by design. It now leaves out a few more. |
| P69 | Nothing looked for damage in files that nobody needs. | No. The manual drops that sentence, and the limit of 10 s with it. |
| P75 | A saturated gateway could take over a second to refuse a call. | In part. The excess is refused where it timed out, but a starved gateway still "refuses calls only after seconds" (339). |
| P100, P101 | The rate for each core had fallen. | In part. The full load has passed once under compaction, for 510 s. But the rate on 8 vCPUs is stated lower still, and a query costs what it did in ca3a802a. |
| P90, P122 | `tidewater reshard` and `tidewater audit` were dropped. | In part. The audit log is back. There is still no resharding. |

## Statements that the open bugs contradict

The page of guarantees names the known issues as its exceptions. These other pages state the behaviour with no such note.

| Page | It says | But |
|---|---|---|
| docs/operate/standby.md | Step 4 does not delete a key that has been inserted or upserted. | It deletes one that a versioned upsert inserted, and does not name it (2150). |
| docs/guide/event-streams.md | A moderator's takedown holds against every event, and versions pass to a new collection of the same name. | A switch, a restore, or a name freed by a rename can lose either (2142, 2148, 2152). |
| docs/guide/event-streams.md | An upsert above a delete's version inserts the key. | It is skipped under a successor's own name (2149). |
| docs/guide/retries.md; CHANGELOG.md | A call says `refused` only if it can have had no earlier attempt. | An applied call can say so (2164, 2205). |
| docs/operate/disks-and-overload.md | "More searches waiting" refuses searches and gets, and deletes are the last calls to be refused. | It refuses deletes in a partition or with a condition (2120), and exact searches crowd out deletes by filter (2121). |
| docs/security.md | No caller should be able to hold up others' deletes and searches. | A user who keeps changing a password can (2166). |
| docs/operate/users.md | A gateway without the store and the shards still serves tokens. | After a revocation, one without the store refuses a token's calls to the oldest collection (2172). |
| docs/operate/quotas.md | Later calls are refused until a large one is paid for, and Java backs off. | The debt binds one gateway (2170), and Java's iterators throw (2171). |
| docs/guide/change-feed.md | A delete's `cause` is `ban` for a ban. | Not for a copied ban of a string key (2153). |
| docs/operate/alerts.md | Spare nodes take over in about 10 s. | A trickle of writes can delay that for minutes (2122). |
| CHANGELOG.md | A condition is never silently lost. | nginx drops those of pymilvus 2.4 and Java (2095). |
| CHANGELOG.md | Seals finish on a store of limited bandwidth. | Not if a region takes over 60 s to download (2185), nor on a very slow folder. |
| CHANGELOG.md | A gateway's brief stall no longer stops a new call. | It can stop a relisting (2005). |

Two pages also disagree with others. docs/performance.md still calls ca3a802a the "previous release" in its tables and in two sentences, though that is now 9f9d0494.
docs/sdk-faults.md warns of a missing send time for REST and milvus-sdk-go 2.4, but not for pymilvus 2.4 and 2.5, which the guide to retries now lists.
