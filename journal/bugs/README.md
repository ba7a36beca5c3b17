# Known bugs

An independent review of 624ed7e reproduced bugs 1 to 121. Later numbers were found while those were being fixed, and by [independent testers](../testing/testers.md). Each has a file that says
who found it, how it showed, what caused it, how it was fixed, which tests show it and what the fix cost. `make regression ONLY=N` runs its tests on a real cluster.

## Saved data is lost, or a takedown undone

| # | What happens | State |
|---|---|---|
| [1](bug-001-folder-and-store-of-different-clusters.md) | A start on an empty or foreign store deleted the logs | fixed |
| [2](bug-002-store-empty-for-a-while.md) | Views were written to a store that was empty for a while | fixed |
| [3](bug-003-backup-lacks-rows.md) | A backup or an export succeeded and lacked rows | fixed |
| [4](bug-004-upload-without-a-checksum.md) | One flipped bit in a merged delta lost its rows | fixed |
| [5](bug-005-old-disk-and-replaced-replica.md) | An old disk and a replaced replica elected a leader | fixed |
| [6](bug-006-second-force-recover.md) | A second force-recover said that nothing was lost, and lost writes | fixed |
| [7](bug-007-force-recover-without-etcd.md) | Force-recover refused, or forgot takedowns, when etcd had no majority | fixed |
| [8](bug-008-restore-erases-new-writes.md) | A restore erased rows that were written to the copy after it opened | fixed |
| [9](bug-009-restored-namesake.md) | A rollback undid a takedown made in a namesake that was itself restored | fixed |
| [10](bug-010-killed-restore-opens.md) | A killed restore opened with a deleted row | fixed |
| [11](bug-011-gap-in-an-earlier-namesake.md) | A gap in an earlier namesake's record went unreported | fixed |
| [12](bug-012-row-written-after-its-takedown.md) | A restore left out a row that was written anew after its takedown | fixed |
| [13](bug-013-newest-backup-after-a-clock-jump.md) | After a clock jump, restore took an older backup for the newest | fixed |
| [14](bug-014-auto-ids-overwrite-rows.md) | Auto IDs overwrote rows that were upserted with their keys | fixed |
| [15](bug-015-restored-collection-repeats-auto-ids.md) | A restored collection gave out IDs again | fixed |
| [16](bug-016-minus-before-a-power.md) | `-10**6` was read as plus a million | fixed |
| [17](bug-017-power-of-integers.md) | A power of integers was a float, so a delete hit the wrong large keys | fixed |
| [18](bug-018-null-json-field.md) | A negated comparison passed a null JSON field | fixed |
| [19](bug-019-rest-list-rounds-a-key.md) | A REST list with a large integer and a float deleted the wrong key | fixed |
| [20](bug-020-import-mangles-columns.md) | Import mangled UUID, binary and float16 columns | fixed |
| [95](bug-095-missing-ledger-record.md) | A missing record was taken for the end of its ledger | fixed |
| [96](bug-096-stray-404.md) | A drop behind a proxy that answered 404 was acknowledged and dropped nothing | fixed |
| [97](bug-097-retry-id-used-twice.md) | A second write with the same retry ID was acknowledged and not applied | fixed |
| [98](bug-098-damaged-upload-of-a-backup-or-record.md) | A backup, a record of takedowns or a view could be damaged on its way to the store | fixed |
| [99](bug-099-manifest-has-no-checksum.md) | A flipped bit in a manifest made a restore undo a takedown | fixed |
| [100](bug-100-two-exports-to-one-file.md) | Two exports to one path left a file that could not be read | fixed |
| [101](bug-101-suspended-gateway.md) | A gateway that woke from a suspend served a deleted row | fixed |
| [102](bug-102-division-of-a-json-number.md) | `price / 100 < 0.5` deleted rows priced 75 | fixed |
| [103](bug-103-large-numbers-rounded.md) | Integers were rounded beside a Float field, and under `% 1e3` | fixed |
| [104](bug-104-json-member-twice.md) | Filters saw the first of two JSON members with one name, and reads the last | fixed |
| [105](bug-105-half-an-emoji.md) | Two REST keys that ended in half an emoji became one | fixed |
| [106](bug-106-nil-pointer-as-zero.md) | The Go client stored a nil pointer as 0 | fixed |
| [121](bug-121-field-named-like-a-literal.md) | A field could be named `False`, and a delete by it removed every row | fixed |

## A resent or late call undoes a later one

| # | What happens | State |
|---|---|---|
| [21](bug-021-resent-upsert.md) | A resent upsert overwrote a later one | fixed |
| [22](bug-022-stale-first-attempt.md) | A stuck first attempt overwrote the next upsert | fixed |
| [23](bug-023-abandoned-delete.md) | Deletes that timed out at a paused gateway erased newer rows | fixed |
| [24](bug-024-forgotten-delete.md) | A resent delete applied twice after a bulk delete | fixed |
| [25](bug-025-resent-delete-race.md) | A resent delete erased a row inserted while it was being judged | fixed |
| [26](bug-026-retries-behind-a-proxy.md) | Behind an HTTP/2 proxy, resent calls undid later ones | fixed |
| [27](bug-027-overtaken-first-attempt.md) | A first attempt arrived after its own retry and a takedown | fixed |
| [28](bug-028-slow-link.md) | A slow link was taken for a slow clock | fixed |
| [29](bug-029-rest-insert-in-a-balancer.md) | A REST insert that waited in a load balancer undid a takedown | fixed |
| [30](bug-030-retry-across-a-change-of-the-clocks.md) | A retry got through when the log's clocks were set back or corrected | fixed |
| [31](bug-031-expired-retry-id.md) | An expired retry ID applied again after a start with a slow clock | fixed |
| [32](bug-032-identical-retries.md) | Two threads' identical retries passed each other's test | fixed |
| [33](bug-033-slow-retry.md) | A retry after five minutes undid a takedown | fixed |
| [34](bug-034-retry-across-a-restore.md) | A retry undid a takedown across a drop and a restore | fixed |
| [35](bug-035-resent-drop-after-many-drops.md) | A resent drop destroyed a new collection after 256 other drops | fixed |
| [36](bug-036-resent-drop-with-a-wrong-clock.md) | A resent drop destroyed a new collection when a gateway's clock was fast | fixed |
| [37](bug-037-applied-but-refused.md) | A write that had applied was reported as refused | fixed |
| [38](bug-038-two-node-index-drops.md) | Two Node `dropIndex` calls at once both succeeded, and one index stayed | fixed |
| [39](bug-039-async-takedown.md) | A repeated takedown by the asynchronous pymilvus client failed | fixed |
| [40](bug-040-held-request-without-a-send-time.md) | A proxy holds an insert that has no send time | shown impossible |
| [107](bug-107-clock-behind-after-a-pause.md) | A shard's timestamps stayed 4 s behind after a pause of its majority | fixed |

## Wrong answers from searches

| # | What happens | State |
|---|---|---|
| [41](bug-041-new-market.md) | The rows of a new category were not found, and the recall metric did not show it | fixed |
| [42](bug-042-near-duplicates.md) | Near-duplicates were ranked by quantisation noise | fixed |
| [43](bug-043-long-rows.md) | Recall was low under IP when a few rows were much longer than the rest | fixed |
| [44](bug-044-large-burst.md) | Rows in a very large burst were not found by their own vectors | fixed |
| [45](bug-045-vector-hash.md) | A vector made to share another's hash was returned and scored in its place | fixed |
| [46](bug-046-old-snapshot-after-an-outage.md) | Bounded queries reported an old snapshot after an outage | fixed |
| [108](bug-108-distant-clumps.md) | Rows in tight, distant clumps were not found by their own vectors | fixed |
| [109](bug-109-tiny-rows.md) | Rows with a norm of 1e-25 were accepted, and searches did not find them | fixed |

## Crashes, hangs and outages, from one fault or none

| # | What happens | State |
|---|---|---|
| [47](bug-047-many-collections.md) | Most collections never saw another view on a store with ordinary latency | fixed |
| [48](bug-048-lagging-query-node.md) | One query node that lagged stopped all inserts | fixed |
| [49](bug-049-leader-without-store.md) | A leader that could not read the store never trimmed its log | fixed |
| [50](bug-050-memory-without-store.md) | A gateway or follower with no store kept every write in memory | fixed |
| [51](bug-051-unfit-coordinator.md) | A coordinator that could not do its job kept office | fixed |
| [52](bug-052-cut-off-coordinator.md) | Without zones, a coordinator that was cut off took its peers' regions | fixed |
| [53](bug-053-mask-memory.md) | A large takedown under searches took a gateway to 15 GB | fixed |
| [54](bug-054-count-behind-a-bulk-delete.md) | Counts took 3 to 7 s behind a bulk delete | fixed |
| [55](bug-055-flood-of-large-deletes.md) | Large deletes had no backpressure: 3 GB on each stream node in 45 s | fixed |
| [56](bug-056-long-store-outage.md) | Searches failed five minutes into an outage of the store | fixed |
| [57](bug-057-silent-store-endpoint.md) | One silent S3 endpoint stopped sealing, and one stalled reply hung a starting node | fixed |
| [58](bug-058-full-disk-ends-a-meta-node.md) | A full disk ends any process that has the meta role, with all its other roles | fixed |
| [59](bug-059-log-file-with-a-bad-sector.md) | A log file that gave an I/O error was never mended | fixed |
| [60](bug-060-deletes-fill-the-log-disks.md) | Deletes that filled the log disks wedged the shard for good | fixed |
| [61](bug-061-every-replica-gone.md) | Force-recover could not bring back a shard whose machines were all gone | fixed |
| [62](bug-062-folder-under-a-new-address.md) | A folder that was restarted under a new address never rejoined | fixed |
| [63](bug-063-stray-meta-node.md) | A meta node never rejoined after a stray node had used the store | fixed |
| [64](bug-064-damage-found-by-a-gateway.md) | Damage that a gateway or an index node finds first is never mended, and stops reads or seals | fixed |
| [65](bug-065-short-or-missing-file.md) | A short or missing file is not mended, though an owner has its rows | fixed |
| [66](bug-066-rolling-restart.md) | The documented rolling restart stopped searches | fixed |
| [67](bug-067-election-after-many-retry-ids.md) | Millions of retry IDs caused election storms | fixed |
| [68](bug-068-identical-vectors.md) | Compacting identical vectors takes quadratic time, and stopped inserts for 30 s | fixed |
| [69](bug-069-many-empty-collections.md) | On two cores, about 30 empty collections of 64 shards blocked deletes and drops | fixed |
| [70](bug-070-replica-whose-peers-have-moved.md) | A replica whose peers had moved kept its old log for good | fixed |
| [110](bug-110-slow-index-node.md) | One slow index node stopped all inserts | fixed |
| [111](bug-111-two-damaged-files.md) | Two damaged files block each other's mending, and sealing stops | fixed |
| [112](bug-112-full-store.md) | A full store never drains, though every row has been deleted | fixed |
| [113](bug-113-cloned-folder.md) | A stream node on a copy of another's folder never caught up | fixed |
| [114](bug-114-long-keys.md) | Deletes of very long keys unseated leaders, and a delete by filter of rows with 8 KB keys failed | fixed |
| [115](bug-115-every-query-node-down.md) | With every query node down, searches that retry get inserts refused | fixed |
| [116](bug-116-store-rolled-back.md) | On a store that was rolled back, inserts were acknowledged though no read worked | fixed |

## One caller can stop the others, or do what it may not

| # | What happens | State |
|---|---|---|
| [71](bug-071-unread-replies.md) | A stranger who read no replies took a gateway to 4.4 GB | fixed |
| [72](bug-072-etcd-peer-port.md) | A brief flood disabled etcd's peer port for good | fixed |
| [73](bug-073-costly-remainders.md) | A read token stopped sealing with `1e308 % tiny` | fixed |
| [74](bug-074-nested-key-lists.md) | Nested key lists ran for 94 s after their caller left | fixed |
| [75](bug-075-repeated-template.md) | A search of 79 KB that repeated a template took 2 GB | fixed |
| [76](bug-076-dynamic-field-grows.md) | A dynamic field full of `<` grew sixfold after it was charged | fixed |
| [77](bug-077-flush-states.md) | About a hundred GetFlushState calls shut out new clients and drops | fixed |
| [78](bug-078-slow-readers.md) | Slow readers used up the reserve for small results | fixed |
| [79](bug-079-reply-for-nobody.md) | A reply was built for 10 s after its caller had left | fixed |
| [80](bug-080-read-token-compacts.md) | A read token could start a compaction | fixed |
| [81](bug-081-chosen-keys.md) | 7 MB of chosen keys stopped sealing | fixed |
| [82](bug-082-deep-json.md) | One row of deep JSON failed every REST read that included it | fixed |
| [83](bug-083-renewed-certificate.md) | Renewing a certificate dropped its host names | fixed |
| [84](bug-084-public-certificate.md) | Adding api.pem broke the operators' commands | fixed |

## Other broken promises

| # | What happens | State |
|---|---|---|
| [85](bug-085-large-collection-without-the-store.md) | Beyond 512 MiB, gets, exact searches and near-duplicate searches failed while the store was down | fixed |
| [86](bug-086-vector-cache-does-not-refill.md) | A collection that fitted the vector cache needed the store after a compaction | fixed |
| [87](bug-087-get-with-a-slow-store.md) | A get with a 60 s timeout failed if the store took 3 s | fixed |
| [88](bug-088-slow-query-node.md) | Beside one slow query node, most counts, limit queries and deletes by filter take 0.2 s | fixed |
| [89](bug-089-lossy-leader.md) | A lossy leader keeps its lead under large inserts | fixed |
| [90](bug-090-seventeenth-gateway.md) | A slow gateway beyond the sixteenth holds up deletes | fixed |
| [91](bug-091-brief-zone-partition.md) | After a brief zone partition a bounded query waits up to 252 ms, against the simulator's 100 | fixed |
| [92](bug-092-delete-that-matches-nothing.md) | A delete that matched nothing kept deleted bytes in the logs | fixed |
| [93](bug-093-backup-to-the-root-of-a-disk.md) | Backup and restore failed at the root of a disk | fixed |
| [94](bug-094-redefinitions.md) | A search that was overtaken by many index changes failed | fixed |
| [117](bug-117-undeletable-file-stops-erasure.md) | One file that could not be deleted stopped the erasure of others | fixed |
| [118](bug-118-bad-manifest-blocks-restore.md) | One bad manifest blocked the restore of a good backup | fixed |
| [119](bug-119-hold-expires-by-another-clock.md) | An iterator failed when the coordinator's clock was a minute ahead | fixed |
| [120](bug-120-entry-of-an-earlier-build.md) | A log of an earlier build caused panics, and no error about its version | fixed |

## Found since the review

| # | What happens | State |
|---|---|---|
| [122](bug-122-auto-ids-without-the-store.md) | Inserts with auto IDs are refused while the object store is down | fixed |
| [123](bug-123-long-outage-of-meta-nodes.md) | Counts, queries and deletes by filter timed out after minutes without the meta nodes | fixed |
| [124](bug-124-retry-into-a-new-collection.md) | A resent insert brings a row into a collection that was created anew | fixed |
| [125](bug-125-delayed-offer.md) | A delayed offer of a new identity cost a sound voter its log | fixed |
| [126](bug-126-record-of-writes-expires.md) | A restore left out a rewritten row once the record of its write had expired | fixed |
| [127](bug-127-twins-that-never-applied.md) | A thread's retry passes for a new call if its identical twin does not return in time | shown impossible |
| [128](bug-128-async-takedown-behind-a-proxy.md) | A repeated asynchronous takedown fails behind a proxy that replaces the user agent | shown impossible |
| [129](bug-129-paused-majority-after-a-force.md) | A paused majority woke after force-recover, and lost a takedown | fixed |
| [130](bug-130-reads-without-a-coordinator.md) | Reads stay refused after force-recover when etcd's majority is gone too | fixed |
| [131](bug-131-majority-cut-off-from-everything.md) | A majority that is cut off from everything goes on after force-recover | partly fixed |
| [132](bug-132-node-insert-held-up-twice.md) | A Node insert undid a takedown after two requests were held up equally | fixed |
| [133](bug-133-resent-delete-that-matched-nothing.md) | A resent delete by filter that had matched nothing erased a later insert | fixed |
| [134](bug-134-flood-from-a-stranger.md) | A stranger's flood stalled a gateway for 8 s | fixed |
| [135](bug-135-flood-with-a-token.md) | A read token's flood of calls stalled a gateway for seconds | fixed |
| [136](bug-136-tiny-rows-already-stored.md) | Under IP, tiny rows that are already stored are not found | fixed |
| [137](bug-137-honest-calls-fail-the-challenge.md) | New pymilvus writes fail the challenge, even for fresh keys | fixed |
| [138](bug-138-retry-older-than-assumed.md) | A retry that is older than the guard assumes undoes a takedown | fixed |
| [139](bug-139-backups-with-one-name.md) | A backup of an idle collection failed if it followed another closely | fixed |
| [140](bug-140-stalled-opening.md) | A copy whose opening was stalled shows a deleted row until the next replay | fixed |
| [141](bug-141-write-just-after-a-takedown.md) | A restore leaves out a row that was written just after a namesake's takedown | partly fixed |
| [142](bug-142-damaged-write-to-a-folder.md) | A write to a folder store succeeds although a bit has flipped | fixed |
| [143](bug-143-brief-rollback-of-the-store.md) | Rows are lost if the store is rolled back only while their seal is uploaded | fixed |
| [144](bug-144-auto-ids-without-query-nodes.md) | A gateway's first insert with auto IDs needs the query nodes | fixed |
| [145](bug-145-every-gateway-without-the-store.md) | Reads stopped after 1 GiB or five and a half minutes of writes when every gateway lacked the store | fixed |
| [146](bug-146-delete-by-filter-outlives-its-retry.md) | The first attempt at a delete by filter outlived its retry, and erased a later insert | partly fixed |
| [147](bug-147-election-during-a-large-insert.md) | An insert of 60 MB now and then caused an election | fixed |
| [148](bug-148-identical-calls-from-several-threads.md) | Identical honest calls from several threads of one pymilvus client fail | partly fixed |
| [149](bug-149-order-of-write-and-takedown-unrecorded.md) | A restore leaves out a relisted row if its order after the takedown could not be recorded | fixed |
| [150](bug-150-store-put-back-just-before-a-view.md) | Rows are lost if the store is swapped just before a view's put, and the query nodes then restart | fixed |
| [151](bug-151-query-node-with-slow-reads.md) | Counts and queries with a limit wait 0.25 s for a query node whose reads are slow but whose link is not | fixed |
| [152](bug-152-saturated-store-after-a-pause.md) | After a pause of the store, reads of vectors keep it saturated, and nearly all of them fail | fixed |
| [153](bug-153-resets-from-many-connections.md) | Calls that were reset from 900 connections delayed an honest client for seconds | fixed |
| [154](bug-154-retry-across-a-gap.md) | An old retry undoes a takedown that is missing from the record of last writes | shown impossible |
| [155](bug-155-relisting-that-cannot-be-challenged.md) | A relisting fails if its caller cannot answer a challenge | partly fixed |
| [156](bug-156-full-bucket-of-narrow-rows.md) | A bucket at its quota may have no room to seal the deletes that would empty it | tried and failed |
| [157](bug-157-first-count-after-a-bulk-delete.md) | The first counts after a bulk delete can wait over a second | fixed |
| [158](bug-158-unbounded-compaction.md) | A region that cannot be compacted grows without a bound | fixed |
| [159](bug-159-renewal-replaced-the-authority.md) | `tidewater certs` replaced a lost authority, and took hosts that no client could match | fixed |
| [160](bug-160-any-certificate-made-a-member.md) | Any client certificate from an authority in ca.pem made a member | fixed |
| [161](bug-161-node-iterator-with-a-failed-page.md) | The Node SDK's iterator ends as if it were complete when a page fails | fixed |
| [162](bug-162-node-iterator-under-inserts.md) | The Node SDK's iterator stops early if rows are inserted meanwhile | partly fixed |
| [163](bug-163-records-lost-as-a-copy-opens.md) | A restored copy never serves reads if its takedown records are lost as it opens | fixed |
| [164](bug-164-undeletable-file-of-a-dropped-collection.md) | One file that could not be deleted kept every dropped collection in the store | fixed |
| [165](bug-165-damaged-copy-of-the-last-writes.md) | A damaged local copy of the record of last writes forgot takedowns | fixed |
| [166](bug-166-failed-merge-stops-later-merges.md) | One merge that could not finish stopped all merges of the record of last writes | fixed |
| [167](bug-167-failed-seals-repeat-their-takedowns.md) | Failed seals store the same takedowns again at every attempt | fixed |
| [168](bug-168-damage-found-during-a-compaction.md) | Rows are missed if they are sealed while a region is compacted and found damaged | fixed |
| [169](bug-169-write-during-a-drop.md) | A write that raced a drop was refused as unavailable, and not as not found | fixed |
| [170](bug-170-scalar-indexes-hold-up-seals.md) | One search's scalar indexes held up a collection's seals | fixed |
| [171](bug-171-handshakes-from-strangers.md) | Strangers' TLS handshakes, and their chunked bodies, stalled a node | fixed |
| [172](bug-172-idle-strangers-between-nodes.md) | Idle strangers kept nodes from connecting to each other | fixed |
| [173](bug-173-metrics-delayed-takedowns.md) | A read token's requests for metrics delayed takedowns | fixed |
| [174](bug-174-one-token-shut-out-another.md) | A flood with one token had another's calls refused, and its connections closed | fixed |
| [175](bug-175-failed-etcd-members-leaked.md) | A recurring fatal error of etcd leaked without a bound | fixed |
| [176](bug-176-searches-beside-a-backfill.md) | A paced backfill can still push searches and small writes past their limits | open |
| [177](bug-177-restore-after-a-forced-recovery.md) | A restore gave no warning of the deletes that force-recover had given up | fixed |
| [178](bug-178-other-errors-of-a-log-file.md) | A log file that gave an error other than an I/O error was never mended | fixed |
| [179](bug-179-inheriting-holds-every-copy.md) | A new collection held every earlier shard's record of last writes at once | fixed |
| [180](bug-180-damaged-merge-replaces-its-inputs.md) | A merged run that the local disk had damaged replaced its good inputs | fixed |
| [181](bug-181-node-search-iterator.md) | The Node SDK's search iterator ends with no rows and no exception when its page is refused | fixed |
| [182](bug-182-unreadable-logs-were-replaced.md) | Log files that were only unreadable were replaced, although they held the only copies of writes | fixed |
| [183](bug-183-read-is-hedged-only-once.md) | A read waits for a silent owner although the other owner has come back | fixed |
| [184](bug-184-failover-on-slow-disks.md) | A failover takes over 1.5 s while every disk is slow | partly fixed |
| [185](bug-185-force-recover-trusts-an-old-lease.md) | Force-recover leaves etcd without a majority while the node's lease has yet to run out | fixed |
| [186](bug-186-new-collection-taken-for-a-lost-one.md) | After a rollback of the store, a new collection with a lost one's ID and name was taken for it | fixed |
| [187](bug-187-tags-from-a-gateway-that-lacks-cells.md) | A gateway that could not read a region's centroids put rows where searches might not look | fixed |
| [188](bug-188-revert-to-a-damaged-file.md) | Undoing a view can give up the only sound copy of a damaged file | fixed |
| [189](bug-189-folder-that-cannot-be-listed.md) | A replica whose folder could not be listed was never replaced | fixed |
| [190](bug-190-reads-of-a-busy-store-share-one-queue.md) | One caller's reads of a saturated store can shut out another's | fixed |
| [191](bug-191-lost-write-overruled-a-takedown.md) | A write that force-recover had given up overruled a takedown in a restore | fixed |
| [192](bug-192-forgotten-copy-removed-live-rows.md) | A copy that a rollback had lost removed live rows from every later backup | fixed |
| [193](bug-193-vectors-on-a-disk-that-fills-at-once.md) | A query node whose disk fills at once cannot give up its spare vectors | fixed |
| [194](bug-194-drop-with-replicas-that-panic.md) | A collection whose log replicas panic at every start cannot be dropped | fixed |
| [195](bug-195-quick-retry-of-a-delete-by-filter.md) | A delete by filter misses a retry that ends within 200 ms | partly fixed |
| [196](bug-196-recall-after-a-class-becomes-harder.md) | Recall stays low for thousands of searches after a settled class becomes harder | fixed |
| [292](bug-292-axes-learnt-from-copies.md) | Axes learnt from copies of one vector lose other rows' neighbours | fixed |
| [299](bug-299-principal-axes-lose-recall.md) | Short codes on principal axes lose neighbours that match off those axes | fixed |
| [197](bug-197-read-falls-back-on-a-released-view.md) | A slow read fell back on a view that its gateway had released, and was refused | fixed |
| [198](bug-198-no-service-on-saturated-cores.md) | With very small seals on saturated cores, sealing falls behind the writes and every call slows | fixed |
| [199](bug-199-node-strong-search.md) | A Node search that named Strong by its enum was served at the collection's level | fixed |
| [200](bug-200-node-get-of-no-keys.md) | A Node get of no keys returned every row | fixed |
| [207](bug-207-retry-that-overtakes-a-delete-by-filter.md) | A retry that overtakes a delete by filter does not protect a row that was written meanwhile | fixed |
| [202](bug-202-retry-id-dropped-the-send-time.md) | A retry ID switched off the check of a write's send time | fixed |
| [203](bug-203-retry-restarted-by-a-new-schema.md) | A retry into a collection that was created anew became a new call, and undid a takedown | fixed |
| [204](bug-204-own-client-sent-no-time.md) | The Go client's DeleteWhere and Drop had no send time | fixed |
| [205](bug-205-calls-older-than-65-seconds.md) | A Node retry or a dated REST insert that was over 65 s old undid a later write | fixed |
| [206](bug-206-retry-id-of-a-lost-attempt.md) | A pymilvus retry with a retry ID undid a takedown if its first attempt had been lost | fixed |
| [208](bug-208-stuck-attempt-of-a-failed-call.md) | A stuck attempt of a Node call, or of one with a retry ID, replaced a write made after the call had failed | fixed |
| [214](bug-214-delete-by-filter-held-before-its-scan.md) | A delete by filter that was held before its scan erased a row listed after its retry | fixed |
| [219](bug-219-customized-read-had-no-bound.md) | A Customized read with no timestamp had no bound on its staleness | fixed |
| [201](bug-201-takedown-after-an-undone-drop.md) | A restore undid a takedown made in a collection whose drop a rollback had undone | fixed |
| [220](bug-220-send-time-after-clocks-are-set-back.md) | After the clocks were set back, a held REST insert with a right send time undid a takedown | fixed |
| [221](bug-221-send-time-against-slow-clocks.md) | A REST insert's delay is underestimated while the gateway's and the log's clocks are both slow | fixed |
| [209](bug-209-late-batch-of-an-import.md) | A late batch of an import undid a takedown | fixed |
| [210](bug-210-retry-id-across-an-upgrade.md) | A write with a retry ID applied twice across the upgrade from 624ed7e | fixed |
| [235](bug-235-retry-id-across-a-recovery.md) | A write with a retry ID applied twice across a restore, a new collection or a forced recovery | fixed |
| [211](bug-211-import-of-wide-deltas.md) | Import stored wrong numbers from a 32-bit column that DuckDB had delta-encoded | fixed |
| [212](bug-212-bad-folder-stops-other-repairs.md) | One bad folder stopped the repair of its node's other shards | fixed |
| [213](bug-213-iterator-after-a-paused-gateway.md) | An iterator fails after its gateway has been paused or cut off for a few seconds | fixed |
| [215](bug-215-import-overwrote-auto-ids.md) | An import overwrote rows that were inserted with auto IDs while it ran | fixed |
| [216](bug-216-failback-lost-a-row-silently.md) | A restore from another cluster left out live rows, and said that they were deleted since | fixed |
| [217](bug-217-original-in-another-cluster-ignored.md) | A restore of a copy ignores the takedowns of its original in another cluster | fixed |
| [218](bug-218-order-of-changes-in-two-clusters.md) | A restore leaves out a row that was listed again in one cluster after its takedown in another | fixed |
| [238](bug-238-relisting-beside-a-slow-gateway.md) | A slow gateway delays the relistings of other gateways' clients | fixed |
| [239](bug-239-iterator-beside-a-slow-gateway.md) | A slow gateway delays the first page of every iterator on the other gateways | fixed |
| [240](bug-240-bulk-lane-after-a-healed-cut.md) | Counts wait for over a second if a query node is lost just after another's cut has healed | fixed |
| [237](bug-237-drain-runs-ahead-of-the-log.md) | A drain replaced all of a shard's members in the catalog before its log had moved | fixed |
| [230](bug-230-drop-with-a-leader-that-lacks-the-store.md) | A drop never ended while a shard's leader alone lacked the object store | fixed |
| [231](bug-231-leader-without-the-store-keeps-its-members.md) | A leader that alone lacks the object store never changes its shard's members | fixed |
| [232](bug-232-cut-off-stream-node-is-ready.md) | A stream node that was cut off from its peers said that it was ready | partly fixed |
| [233](bug-233-gateway-with-an-outdated-catalog-is-ready.md) | A gateway with an outdated catalog refused every call and said that it was ready | partly fixed |
| [234](bug-234-gateway-without-query-nodes-is-ready.md) | A gateway that is cut off from the query nodes says that it is ready | fixed |
| [255](bug-255-drain-without-word-from-the-leader.md) | A drain stalled while the coordinator could not reach the shard's leader | fixed |
| [256](bug-256-successor-without-the-store.md) | A spare that lacks the object store is chosen as a successor, and never joins | fixed |
| [257](bug-257-stream-node-cut-off-from-its-leader-is-ready.md) | A stream node that is cut off from its leader alone, or in one direction, says that it is ready | fixed |
| [258](bug-258-gateway-that-lacks-a-new-collection-is-ready.md) | A gateway without the object store refuses a new collection's calls, and says that it is ready | fixed |
| [245](bug-245-second-import-overwrote-auto-ids.md) | A second import overwrote rows that had been inserted with auto IDs since the first | fixed |
| [241](bug-241-prompt-retry-across-an-upgrade.md) | A pymilvus delete that was resent across the upgrade from 624ed7e erased a later listing | fixed |
| [242](bug-242-files-of-a-role-given-up.md) | A node that was restarted without the stream or query role kept deleted rows' bytes for ever | fixed |
| [243](bug-243-needed-log-without-the-stream-role.md) | A log that may still be needed keeps deleted rows on a node without the stream role | fixed |
| [222](bug-222-takedown-of-a-key-with-a-backslash.md) | A takedown of a live key with a backslash was confirmed and removed nothing | fixed |
| [223](bug-223-key-that-looks-like-a-filter.md) | An id that an SDK does not escape can name other rows | partly fixed |
| [224](bug-224-iterator-after-a-key-with-a-backslash.md) | An iterator repeated or skipped rows after a key with a backslash | fixed |
| [225](bug-225-node-template-truncates-fractions.md) | The Node SDK truncates the fractions in a template's list that begins with an integer | shown impossible |
| [226](bug-226-takedown-by-a-former-name-of-the-key.md) | A takedown by a cached name of the key was confirmed and removed nothing | partly fixed |
| [227](bug-227-async-delete-gave-no-outcome.md) | A failed delete of AsyncMilvusClient gave no outcome | fixed |
| [228](bug-228-resent-create-or-load.md) | A resent create or load undid a later drop or release | fixed |
| [229](bug-229-resent-create-index.md) | A create_index that pymilvus resends undoes a later drop_index | fixed |
| [236](bug-236-former-key-that-is-now-a-field.md) | A takedown by a cached name of the key can act on a field of that name | tried and failed |
| [249](bug-249-equally-late-node-retries.md) | The second of two Node retries that were equally late, by over 65 s, undid a takedown | fixed |
| [250](bug-250-own-client-on-a-slow-link.md) | An insert by the Go client undid a takedown once its link had been slow for 2 s | fixed |
| [251](bug-251-stuck-node-attempt-answers-a-challenge.md) | One stuck attempt of a failed Node call can pass for the answer to another's challenge | fixed |
| [252](bug-252-slow-clock-was-challenged.md) | A client with a slow clock had its new calls challenged, and some failed | fixed |
| [259](bug-259-node-restart-at-another-gateway.md) | A Node insert that restarts for a new schema, at another gateway, can undo a takedown | fixed |
| [260](bug-260-delete-by-filter-stopped-by-another.md) | A new delete by filter gives up half done when another caller's identical delete ends | open |
| [244](bug-244-older-foreign-backup-removed-live-rows.md) | An older backup from another cluster removed live rows from every later restore | fixed |
| [246](bug-246-lost-write-overrules-a-takedown.md) | A write that a rollback lost overrules a takedown in a restore | fixed |
| [247](bug-247-backup-made-during-an-undone-rollback.md) | A restore undoes a takedown after machines are rolled back and then forward | fixed |
| [248](bug-248-lost-copy-after-a-second-rollback.md) | A lost test copy's old deletes remove live rows after a second rollback | fixed |
| [253](bug-253-lost-copy-in-another-cluster.md) | A copy that a rollback had lost removed live rows from a restore in another cluster | partly fixed |
| [254](bug-254-undone-drop-in-another-cluster.md) | A restore in another cluster does not warn of a copy whose drop a rollback undid | fixed |
| [261](bug-261-load-refused-beside-a-create-index.md) | A new load was refused if a create_index ran beside it | fixed |
| [262](bug-262-own-client-with-a-slow-clock.md) | The Go client's writes fail while its clock is about 30 s slow | fixed |
| [263](bug-263-escaped-cursor-was-refused.md) | A correctly escaped page of a plain gRPC client's iterator was refused | fixed |
| [264](bug-264-undone-backup-loses-a-relisting.md) | After a rollback of whole machines, a restore can leave out a row that was listed again | fixed |
| [265](bug-265-async-takedown-after-a-clock-step.md) | After a client's clock is set back, its takedowns with a retry ID and `_async=True` can fail | open |
| [266](bug-266-lost-copy-and-a-restored-collection.md) | A copy that a rollback had lost removes live rows from a restored collection's backup, in another cluster | fixed |
| [270](bug-270-failed-read-after-a-rollback.md) | One failed read in the first backup after a rollback let a restore undo a takedown | fixed |
| [271](bug-271-kept-log-and-a-rolled-back-store.md) | A node without the stream role accepted a rolled-back store, and deleted a log with acknowledged rows | fixed |
| [272](bug-272-pasted-keys-of-unlisted-sdks.md) | A takedown of a key with a backslash missed its row in any SDK but three | fixed |
| [273](bug-273-vectors-of-uneven-length.md) | An SDK joins vectors of wrong lengths, and they are stored shifted | shown impossible |
| [274](bug-274-compaction-leaves-one-copy.md) | A compaction during a brief fault replaced two copies of a region with one | fixed |
| [275](bug-275-delete-by-a-misspelt-field.md) | A delete by a misspelt dynamic field removed every row | fixed |
| [276](bug-276-older-pymilvus-could-not-read.md) | pymilvus up to 2.6.2 failed every query | fixed |
| [267](bug-267-go-client-with-auto-ids.md) | The Go client stored every new row of a collection with auto IDs under the key 0 | fixed |
| [268](bug-268-go-client-nested-bytes.md) | The Go client stored a dynamic field's bytes in base64 | fixed |
| [269](bug-269-skip-on-a-changed-file.md) | An import that was resumed on an edited file skipped rows | fixed |
| [277](bug-277-notices-of-dropped-collections.md) | etcd kept a key for every dropped collection, until no node could start | fixed |
| [278](bug-278-damaged-parquet.md) | A damaged Parquet file stored wrong values, lost rows or exhausted memory | fixed |
| [279](bug-279-column-in-other-capitals.md) | A column `Price` left the field `price` null | fixed |
| [280](bug-280-pages-of-equal-scores.md) | Pages of a search repeated and skipped sealed rows with equal scores | fixed |
| [281](bug-281-catalog-never-pruned.md) | Every version of the catalog was kept twice, for ever | fixed |
| [282](bug-282-retry-in-the-same-entry.md) | A retry that shared a log entry with its first attempt was applied too | fixed |
| [283](bug-283-retries-of-unlisted-sdks.md) | A retry by any SDK but three undid takedowns and later writes | fixed |
| [284](bug-284-slow-node-clock-at-a-new-gateway.md) | A Node client with a slow clock had a new insert refused by a gateway that had not seen it | fixed |
| [302](bug-302-stored-put-reported-as-lost.md) | A conditional put that was stored could be reported as lost to another writer | fixed |
| [293](bug-293-raised-horizon.md) | Raising the horizon let in a request whose takedown had expired | fixed |
| [294](bug-294-expiry-by-an-old-horizon.md) | A paused replica expired deletes by a horizon that had been raised | fixed |
| [295](bug-295-paused-listing-of-tombstones.md) | A publisher that was paused in a listing won a pruned number | fixed |
| [296](bug-296-import-resumed-into-another-collection.md) | An import that was resumed into another collection left out its first rows | fixed |
| [297](bug-297-catalog-summaries-grow.md) | The catalog's summaries grew for ever | fixed |
| [298](bug-298-retry-after-another-threads-challenge.md) | A retry replaced a relisting once another thread had passed a challenge | fixed |
| [301](bug-301-relisted-key-slows-batches.md) | One relisted key slows every pymilvus batch that holds it | open |
| [303](bug-303-banned-keys-of-a-partly-applied-call.md) | A ban that stopped a partly applied call did not list its keys | fixed |
| [285](bug-285-bans-as-a-copy-opens.md) | A ban made just before a restored collection opened might never reach it | fixed |
| [286](bug-286-resume-with-banned-strings.md) | A stuck restore with string keys could not be resumed after a ban | fixed |
| [287](bug-287-release-ignores-gaps.md) | A release of held rows undid takedowns that it could not read | fixed |
| [288](bug-288-replay-until-and-stalled-bans.md) | `--replay-until` brought back a banned row while its collection was stalled | fixed |
| [289](bug-289-place-without-its-bans.md) | A restore from a place that had lost `bans/` had no bans, and said nothing | fixed |
| [290](bug-290-damaged-manifest-of-another-cluster.md) | A damaged manifest hid another cluster's takedowns | fixed |
| [291](bug-291-copy-under-its-originals-name.md) | A copy restored under its original's name undid a later namesake's takedowns | fixed |
| [300](bug-300-second-restore-after-staging-bans.md) | After a staging copy was emptied by bans, a second restore succeeded with no rows | fixed |
| [304](bug-304-a-load-shuts-out-new-listings.md) | Under the limit on inserts, a load shut out new listings | fixed |
| [305](bug-305-recall-of-a-rare-kind-of-vector.md) | A rare kind of query that differs only in its vector can miss its recall | fixed |
| [306](bug-306-commands-at-a-gateway-without-etcd.md) | Operators' commands found no gateway at one that had not reached etcd | fixed |
| [307](bug-307-grouped-search-came-back-short.md) | A grouped search that returned vectors could come back a group short | fixed |
| [308](bug-308-a-writer-answers-for-the-store.md) | In a bulk load, a view could be published with a file that the store had lost | fixed |
| [309](bug-309-starved-read-replica-delays-strong-reads.md) | A read replica that is starved of CPU delays stateless gateways' strong reads | open |
| [316](bug-316-shape-near-the-antipode.md) | `st_dwithin` passed a shape on the far side of the globe | fixed |
| [317](bug-317-imported-wkb.md) | An imported geometry could not be read back from an export | fixed |
| [318](bug-318-import-changed-values.md) | An import changed text and dropped a column in silence | fixed |
| [319](bug-319-edges-of-pages.md) | Facets and orders misread huge JSON numbers, and an iterator could start from an expired row | fixed |
| [320](bug-320-suspended-stateless-gateway-undoes-a-takedown.md) | An insert that a suspended stateless gateway held could undo a takedown | fixed |
| [322](bug-322-first-write-through-a-stateless-gateway-refused.md) | A stateless gateway could refuse a new collection's first write after 5 s | fixed |
| [321](bug-321-quiet-log-keeps-a-deleted-row.md) | A log that had quiesced could keep a deleted row on disk | fixed |
| [323](bug-323-quiet-shard-ignores-a-lost-disk.md) | A shard that had quiesced never mended a replica that lost its disk | fixed |
| [310](bug-310-retry-after-a-drop-and-a-rename.md) | A retry undid a takedown once a dropped collection's name had passed to another | fixed |
| [311](bug-311-restores-across-names-that-moved.md) | Restores missed takedowns and bans that were made under a name which had moved | fixed |
| [312](bug-312-fingerprints-depended-on-the-schema.md) | A retry was not recognised after a field was added or an alias was switched | fixed |
| [313](bug-313-dropped-partition-not-forwarded.md) | A dropped partition's rows came back at a change of model | fixed |
| [314](bug-314-imported-bans-and-aliases.md) | Imported and synced bans did not follow an alias | fixed |
| [315](bug-315-old-version-over-an-expired-row.md) | An older version brought back an expired row | fixed |
| [325](bug-325-long-reads-leak-their-slots.md) | Reads from the store leaked a query node's slots for long reads | fixed |
| [326](bug-326-quiet-replica-outlives-its-place.md) | A quiet replica that had been replaced kept its log | fixed |
| [327](bug-327-idle-collection-keeps-a-gateway-ready.md) | An idle collection kept a gateway ready while it was cut off | fixed |
| [324](bug-324-recall-of-blended-queries.md) | Rare queries that blend several rows can miss their recall | fixed |
| [328](bug-328-restore-before-its-logs-are-up.md) | A restore gave up if its new logs were slow to start | fixed |

## Found in 9c5d3a5

The IDs are those that the independent tests gave their finds, and are in the cases' names.

| # | IDs | What happens | State |
|---|---|---|---|
| [329](bug-329-backfill-pymilvus-before-3-0.md) | K5 | A backfill by pymilvus before 3.0.5, which drops `write_condition`, revives deleted rows | fixed |
| [330](bug-330-row-whose-collection-ttl-seconds.md) | K3 | A row whose `collection.ttl.seconds` ends during a backfill shows again at the switch | fixed |
| [331](bug-331-just-after-switch-delete-filter.md) | K1 | Just after a switch, a delete by filter misses a row that is being copied, or judges its old version | fixed |
| [332](bug-332-recall-of-broad-categories.md) |  | The queries about a broad category miss their recall | fixed |
| [333](bug-333-row-renewed-at-last-moment.md) | K2 | A row that is renewed at its last moment is lost in a change of model | fixed |
| [334](bug-334-write-taken-for-a-copy.md) |  | A write after a change of model could make its row expire at once | fixed |
| [335](bug-335-calls-restart-between-busy-replicas.md) |  | A stateless gateway gave up calls that its busy replicas would have answered | fixed |
| [336](bug-336-audit-of-an-alias-missed-a-takedown.md) |  | The audit of an alias could leave out a takedown | fixed |
| [337](bug-337-erasure-recorded-early.md) |  | The audit log could date an erasure before it had happened | fixed |
| [338](bug-338-repeated-takedown-has-no-record.md) |  | A delete that looks like a retry and finds no row leaves no audit record | fixed |
| [339](bug-339-convoy-on-the-growing-index.md) |  | On a starved gateway, searches formed a convoy at the growing rows' index | open |
| [340](bug-340-test-reads-sustain-an-overload.md) |  | With many gateways, their tests of themselves turn a brief overload into a lasting one | fixed |
| [341](bug-341-skipped-cells-inflate-searches.md) |  | In an overload, nodes of one core lose recall, and every search then becomes exhaustive | fixed |
| [342](bug-342-nprobe-runs-away.md) |  | A gateway's searches run away to ten times the cells | fixed |
| [343](bug-343-hybrid-search-called-too-large.md) |  | A hybrid search of ten rows was refused as too large | fixed |
| [344](bug-344-combining-marks-split-words.md) |  | A combining mark split its word | fixed |
| [345](bug-345-index-name-ambiguous.md) |  | An index on a JSON path could not be dropped by its own name | fixed |
| [346](bug-346-retry-deletes-an-imported-row.md) |  | A retry of an earlier delete removed a row that a bulk import had added | fixed |
| [347](bug-347-a-stream-nodes-fault-overloads-the-others.md) |  | At the full load, a stream node's fault overloads the others | fixed |
| [348](bug-348-read-before-new-logs-are-up.md) |  | A read gave up on a new collection whose logs were slow to start | fixed |
| [349](bug-349-mixed-traffic-stops-inserts.md) |  | At full size, mixed traffic made nearly every insert time out | fixed |
| [350](bug-350-data-race-in-the-go-client.md) |  | The Go client had a data race when opening a collection was slow | fixed |
| [351](bug-351-write-acts-on-an-outdated-copy.md) |  | Just after a change of model, a write acted on a row's earlier version | fixed |
| [352](bug-352-renewal-across-a-switch.md) |  | A renewal whose copy spanned both its old expiry and the switch was lost | fixed |
| [353](bug-353-replicas-stall-at-a-view.md) |  | At full size, a read replica stalled for up to two seconds at some views | fixed |
| [355](bug-355-copies-beyond-a-guessed-ceiling.md) |  | A guessed ceiling could leave out the copies with the lowest keys | fixed |
| [356](bug-356-compaction-debt-rises.md) |  | Compaction's debt counted regions that were not due, and a new coordinator made half the collection due | fixed |
| [357](bug-357-scan-returns-a-replaced-row.md) |  | A query that chose its keys first could return the sealed version of a replaced row | fixed |
| [358](bug-358-calls-in-flight-at-a-stop.md) |  | A gateway that was stopped politely failed its calls in flight | fixed |
| [359](bug-359-retry-id-across-a-restart.md) |  | A write with a retry ID can be stopped after the whole cluster restarts | open |
| [360](bug-360-no-loan-of-a-damaged-region.md) |  | A query node did not borrow a region whose file was damaged | fixed |
| [401](bug-401-write-under-an-old-definition.md) | L3, L4, L9, M4, M8, M15 | A gateway that missed a change writes and deletes by the old definition | fixed |
| [402](bug-402-during-alias-switch-strong-read.md) | M1 | During an alias switch, a strong read can return a taken-down row | fixed |
| [403](bug-403-lift-acknowledged-during-alias-switch.md) | M12 | A lift that is acknowledged during an alias switch is lost | fixed |
| [404](bug-404-raising-ending-ttl-revives-rows.md) | M14 | Raising or ending a TTL revives rows that had just expired | fixed |
| [405](bug-405-import-goes-on-into-old.md) | O2 | An import goes on into the old collection after a switch or rename | fixed |
| [406](bug-406-import-stores-added-field-default.md) | O19 | An import stores an added field's default in place of the file's value | fixed |
| [407](bug-407-refused-rename-deletes-rows.md) | M5 | A refused rename or alias call has already deleted and banned rows | fixed |
| [408](bug-408-java-loses-an-added-field.md) | C1 | Java's writes lost a field that had been added | fixed |
| [409](bug-409-node-edit-of-an-added-field.md) | C9 | Node's edits of an added field kept failing | fixed |
| [410](bug-410-own-client-with-an-outdated-key-name.md) | C3 | The Go client confirmed a takedown that deleted nothing | fixed |
| [411](bug-411-iterator-across-a-change.md) | C4, A10 | Iterators ended silently when their name, metric or fields changed | fixed |
| [412](bug-412-retry-undoes-later-write-if.md) | C10 | A retry undoes a later write if the collection was altered in between | fixed |
| [413](bug-413-write-applied-called-refused-if.md) | C14 | A write that applied is called refused if the collection was altered before its retry | fixed |
| [414](bug-414-bans-leak-into-an-old-name.md) | O11 | A renamed collection's bans and lifts leak into its old name, which can empty a live collection | fixed |
| [415](bug-415-write-condition-revives-deleted-key.md) | M10 | `write_condition` revives a deleted key after a renamed collection is made anew | fixed |
| [416](bug-416-restore-misses-bans-after-a-rename.md) | O14 | A restore in another cluster lacks the bans that were made after a rename | fixed |
| [417](bug-417-first-backup-after-alias-switch.md) | O17 | The first backup after an alias switch copies no deletes | fixed |
| [418](bug-418-restore-of-an-alias-is-stale.md) | O1 | `restore ALIAS` can take a stale backup for the newest | fixed |
| [419](bug-419-restore-holds-rows-after-a-rename.md) | O15 | After a rename, a restore holds live rows, and releases are refused | fixed |
| [420](bug-420-delete-replay-until-undid-returns.md) | O16 | A delete that `--replay-until` undid returns when a later backup is restored in another cluster | fixed |
| [421](bug-421-restore-expires-live-rows-old.md) | O6 | A restore expires live rows by an old TTL, and counts them as restored | fixed |
| [422](bug-422-restore-ends-forwarding-takedowns.md) | O7 | A restore ends the forwarding of takedowns | fixed |
| [423](bug-423-restore-turns-deletes-bans-off.md) | K10 | A restore turns `deletes_are_bans` off | fixed |
| [424](bug-424-bans-bind-wrong-keys-after.md) | K10 | Bans bind the wrong keys after the key's type changes | fixed |
| [425](bug-425-hidden-name-spoils-a-backup.md) | O3 | A dynamic field with a hidden field's name makes a backup impossible to restore | fixed |
| [426](bug-426-large-row-spoils-a-backup.md) | O12 | A row of over about 48 MiB makes a backup impossible to restore | fixed |
| [427](bug-427-release-undoes-delete-ban-filter.md) | K12 | A release undoes a delete or ban by filter, or a truncate | fixed |
| [428](bug-428-after-forced-recovery-dropped-partition.md) | O18 | After a forced recovery, a dropped partition's rows return and cannot be dropped again | fixed |
| [429](bug-429-operators-commands-fail-hang-when.md) | O21 | Operators' commands fail or hang when another gateway fails | fixed |
| [430](bug-430-short-fault-late-restore-fails.md) | K23 | A short fault late in a restore fails it | fixed |
| [431](bug-431-one-held-row-dropped-partition.md) | O8 | One held row of a dropped partition blocks a release | fixed |
| [432](bug-432-exports-imported-together-store-their.md) | O4 | Exports that are imported together store their hidden columns as dynamic fields | fixed |
| [433](bug-433-import-create-works-only-default.md) | O5 | `import --create` works only in the default database | fixed |
| [434](bug-434-import-dry-run-passes-files.md) | O9 | `import --dry-run` passes files that the import refuses | fixed |
| [435](bug-435-import-ignores-lowered-max-length.md) | O10 | An import ignores a lowered `max_length` | fixed |
| [436](bug-436-import-reads-spreadsheet-1-200.md) | O13 | Import reads a spreadsheet's `1.200` as 1.2, and refuses one of its forms of a table | fixed |
| [437](bug-437-import-refuses-parquet-list-column.md) | O20 | Import refuses a Parquet list in a column of type JSON | fixed |
| [438](bug-438-damage-found-by-a-new-owner.md) | S1 | Damage that a new owner found was never reported | fixed |
| [439](bug-439-file-that-the-store-cannot-read.md) | S3 | A file that the store could not read was never mended | fixed |
| [440](bug-440-move-counted-before-the-owner-can-serve.md) | S2 | A move counted before the new owner could serve | fixed |
| [441](bug-441-row-stops-matching-during-forwarded.md) | K4 | A row that stops matching during a forwarded delete by filter is lost at the switch | fixed |
| [442](bug-442-copy-cannot-remove-field-so.md) | M2 | A copy cannot remove a field, so its old value returns at the switch | fixed |
| [443](bug-443-copy-skips-row-moved-another.md) | M3 | A copy skips a row that has moved to another partition | fixed |
| [444](bug-444-guide-relisting-undo-forwarded-takedown.md) | M9 | The guide's relisting can undo a forwarded takedown | fixed |
| [445](bug-445-conditional-delete-cut-short-never.md) | M11 | A conditional delete that is cut short is never forwarded | fixed |
| [446](bug-446-under-ttl-iterator-leaves-out.md) | M6, A1 | Under a TTL, an iterator leaves out rows that were renewed in time, or shows an expired one | fixed |
| [447](bug-447-delete-filter-counts-expired-rows.md) | M7, A11 | A delete by filter counts expired rows, and bans them | fixed |
| [448](bug-448-first-ttl-set-through-gateway.md) | D1 | A first TTL that is set through a gateway with a fast clock keeps older rows too long | fixed |
| [449](bug-449-lengthening-ttl-through-gateway-slow.md) | D2 | Lengthening a TTL through a gateway with a slow clock revives expired rows | fixed |
| [450](bug-450-after-stream-nodes-clocks-were.md) | D3 | After the stream nodes' clocks were ahead, new rows outlive their TTL | fixed |
| [451](bug-451-gateway-slow-clock-shows-expired.md) | K21 | A gateway with a slow clock shows expired rows | fixed |
| [452](bug-452-date-whose-midnight-skipped-summer.md) | A2 | A date whose midnight is skipped by summer time is read as the day before | fixed |
| [453](bug-453-two-equal-json-lists-unequal.md) | A5 | Two equal JSON lists are unequal in a filter | fixed |
| [454](bug-454-later-pages-search-miss-recall.md) | A4 | Later pages of a search miss the recall | fixed |
| [455](bug-455-rare-kind-search-misses-recall.md) | K14 | A rare kind of search misses the recall | fixed |
| [456](bug-456-facets-split-equal-json-lists.md) | A6 | Facets split equal JSON lists or objects | fixed |
| [457](bug-457-search-id-one-partition-refuses.md) | A7 | A search by ID in one partition refuses a live row of another | fixed |
| [458](bug-458-rest-does-not-always-round.md) | A8 | REST does not always round to the nearest Float16 | fixed |
| [459](bug-459-collection-shapes-fail-contain-point.md) | A9 | A collection of shapes can fail to contain a point inside its polygon | fixed |
| [460](bug-460-st-dwithin-misjudges-inside-shape.md) | K21 | `st_dwithin` misjudges the inside of a shape across the 180th meridian | fixed |
| [461](bug-461-sticky-retry-id.md) | C11 | pymilvus 2.4 reused a retry ID, and later writes were dropped | fixed |
| [462](bug-462-node-edit-wipes-fields.md) | C13 | A Node edit whose rows named different fields wiped the others | fixed |
| [463](bug-463-insert-pymilvus-up-2-6.md) | C17 | `insert` in pymilvus up to 2.6.2 drops `if_unchanged_since` | open |
| [464](bug-464-resent-delete-where-deletes-are-bans.md) | M13, C15 | A resent delete erased a later listing where deletes are bans | fixed |
| [465](bug-465-resent-change-of-definition.md) | C19 | A resent change of a partition or a field undid a later one | fixed |
| [466](bug-466-session-read-of-an-older-sdk.md) | C5 | A Session read by Go SDK 2.4 showed a taken-down row | fixed |
| [467](bug-467-iterator-from-the-last-write.md) | C2 | Older iterators read as of their client's last write | fixed |
| [468](bug-468-ordered-node-iterator.md) | C12 | Node's ordered query iterator repeated and skipped rows | fixed |
| [469](bug-469-go-sdk-reads-no-timestamp.md) | C6 | Go SDK 2.6.2 could not read a Timestamptz | fixed |
| [470](bug-470-java-reads-null-json-as-an-object.md) | C7 | Java read a null JSON field as an empty object | fixed |
| [471](bug-471-node-truncates-scores.md) | C8 | Node's round_decimal lowered scores by a step | fixed |
| [472](bug-472-own-client-counts-one-group.md) | C18 | The Go client's Count and Query were wrong with a Group | fixed |
| [473](bug-473-older-async-client-cannot-relist.md) | C16 | An older AsyncMilvusClient could not list a deleted key again | fixed |
| [474](bug-474-after-gateway-stalls-new-creates.md) | K34 | After a gateway stalls, new creates, renames and switches are refused as retries | fixed |
| [475](bug-475-one-small-search-take-gateway.md) | X1, X2, X3 | One small search can take a gateway past 5 GB | fixed |
| [476](bug-476-one-costly-shape-filter-holds.md) | X4, X5 | One costly shape in a filter holds up other callers' searches and deletes | fixed |
| [477](bug-477-insert-shapes-burns-core-after.md) | X6 | An insert of shapes burns a core after its caller has left | fixed |
| [478](bug-478-cheap-filters-on-shapes-refused.md) | A3 | Cheap filters on shapes are refused as too costly | fixed |
| [479](bug-479-web-page-evicts-an-etcd-member.md) | G1 | A web page of another site could evict an etcd member | fixed |
| [480](bug-480-overloaded-stateless-gateways-collapse.md) | K22 | Overloaded stateless gateways collapse | fixed |
| [481](bug-481-stateless-gateways-one-stream-node.md) | L7 | With stateless gateways, one stream node that cannot reach the query nodes fails a third of queries | fixed |
| [482](bug-482-stateless-gateways-long-read-fails.md) | L8 | With stateless gateways, a long read fails when its stream node pauses | fixed |
| [483](bug-483-seventh-gateway-fails-pages-running.md) | L1 | A seventh gateway fails the pages of running iterators | fixed |
| [484](bug-484-gateway-no-calls-90-s.md) | L2 | A gateway with no calls for 90 s loses running iterators' snapshots | fixed |
| [485](bug-485-seventh-gateway-joining-fails-long.md) | L5 | A seventh gateway's joining fails a long Bounded read | fixed |
| [486](bug-486-going-back-from-seven-gateways.md) | L6 | Going back from seven gateways to six fails running iterators | fixed |
| [487](bug-487-guarantee-timestamp-past-refused-when.md) | L10 | A guarantee timestamp in the past is refused when a shard's majority returns | fixed |
| [488](bug-488-switching-alias-between-unrelated-collections.md) | K18 | Switching an alias between unrelated collections deletes the rows whose keys the old one banned | fixed |
| [489](bug-489-upsert-names-no-partition-moves.md) | K18 | An upsert that names no partition moves its row, so a delete in the old partition leaves it | fixed |
| [490](bug-490-insert-stalls-under-0-2.md) | K6 | An insert that stalls for under 0.2 s in a stateless gateway can undo a later delete | fixed |
| [491](bug-491-inserts-stop-on-busy-cores.md) | K42 | Inserts stopped when other programs used the cores | fixed |
| [492](bug-492-ready-before-a-file-is-mended.md) | K43 | A node that had borrowed a region was ready before its file was mended | fixed |
| [493](bug-493-held-rest-insert-undo-takedown.md) | K9 | A held REST insert can undo a takedown if its clock is fast or its link steadily slow | open |
| [494](bug-494-cut-off-gateway-only-idle.md) | K25 | A cut-off gateway with only idle collections stays ready, and commands find no gateway without etcd | fixed |
| [495](bug-495-no-index-node-inserts-100.md) | K35 | With no index node, inserts of 100 rows or more fall to 0.7 MB a second | open |
| [496](bug-496-last-copy-given-up-before-mending.md) | K19 | The last copy of a region can go before its file is mended | fixed |
| [497](bug-497-bans-vanish-unnoticed-if-both.md) | K11 | Bans vanish unnoticed if both copies of an older file of their ledger are lost | fixed |
| [498](bug-498-restarted-import-revives-rows-were.md) | K20 | A restarted import revives rows that were deleted since its first run | fixed |
| [510](bug-510-call-with-an-id-after-a-stall.md) |  | A new create, rename or switch with a retry ID is stopped after a gateway stalls | open |
| [515](bug-515-backup-creates-a-mistyped-bucket.md) |  | A backup to a mistyped bucket creates it and succeeds | fixed |
| [520](bug-520-forwarding-ends-in-silence.md) |  | Forwarding ends in silence when the successor is dropped | fixed |
| [521](bug-521-lifts-are-not-forwarded.md) |  | A key that is lifted and listed again during a change of model is lost | fixed |
| [522](bug-522-ban-by-filter-bans-spared-rows.md) |  | A ban by filter bans, in the successor, rows that it spared | fixed |
| [540](bug-540-relisting-fails-during-a-change.md) |  | pymilvus cannot list a key again during a change of definition | fixed |
| [541](bug-541-delete-by-filter-undercounts.md) |  | a delete by filter undercounts during a change of definition | fixed |
| [542](bug-542-append-with-missing-keys.md) |  | a new REST append with missing keys applies, but is reported as stopped | fixed |
| [543](bug-543-damaged-new-delta-stops-sealing.md) |  | a delta that is damaged before it is published stops sealing for a minute | fixed |
| [544](bug-544-unreadable-record-ignores-its-spare.md) |  | a record that the store cannot read is not read from its spare | fixed |
| [545](bug-545-damage-that-a-backup-finds.md) |  | damage that an export or a backup finds is neither mended nor reported | fixed |
| [546](bug-546-file-whose-reads-hang.md) |  | a file whose reads hang is not mended, and stops sealing | fixed |
| [547](bug-547-conditional-delete-leaves-rows.md) |  | a conditional delete by filter is acknowledged with half its rows left | fixed |
| [530](bug-530-folder-store-did-not-sync-a-delete.md) |  | The folder store did not sync a delete | fixed |
| [536](bug-536-ban-of-no-ids-and-a-filter.md) |  | A ban with an empty list of ids and a filter banned every matching row | fixed |
| [537](bug-537-mistyped-bans-command.md) |  | A mistyped `bans` command exited with 0 | fixed |
| [531](bug-531-panic-in-a-chore.md) |  | A panic in a chore ends each coordinator in turn | fixed |
| [532](bug-532-stalled-purge-delays-others.md) |  | One stalled collection delays the deletion of others' expired rows | fixed |
| [538](bug-538-stale-catalog-not-reported.md) |  | A gateway that missed a drop did not report its stale catalog | fixed |
| [539](bug-539-backup-and-a-brief-outage.md) |  | One failed write to the store ended a backup | fixed |
| [560](bug-560-free-names-bans-across-releases.md) |  | Bans that are imported under a free name are lost during a rolling upgrade | fixed |
| [561](bug-561-restore-lacks-bans-synced-by-alias.md) |  | A restore lacks the bans that were synced through an alias | fixed |
| [562](bug-562-damaged-backup-behind-an-alias.md) |  | `restore ALIAS` takes an older backup if the newest one's manifest is damaged | fixed |
| [563](bug-563-restore-lacks-bans-imported-after-rename.md) |  | A restore lacks the bans that its collection imported after a rename | fixed |
| [564](bug-564-name-freed-before-the-upgrade.md) |  | A name that 9c5d3a5 freed still gets a renamed collection's later bans and lifts | fixed |
| [565](bug-565-retire-refuses-an-alias.md) |  | `retire` refuses the alias that `backup` and `restore` take | fixed |
| [566](bug-566-ignore-deletes-by-present-name.md) |  | `--ignore-deletes-in` misses a copy that is named by an alias, or was renamed | fixed |
| [567](bug-567-first-create-raises-the-version.md) |  | The first create in a half-upgraded cluster makes every old node exit | fixed |
| [568](bug-568-javas-resent-delete-after-an-unban.md) |  | Java's resent delete erases a later listing where deletes are bans | open |
| [569](bug-569-status-with-no-query-node.md) |  | `tidewater status` exits with 0 while every query node is dead | fixed |
| [550](bug-550-java-write-after-a-change-of-schema.md) |  | Java's first write after a change of schema fails if it relists a key or repeats an earlier write | fixed |
| [551](bug-551-retry-ids-of-pymilvus-2-4.md) |  | pymilvus 2.4's retry IDs no longer bind, and its conditions stick | fixed |
| [552](bug-552-made-time-of-pymilvus-2-5.md) |  | a retry ID's time does not date a write by pymilvus 2.5, which can undo a takedown | fixed |
| [553](bug-553-iterator-across-other-changes.md) |  | iterators still end silently or misread after some changes of definition | fixed |
| [554](bug-554-auto-ids-twice-after-a-field-is-declared.md) |  | a resent insert with auto IDs applies twice once one of its dynamic fields is declared | fixed |
| [555](bug-555-resent-delete-that-is-a-ban.md) |  | a resent delete that is a ban undoes a lift or a relisting, or fails though its row is gone | fixed |
| [556](bug-556-resent-change-of-a-property.md) |  | a resent change of a property undoes a later one | fixed |
| [557](bug-557-node-iterator-offset-with-string-keys.md) |  | Node's query iterator with an offset skips rows if the keys are strings | fixed |
| [558](bug-558-older-pymilvus-misreads-fields.md) |  | older pymilvus releases read nulls as values, and timestamps as nulls | fixed |
| [559](bug-559-older-pymilvus-drops-partial-update.md) |  | a partial update by pymilvus 2.4 or 2.5 revives deleted rows and wipes other fields | open |
| [580](bug-580-late-forward-deletes-a-later-listing.md) |  | A forward that lands after the switch deletes a later listing | fixed |
| [581](bug-581-second-alias-revives-a-takedown.md) |  | The switch of a second alias revives an acknowledged takedown | fixed |
| [582](bug-582-reused-name-turns-off-the-check.md) |  | A switch is not checked if the new collection has had a former name of the old one | fixed |
| [583](bug-583-switch-loses-a-new-partition.md) |  | A switch moves rows to the default partition if the new collection lacks theirs | fixed |
| [584](bug-584-copy-fails-on-a-banned-key.md) |  | A batch of copies fails if one key is banned only in the new collection | fixed |
| [585](bug-585-late-copy-after-a-lost-forward.md) |  | A copy that lands after the switch undoes a takedown whose forward was lost | fixed |
| [586](bug-586-late-copy-shows-an-ended-listing.md) |  | A copy that lands after the switch shows a listing that was ended before it | fixed |
| [587](bug-587-switch-back-is-refused.md) |  | A switch back is refused if the copies changed a field | fixed |
| [575](bug-575-go-sdk-loses-an-added-field.md) |  | the Go SDK's structs lost a field that had been added | fixed |
| [576](bug-576-leftover-condition-refuses-a-takedown.md) |  | after a conditional write, pymilvus 2.4's plain delete of another key can be refused | open |
| [570](bug-570-absent-id-that-looks-like-a-filter.md) |  | An id with quotes that is not live can name other rows | open |
| [571](bug-571-node-iterator-that-no-gateway-follows.md) |  | The Node SDK's iterator can skip rows silently if no gateway sees all of it | open |
| [572](bug-572-every-replica-cut-off-during-a-force.md) |  | A shard whose replicas are all cut off goes on after force-recover | fixed |
| [600](bug-600-changes-of-different-properties.md) |  | Changes of different properties refuse each other | fixed |
| [601](bug-601-iterator-loses-moved-rows.md) |  | An iterator loses rows that left a partition before its drop | fixed |
| [602](bug-602-collections-of-shapes-too-costly.md) |  | Filters over collections of shapes are refused as too costly | fixed |
| [603](bug-603-old-ttl-deletes-later-rows.md) |  | Rows that are written under a longer TTL are deleted by the old one | fixed |
| [604](bug-604-changes-of-different-partitions-or-fields.md) |  | Changes of different partitions or fields refuse each other | fixed |
| [620](bug-620-delete-during-an-imports-second-run.md) |  | An import's second run undoes a delete that is made while it runs | fixed |
| [621](bug-621-import-after-a-failed-run-and-a-truncate.md) |  | After a failed import and a truncate, the next import leaves most rows out and exits with 0 | fixed |
| [622](bug-622-restored-predecessor-empties-its-successor.md) |  | A restored predecessor's deletes remove the rows of the collection that replaced it | fixed |
| [623](bug-623-damaged-copy-stops-a-restore.md) |  | A copy's damaged manifest stops the restore of its original | fixed |
| [624](bug-624-release-after-a-second-restore.md) |  | A release after a second restore undoes a ban by filter | fixed |
| [625](bug-625-bans-of-a-staging-copys-alias.md) |  | A restore takes the bans of a staging copy's alias as its own, without a warning | fixed |
| [626](bug-626-import-leaves-out-expired-rows.md) |  | An import that follows a failed run leaves out the rows that only expired | fixed |
| [627](bug-627-import-restarted-after-its-name-moved.md) |  | An import that is restarted after a switch or a restore revives deleted rows | fixed |
| [628](bug-628-second-restore-revives-expired-rows.md) |  | A restore revives expired rows if the TTL was removed in an earlier restore's collection | fixed |
| [630](bug-630-import-needs-the-object-store.md) |  | An import fails while the object store takes no writes | fixed |
| [690](bug-690-takedowns-of-a-replaced-log.md) |  | a replica that returned after force-recover discarded its takedowns | fixed |
| [691](bug-691-direct-writes-need-larger-blocks.md) |  | every write of the log failed where direct I/O needs blocks over 4 KiB | fixed |
| [692](bug-692-newest-view-had-no-spare.md) |  | the newest view had no spare for its first seconds | fixed |
| [693](bug-693-erasure-stalled-without-the-store.md) |  | erasure stalled in an idle collection while the coordinator alone lacked the store | fixed |
| [694](bug-694-drafts-outlived-the-limit-on-erasure.md) |  | a folder store's drafts outlived the shortest limit on erasure | fixed |
| [700](bug-700-console-searches-and-stray-bytes-had-no-bound.md) | K28 | Console searches, and bytes after a gRPC request, had no bound | fixed |
| [701](bug-701-one-caller-could-undo-calibration.md) | K29 | One caller could evict others' calibration of recall, or hold the sampler | fixed |
| [702](bug-702-iterator-of-a-paused-only-gateway.md) | K25 | An iterator fails if the cluster's only gateway is paused while a write is sealed | open |
| [710](bug-710-unknown-outcome-after-a-new-epoch.md) |  | a write that a new epoch had refused was said to have an unknown outcome | fixed |
| [640](bug-640-idle-majority-goes-on-after-a-force.md) |  | An idle shard's cut-off majority acknowledges writes after force-recover | fixed |
| [641](bug-641-majority-with-a-slow-store-goes-on-after-a-force.md) |  | A cut-off majority whose store is slow or read-only goes on after force-recover | fixed |
| [642](bug-642-stalled-insert-to-an-idle-collection.md) |  | An insert that stalls for under 0.2 s undoes a later delete if its gateway had let the collection idle | fixed |
| [643](bug-643-more-unrelated-changes-refuse-each-other.md) |  | Unrelated changes of a TTL, indexes, aliases or loaded partitions refuse each other | fixed |
| [644](bug-644-first-ttl-dated-before-its-change.md) |  | A row that is written while a first TTL is being set expires early | fixed |
| [645](bug-645-applied-delete-is-called-refused.md) |  | A delete that applied is called refused if the collection was altered before its retry | fixed |
| [646](bug-646-slow-gateway-without-etcd-loses-rows.md) |  | A slow gateway that starts without etcd writes rows that have already expired | fixed |
| [647](bug-647-gateway-mended-last-loses-rows.md) |  | A slow gateway whose clock is mended after the others' writes rows that have already expired | fixed |
| [670](bug-670-switch-undoes-settings-changed-meanwhile.md) |  | A switch undoes a TTL, a property or a partition that was set during the change of model | fixed |
| [671](bug-671-release-undoes-a-forwarded-delete.md) |  | A release undoes a delete by filter that was forwarded to the restored collection | fixed |
| [672](bug-672-restore-removes-a-ttl-that-nobody-removed.md) |  | A restore removes the backup's TTL if an older backup was tried first | fixed |
| [673](bug-673-switch-after-a-switch-back-is-not-checked.md) |  | After a switch back, a switch is not checked if the new collection has had a former name of the old one | fixed |
| [674](bug-674-release-revives-an-expired-row.md) |  | A release revives a row that had expired before the TTL was removed | fixed |
| [675](bug-675-late-copy-renews-its-listing.md) |  | A copy that lands after the switch starts its listing's time to live again | fixed |
| [676](bug-676-empty-release-runs-a-restore.md) |  | An empty `--release-deleted-in=` runs a whole restore | fixed |
| [677](bug-677-own-exports-refused-together.md) |  | A collection's own exports are refused together after a lowered limit | fixed |
| [678](bug-678-stopped-gateway-fails-challenged-calls.md) |  | Stopping a gateway with SIGTERM fails pymilvus's challenged calls, even at other gateways | fixed |
| [679](bug-679-kept-filter-outlasts-erasure.md) |  | A delete by filter in a restored collection keeps the values that it quotes beyond the limit of erasure | fixed |
| [680](bug-680-switch-confuses-large-integers.md) |  | A switch takes large JSON integers that differ for the same | fixed |
| [655](bug-655-live-id-with-other-quoted-text.md) |  | a live id with quotes can still name other rows | fixed |
| [656](bug-656-iterator-cursor-with-quotes.md) |  | an iterator skips rows if a page ends with a key that reads as a filter | fixed |
| [657](bug-657-go-2-4-reads-nulls-as-values.md) |  | Go SDK 2.4 reads nulls as values | fixed |
| [658](bug-658-older-sdks-fail-beside-newer-types.md) |  | an older pymilvus cannot delete by ids once a collection has a Timestamptz or a Geometry | fixed |
| [659](bug-659-resent-property-of-a-database-or-an-index.md) |  | a resent change of a database's or an index's property undoes a later one | fixed |
| [660](bug-660-leftover-retry-id-stops-a-plain-upsert.md) |  | pymilvus 2.4 cannot put a row back as it was written under an expired retry ID | open |
| [661](bug-661-leftover-condition-refuses-a-delete-by-filter.md) |  | after a conditional write, pymilvus 2.4's plain delete of that row by a filter is refused | open |
| [662](bug-662-node-query-taken-for-an-ended-iterator.md) |  | a Node query is refused as the last page of an iterator that has ended | open |
| [663](bug-663-null-array-read-as-empty.md) |  | a search by pymilvus 2.5.18 or 2.6.2 gives a null array as an empty one | fixed |
| [664](bug-664-raw-json-array-stored-as-bytes.md) |  | the Go client stores an array that is given as raw JSON as the codes of its characters | fixed |
| [665](bug-665-go-structs-lose-a-field-after-a-timeout.md) |  | after one call times out, the Go SDK's structs go on losing a field that was added | fixed |
| [695](bug-695-repeat-from-a-client-that-answers-no-challenge.md) | K33 | A client that answers no challenge cannot repeat a write without a retry ID | open |
| [696](bug-696-iterators-that-fetch-ahead.md) | K16 | An iterator that fetches ahead hands over a row after its takedown | open |
| [697](bug-697-pages-by-offset.md) | K17 | Pages of a search by offset can repeat or skip a row | open |
| [686](bug-686-running-or-resumed-import-revives-rows.md) |  | A running or resumed import revives rows that were deleted since it began | fixed |
| [687](bug-687-restore-into-a-full-store-is-silent.md) |  | A restore into a full store waits in silence | fixed |
| [688](bug-688-lost-bans-go-unnoticed-in-a-move.md) |  | A lost file of bans goes unnoticed when its name moves | fixed |
| [725](bug-725-restart-hides-a-clocks-jump.md) |  | A gateway follows stream nodes whose clocks jumped, once they restart | fixed |
| [726](bug-726-unchecked-slow-clock-loses-rows.md) |  | A slow gateway that cannot hold a vote writes rows that have already expired | fixed |
| [720](bug-720-forwarding-has-no-record.md) |  | a change of where takedowns are forwarded had no record of its own | fixed |
| [730](bug-730-returning-takedown-is-spared.md) |  | A returning replica's takedown is dropped, though its key was not listed again | fixed |
| [731](bug-731-slow-file-is-called-damaged.md) |  | A file that is slow to read is called damaged, and its backup fails | fixed |
| [732](bug-732-slow-store-stops-a-majority.md) |  | A slow store and one dead follower stop a shard's takedowns | fixed |
| [733](bug-733-store-returns-between-roll-calls.md) |  | A cut-off majority that reaches the store between two roll calls goes on after force-recover | fixed |
| [750](bug-750-iterator-cursor-with-quotes-is-taken-down.md) |  | an iterator skips rows if its last key has quotes and is taken down | fixed |
| [751](bug-751-insert-near-the-end-of-a-long-stall.md) |  | an insert that is sent near the end of a gateway's long stall undoes a later delete | fixed |
| [752](bug-752-moved-key-with-a-further-condition.md) |  | a takedown of a key with a further condition silently misses a row that has moved | fixed |
| [760](bug-760-held-row-of-a-dropped-partition-returns.md) |  | A held row of a dropped partition comes back | fixed |
| [761](bug-761-copy-that-replaces-its-original-is-not-checked.md) |  | A switch from a copy that replaced its original shows takedowns again | fixed |
| [762](bug-762-trial-of-an-older-backup-still-removes-a-ttl.md) |  | A trial of an older backup can still remove a newer one's TTL | fixed |
| [763](bug-763-lost-bans-go-unnoticed-after-a-drop.md) |  | A lost file of bans goes unnoticed when a dropped collection's name is taken | fixed |
| [764](bug-764-resumed-import-counts-deletes-under-another-name.md) |  | A resumed import leaves out rows that were never deleted under its name | fixed |
| [765](bug-765-advised-skip-revives-rows-under-a-ttl.md) |  | An import's advised `--skip` revives rows if the name's new holder has a TTL | fixed |
| [740](bug-740-upsert-renews-nothing-after-a-rename.md) |  | After a switch by renaming, an upsert of the same version does not renew its listing | fixed |
| [741](bug-741-many-partitions-hide-a-changed-setting.md) |  | With 64 partitions, a load of the new collection lets a switch undo a setting | fixed |
| [742](bug-742-first-ttl-after-a-failed-attempt.md) |  | A first TTL deletes rows at once if an earlier attempt to set one failed | fixed |
| [743](bug-743-second-switch-to-a-collection-with-an-alias.md) |  | After a switch back, a switch is not checked if the new collection has an alias of its own | fixed |
| [744](bug-744-switch-undoes-an-added-field.md) |  | A switch undoes a field that was added during the change of model | fixed |
| [745](bug-745-switch-refused-whatever-is-set.md) |  | A switch stays refused after the new collection's property has been set as asked | fixed |
| [775](bug-775-negated-delete-removes-rows-without-the-member.md) |  | a delete by `a != 2` silently removes rows that lack `a`, which Milvus keeps | fixed |
| [776](bug-776-delete-by-a-constant-filter.md) |  | a delete by `1 == 1` or `true` empties the collection, where Milvus refuses it | fixed |
| [777](bug-777-index-parameters-described-flat.md) |  | an index's nested `params` are described flat, and as strings | fixed |
| [778](bug-778-empty-value-turns-a-switch-off.md) |  | an empty value for a true-or-false property is accepted, and turns `tidewater.deletes_are_bans` off | fixed |
| [770](bug-770-backup-and-sync-miss-lost-bans.md) |  | A backup or a sync does not notice that a file of bans is lost | fixed |
| [800](bug-800-contains-all-outruns-the-limit.md) |  | `json_contains_all` takes far more processor time than a filter is allowed | fixed |
| [801](bug-801-described-before-a-repeat.md) |  | The Go SDK's struct loses an added field if the application describes the collection after a lost reply | open |
| [802](bug-802-slow-since-the-start.md) |  | A gateway that started while every clock was slow, and is mended last, writes rows that expire early | fixed |
| [803](bug-803-relisted-row-is-held.md) |  | A restore holds a row that was listed again in a related collection | open |
| [804](bug-804-rollback-before-any-backup.md) |  | A restore does not warn of a takedown that a rollback lost before any backup recorded it | open |
| [805](bug-805-last-moments-of-a-restore.md) |  | A restore misses the takedowns of its last few milliseconds | open |
| [806](bug-806-java-with-a-short-backoff.md) |  | Java's retry undoes a takedown if its backoff was shortened | open |
| [807](bug-807-proxy-resends-a-write.md) |  | A proxy's own resend of an insert undoes a takedown | fixed |
| [795](bug-795-delete-by-filter-is-held-too-long.md) |  | a delete by filter is held for longer than a delete may take | fixed |
| [785](bug-785-floor-of-a-later-epoch.md) |  | a replica takes the floor of a peer from a later epoch | fixed |
| [786](bug-786-returning-takedowns-miss-a-successor.md) |  | a returning replica's takedowns miss the collection's successor | fixed |
| [855](bug-855-challenge-redates-a-stalled-insert.md) |  | A stalled insert undoes a delete if its answer to the challenge is slow to arrive | fixed |
| [856](bug-856-status-calls-a-slow-shard-stalled.md) |  | `tidewater status` calls a working shard stalled if its disk is slow | fixed |
| [857](bug-857-small-scan-counts-as-long.md) |  | On a busy query node, a small scan queues behind the costliest reads and is refused | fixed |
| [858](bug-858-racing-insert-refused-after-a-brief-stall.md) |  | An insert that only races a delete is refused after its gateway stalls for 40 ms | fixed |
| [880](bug-880-catalog-of-many-collections.md) | K36 | the catalog took up to 126 times the size of its definitions | fixed |
| [881](bug-881-slow-readers-take-every-tokens-room.md) | K28 | one token's slow readers got every other's large results refused | fixed |
| [882](bug-882-iterator-across-a-switch-blames-a-drop.md) | K37 | an iterator across a switch said that its collection had been dropped | fixed |
| [883](bug-883-no-takedowns-without-the-store-and-a-replica.md) | K24 | a shard refuses takedowns while the store and one replica are both down | fixed |
| [884](bug-884-resent-append-fails.md) | K37 | a resent append fails although it applied | open |
| [885](bug-885-idle-shard-waits-for-an-election.md) | K37 | a bounded query to an idle shard can wait for an election | open |
| [810](bug-810-spare-alias-taken-for-a-switch-back.md) |  | A spare alias that moves to the old collection makes the live one count as its copy | fixed |
| [811](bug-811-gateway-slightly-off-follows-a-jump.md) |  | A gateway whose clock is 0.3 s off follows a jump of the stream nodes' clocks | fixed |
| [812](bug-812-resent-takedown-called-refused.md) |  | A truncate or a delete that applied is still called refused after two kinds of change | fixed |
| [813](bug-813-switch-to-a-shorter-ttl.md) |  | A switch to a collection with a shorter TTL is refused, and copying does not help | fixed |
| [814](bug-814-switch-loses-an-added-fields-values.md) |  | A switch loses the values of a field that was added to the new collection as it asked | fixed |
| [815](bug-815-copy-drops-a-field-it-leaves-out.md) |  | A copy silently loses a field that it leaves out, if the new schema declares that differently | fixed |
| [816](bug-816-copy-ignores-when-the-first-ttl-was-set.md) |  | A copy expires before its original if an attempt to set the first TTL had failed | fixed |
| [817](bug-817-second-switch-compares-only-versions.md) |  | A second change of model compares only versions, though no copy had a condition | fixed |
| [818](bug-818-returning-takedown-misses-the-name.md) |  | A returning replica's takedown can still miss the name's next holder | fixed |
| [819](bug-819-no-store-and-one-follower-down.md) |  | Without the store and one follower, a shard refuses takedowns although etcd is up | fixed |
| [820](bug-820-force-recover-waits-for-a-dropped-collection.md) |  | force-recover waits 52 s and fails if a collection is dropped while it runs | fixed |
| [840](bug-840-second-restore-leaves-out-live-rows.md) |  | A second restore leaves out live rows that a delete by filter had spared | fixed |
| [841](bug-841-restore-misses-a-lost-file-of-bans.md) |  | A restore does not notice that bans made since its backup are lost | fixed |
| [842](bug-842-lookup-misses-a-lost-file-of-bans.md) |  | A lookup says that a banned key has no ban if its file is lost | fixed |
| [843](bug-843-copy-of-a-copy-is-not-checked.md) |  | A switch from a copy's copy that replaced the original shows takedowns again | fixed |
| [844](bug-844-drop-lets-a-name-pass-to-a-lapsed-successor.md) |  | Dropping a restored collection lets its name pass to a successor that missed its takedowns | fixed |
| [845](bug-845-import-just-after-a-ttl-is-removed.md) |  | An import that begins just after a TTL is removed revives deleted rows | fixed |
| [846](bug-846-restore-through-an-old-gateway.md) |  | The new program cannot restore through a gateway of 9c5d3a5 | fixed |
| [847](bug-847-switch-fails-a-delete-by-filter.md) |  | A switch fails a delete by filter that is under way | fixed |
| [848](bug-848-purge-refuses-a-new-write.md) |  | The purge of an expired row can refuse a new write of its key | open |
| [825](bug-825-javas-takedown-in-a-partition.md) |  | Java's first takedown by ids fails if it names a partition and arrives a little late | fixed |
| [826](bug-826-resent-delete-in-a-partition-is-called-refused.md) |  | A resent delete in a partition is called refused, though it applied | fixed |
| [827](bug-827-go-iterator-of-single-rows.md) |  | A Go iterator with batches of one skips rows if its last key has quotes and is taken down | fixed |
| [828](bug-828-older-search-iterator-and-a-backslash.md) |  | The search iterator of pymilvus's `Collection` repeats a key that has a backslash | fixed |
| [829](bug-829-older-search-iterator-ends-at-a-gap.md) |  | The search iterator of pymilvus's `Collection` ends silently at a gap in the scores | fixed |
| [830](bug-830-pymilvus-iterator-skips-extreme-keys.md) |  | With no filter, the query iterator of pymilvus's `Collection` skips the empty key and the greatest Int64 | fixed |
| [831](bug-831-named-json-type-as-an-array.md) |  | The Go client stores an array that is given as a named JSON type as the codes of its characters | fixed |
| [865](bug-865-switch-after-a-canary.md) |  | After a canary alias has been switched, the real switch is not checked | fixed |
| [866](bug-866-switch-from-a-restored-collection.md) |  | A switch from a restored collection deletes newer rows, or advises that | fixed |
| [867](bug-867-switch-shows-a-released-partition.md) |  | A released partition shows again after a switch | fixed |
| [868](bug-868-spelling-check-counts-expired-rows.md) |  | The check of a delete's spelling counts expired rows | fixed |
| [869](bug-869-iterator-shows-a-dropped-version.md) |  | An iterator that begins during a partition's drop shows a dropped version | fixed |
| [870](bug-870-iterator-after-skipped-writes.md) |  | An iterator fails if every replica has skipped a write | fixed |
| [871](bug-871-repeat-with-a-new-deadline.md) |  | An application's repeat of a write passes for the Go SDK's restart | fixed |
| [872](bug-872-node-iterator-with-a-long-filter.md) |  | The Node SDK's iterator skips rows silently if its filter has over 1 KiB | fixed |
| [873](bug-873-cursor-of-a-deleted-row.md) |  | pymilvus 2.4.0's iterator misreads its cursor if that row is deleted | fixed |
| [860](bug-860-import-restarted-in-an-outage.md) |  | An import that is restarted at another gateway in an outage of the store revives deleted rows | fixed |
| [875](bug-875-replicas-cut-off-from-the-cluster.md) |  | Replicas that are cut off from the store and the other stream nodes go on after force-recover | fixed |
| [876](bug-876-returning-ban-that-was-lifted.md) |  | A returning replica's ban deletes a listing that followed its lift | fixed |
| [877](bug-877-returning-takedown-beyond-the-record.md) |  | A returning replica's takedown is dropped if the record of written keys does not reach back to it | fixed |
| [878](bug-878-refused-force-leaves-a-fence.md) |  | A force-recover that is refused at its last roll call leaves the shard stalled | fixed |
| [890](bug-890-stateless-read-waits-for-a-silent-owner.md) |  | A stateless gateway's read can wait for a silent owner after the other has come back | open |
| [891](bug-891-searchers-keep-closed-indexes.md) |  | A query node's searchers keep the codes of closed indexes in memory | fixed |
| [892](bug-892-challenged-node-insert-forgets-its-stall.md) |  | A stalled insert of the Node SDK undoes a delete if its client's earlier calls were slow to arrive | fixed |
| [893](bug-893-busy-cluster-refuses-a-lone-writer.md) |  | A busy cluster can refuse an upsert by a key's only writer | fixed |
| [897](bug-897-finished-import-looks-unfinished.md) |  | A finished import can look unfinished, so the next leaves out rows | fixed |
| [898](bug-898-command-hangs-on-a-paused-node.md) |  | A command hangs if the node that it names is paused | fixed |
| [910](bug-910-later-switch-deletes-a-renewed-row.md) |  | A later switch deletes a row that was renewed in the successor | fixed |
| [911](bug-911-rename-after-a-canary-shows-a-takedown.md) |  | A name that passes by a rename after a canary shows a row that was taken down | fixed |
| [912](bug-912-iterator-skips-a-row-moved-during-a-drop.md) |  | An iterator skips a row that left a partition as its drop began | fixed |
| [925](bug-925-nightly-job-that-clears-by-filter.md) |  | A job that clears by a filter loses most of its rows on the night after a failed import | fixed |
| [926](bug-926-finished-import-stays-on-record.md) |  | An import that is finished with its first `--skip` stays on record, and the next one leaves out rows | fixed |
| [927](bug-927-import-leaves-out-a-relisted-row.md) |  | A job that truncates and imports loses the rows that were listed again since a failed night | fixed |
| [928](bug-928-retried-imports-skip-loses-its-start.md) |  | The `--skip` of a retried import loses the first run's start, and revives a deleted row | fixed |
| [905](bug-905-older-search-iterator-that-no-gateway-follows.md) |  | The older search iterator ends at a gap in the scores if the gateway does not know its radius | fixed |
| [906](bug-906-pymilvus-2-4-iterator-whose-last-key-is-taken-down.md) |  | An iterator of pymilvus 2.4 skips rows if its last key has quotes or a backslash and is taken down | fixed |
| [985](bug-985-java-search-iterator-with-or.md) |  | Java's older search iterator repeats rows, or never ends, if its filter has an `or` | fixed |
| [986](bug-986-sample-ends-an-unfinished-import.md) |  | An import of a file's first rows ends the record of its unfinished import, whose restart then revives deleted rows | fixed |
| [945](bug-945-stopped-drained-nodes-strand-every-shard.md) |  | Stopping two drained stream nodes stops every shard during an outage of the store | fixed |
| [946](bug-946-filter-outlasts-erasure-after-a-downgrade.md) |  | A delete's filter is not erased after a downgrade | fixed |
| [920](bug-920-sync-skips-a-name-that-lost-its-bans.md) |  | A sync of all names skips a dropped name that has lost all its bans | fixed |
| [921](bug-921-restore-fails-with-the-creating-gateway.md) |  | A restore fails if its gateway stops while it creates the collection | fixed |
| [955](bug-955-null-becomes-a-default-of-another-type.md) |  | A switch is refused if a null became the default of a widened field | fixed |
| [956](bug-956-switch-loses-a-dynamic-time.md) |  | A switch loses a dynamic time that the new collection declared after the copy | fixed |
| [957](bug-957-switch-back-after-a-rename.md) |  | A switch back is not recognised after a rename, so the next switch loses fields | fixed |
| [958](bug-958-switch-restores-a-removed-dynamic-field.md) |  | A switch brings back a removed dynamic field that the new collection declares | fixed |
| [993](bug-993-last-switch-undoes-copied-edits.md) |  | After a canary, the last switch undoes edits that were copied | fixed |
| [994](bug-994-no-release-after-force-recover.md) |  | No held row can be released after force-recover leaves one stream node of three | fixed |
| [995](bug-995-last-resort-for-lost-bans-fails.md) |  | The steps that an error gives for a lost file of bans fail if it was the newest | fixed |
| [996](bug-996-upgrade-from-0f898bb2-deletes-every-collection.md) |  | A rolling upgrade from 0f898bb2 deletes every collection's rows if the catalog is large | fixed |
| [997](bug-997-restore-beside-0f898bb2.md) |  | A restore fails through a gateway of 0f898bb2, or stops its nodes from changing the catalog | fixed |

### Known items with no number

| ID | What happens | State |
|---|---|---|
| K7 | Promise 11 was cut to seven days: an undated retry older than that undoes a takedown. ef1d3e8's promise had no limit. | a documented limit |
| K8 | Safety is opt-in. A queued upsert, a REST or proxy resend, or Java with a short backoff undoes a plain delete. Bans, retry IDs and `deletes_are_bans` are off by default. | open as bugs 40, 806 and 807; a queued upsert is a new write, which promise 11 allows |
| K13 | A restore holds back live, relisted rows until they are released by hand. It cannot warn of deletes that a rollback lost before any backup, and misses those of its last 6 to 11 ms. | open as bugs 803, 804 and 805 |
| K15 | When a kind becomes harder, recall dips for 1,000 to 20,000 searches. The metric hides hard queries. Under IP, long rows missed k = 1 and 0.99. | open, with no case |
| K26 | Every log write would fail on a file system whose `O_DIRECT` needs blocks over 4 KiB. | fixed as bug 691 |
| K27 | Tokens cover every collection and database, with no quotas. A write token can make bans, which take memory for ever. There is no audit log. | a missing feature |
| K28 | Connection floods delay nodes' own connections. Its other parts are bugs 700 and 881. | slow readers are fixed as bug 881; floods of connections are open, with no case |
| K30 | The new, own gRPC server has not been run behind Envoy. [h2spec](../testing/h2spec.md) found it lenient in places. | [h2spec ran once](../testing/h2spec.md); Envoy and a flood of frames have not |
| K31 | Nothing warns before the nodes' certificate expires. Revoking a token needs every node restarted. Whoever can write to the store controls the cluster. | a missing feature |
| K32 | The brief's load never passed under steady compaction. The p99 was 126 ms on 600 machines; nothing ran on 1,000. Distant filters miss their rate. All figures are of earlier builds. | speed work |
| K38 | An insert by Go SDK 2.4 never applied while its reply was withheld, with stateless gateways. | not explained yet |
| K39 | `stateless-long-faults` and `proxy-retries` each broke promise 9 in both runs (1.2 to 1.58 s). | not explained yet |
| K40 | `stateless-catalog`, seed 270314: calls took 8 s or failed while index nodes were dead, and for 45 s after. | not explained yet |
| K41 | `s3-paused` failed at 3a818702 (seed 15257675477774033579). Its history was not judged. | not explained yet |
| K44 | `takedowns`, seed 153372: a new, dated REST drop was refused. The guide allows that only for undated calls. | not explained yet |
| K45 | No whole fault suite is recorded since c40d27d. Of the last 36 promise runs, 11 could not judge times and 3 failed. `late` was not run. Promises 12 to 14 and 17 have no planted bugs. | [the suite has run](../testing/fault-suite.md#after-the-fixes-that-follow-9c5d3a5), but not in one piece on an idle machine; the other gaps remain |
| K46 | `query(limit=10)` took 29 s at 360M rows. A lead sat on a starved machine for 4.3 s. Reads lost their snapshot in a pause of S3. | not explained, and not tried again; each sighting was a delay or a failed read, and none lost data |
| K47 | Two calls were refused with "guarantee timestamp is later than any that this collection has issued". | bug 487 gave this error and is fixed; whether the first sighting had that cause is unknown |
| K48 | A leader without the store may fail every pymilvus write once its tables overflow. A gateway cut from etcd may miss iterators' snapshots. | neither was reproduced in one run: writes worked after 800,000 deletes under such a leader, and an iterator went on through a gateway that had lacked etcd for 15 s |
| K49 | Erasure may stall in an idle collection if the coordinator lacks the store. A folder store's drafts outlive the shortest erasure limit. | fixed as bugs 693 and 694 |
| K50 | Recovery twice took 12 s after crashes with emptied disks. Forced recovery may lose the gap of 241. A dated plain gRPC client is taken for Node. | the 12 s are not explained; the gap of 241 no longer exists, and bug 272 fixed the last |
| K51 | Strong queries stopped for 3.0 s in `zone-long-outage`. Calls took 3.1 s on 600 machines. Network paths stop. | not explained yet |
| K52 | Gateways refused calls with two of six cores idle. Filtered rates fell between two runs of the same search code. | not explained yet |
| K53 | The delete p99 was 103 ms with 32 stateless gateways at 768 dimensions, against 8 with two. | not explained yet |
| K54 | `long-pauses-at-steps`, `regions-reshape` and `slow-leader` each failed once. | not explained yet |
| K55 | Not tried by the reviews: a change of gateway layout under faults; bans and iterators across a checkpoint; full disks under direct writes; hours of idleness; erasure of expired rows; TTL with skewed clocks. | not explained yet |
| K56 | The image was never built. Nothing ran under Docker, systemd or Kubernetes. | cannot be run here |
| K57 | A mistake in a region's only copy can be lent to the next owner. A call of many vectors that takes over 3 s can outlive its view. | by reading, the first needs another bug, in which the only copy misapplies a delta; the second is a failed call, and was not tried |
| K58 | `TestPausedGatewayDoesNotUndoDeletes` is known to fail with stateless gateways, and was left so. | undone: it runs in both layouts |
| K59 | test/sdk/retry_test.go leaves out the delayed upsert for Go SDK 2.4. | undone: it runs, and is expected to fail as bug 40 |
| K60 | 6f3a62ed and fedaf834 repeat renames, switches and creates until they pass. The Python form swallows any error for 30 s. | undone with bug 474 |
| K61 | 01a96beb: `flood` sends 96 rows a call, not 128, to avoid pacing. | undone; see bug 495 |
| K62 | dfcd1a78: any failed story counts as catching a planted bug. Two had been removed as survivors, and are back. | undone: those two must fail the story of tickets |
| K63 | The recall test of 305 averages eight seeds that its record calls "lucky". | undone: it runs 100 seeds, of which two may fall short. One does, at 0.948, where 44 did |
| K64 | 67d46653: restore tests that required a relisted row now release it by hand first. | not undone; the case of bug 803 requires the row with no release, and is expected to fail |
| K65 | `TestSealsWaitForACompactionThatTheyHaveOutrun` was deleted. `TestWideRowsTakeAnEighthOfTheirOriginals` went from 384 bytes to 400. The protocol's golden file can be updated with no new version. Tests of 210 and 241 went with their code. | a changed test, admitted in the reviews |
| K66 | `TestPlantedBugsAreCaught/snapshot_early` failed in two CI runs, and now has a fake clock (journal/testing/flaky-tests.md). | mended |
| K67 | `test_relisted_row_survives_a_rollback_that_was_undone` failed in CI, and once in 40 repeats. | fixed as bug 306 |
| K68 | 9c5d3a5d keeps an asynchronous call's future. 3d44c512 delays an insert until its gateway stops. | hides no fault |
| K69 | 43f9add6 and 1856a014 change only the journal. | see K41 and K42 |
| K70 | Many tests' plain gRPC clients now send `tidewater-first-attempt`. | not undone yet |
| K71 | Open bugs' tests are accepted whether they pass or fail (test/regression/conftest.py). CI runs only the quick faults, and no promise check. Six planted faults in delete by filter are not caught by its package's tests (195). | still so |

## Found in ca3a802a

| # | What happens | State |
|---|---|---|
| [1000](bug-1000-switch-to-a-restored-copy-undoes-takedowns.md) | A switch to a restored copy undoes takedowns | fixed |
| [1001](bug-1001-switch-to-a-rebuild-undoes-takedowns.md) | A switch to a plain rebuild undoes takedowns | fixed |
| [1020](bug-1020-import-of-an-earlier-export-revives-rows.md) | An import of an earlier export brings back a row that was taken down | fixed |
| [1021](bug-1021-repeated-import-doubles-auto-id-rows.md) | A repeated import with auto IDs doubles its rows | fixed |
| [1022](bug-1022-import-refuses-quoted-numbers.md) | An import refuses numbers in quotes | fixed |
| [1040](bug-1040-listing-starts-again-after-a-throttled-page.md) | A listing of S3 started again when one page failed | fixed |
| [1041](bug-1041-check-store-tests-too-little.md) | `check-store` passed a store whose multipart uploads overwrite objects | fixed |
| [1060](bug-1060-plain-copy-after-the-switch.md) | A plain copy that lands after a checked switch undoes a takedown | fixed |
| [1061](bug-1061-first-switch-by-a-rename-undoes-edits.md) | A first switch by a rename, or to a collection with its own alias, undoes edits | fixed |
| [1062](bug-1062-late-copy-undoes-a-takedown-in-the-successor.md) | A late plain copy undoes a takedown that was made after the switch | fixed |
| [1063](bug-1063-successor-refuses-a-forwarded-delete.md) | A delete fails with "outcome unknown" because a copy overtook it | fixed |
| [1080](bug-1080-upserted-row-survives-its-partitions-drop.md) | A row that was upserted with no partition survived its partition's drop | fixed |
| [1081](bug-1081-rest-score-replaces-a-field.md) | A REST search replaced a field named `distance` with the score | fixed |
| [1082](bug-1082-node-iterator-leaves-out-the-lowest-keys.md) | The Node SDK's query iterator left out the lowest keys | fixed |
| [1100](bug-1100-import-hides-a-takedown-from-a-switch.md) | A switch to a collection that was filled from an older file undoes takedowns | fixed |
| [1101](bug-1101-name-forgets-a-dropped-holder.md) | A name forgets a dropped holder's takedowns once it has moved again | fixed |
| [1102](bug-1102-import-into-a-former-holder.md) | An import into a name's former holder, and a switch back, undo a takedown | fixed |
| [1103](bug-1103-switch-between-copies-of-one-original.md) | A switch between two restored copies of one collection undoes a takedown | fixed |
| [1120](bug-1120-slow-seal-not-hedged-while-logs-fill.md) | A slow seal was not hedged if the logs began to fill after it was planned | fixed |
| [1140](bug-1140-default-parameters-of-frameworks.md) | The default search parameters of frameworks were refused | fixed |
| [1141](bug-1141-decay-raises-a-negative-score.md) | A decay raised a negative score | fixed |
| [1142](bug-1142-decay-flattens-the-order.md) | Far from a decay's origin, rows came in the order of their keys | fixed |
| [1143](bug-1143-asciifolding-folds-too-little.md) | `asciifolding` folded less than Milvus's | fixed |
| [1144](bug-1144-stemmers-know-one-spelling.md) | The stemmers knew only one spelling of a word | fixed |
| [1145](bug-1145-overdue-keys-of-a-role.md) | A role's overdue keys were fetched again and again | fixed |
| [1146](bug-1146-bulk-import-undoes-earlier-takedowns.md) | A bulk import undoes the takedowns from before its first job | fixed |
| [1147](bug-1147-switch-to-a-bulk-import-of-older-files.md) | A switch to a collection that a bulk import filled from older files undoes takedowns | fixed |
| [1160](bug-1160-audit-says-erased-of-a-readable-row.md) | The audit says "erased" of a row that another collection returns | fixed |
| [1161](bug-1161-reason-beside-a-retry-id-is-dropped.md) | A takedown's reason is dropped beside a retry ID | fixed |
| [1162](bug-1162-deletes-recorded-under-the-wrong-call.md) | Some deletes are on record under the wrong caller or reason | fixed |
| [1163](bug-1163-takedown-of-a-key-that-never-existed.md) | The audit shows a takedown of a key that never existed | fixed |
| [1164](bug-1164-switch-to-a-bulk-import-undoes-a-takedown.md) | A switch to a bulk import undoes a takedown | fixed |
| [1180](bug-1180-slow-log-blames-the-wrong-stage.md) | The log of slow queries blamed the wrong stage | fixed |
| [1200](bug-1200-iterator-refused-after-a-drop-on-a-slow-store.md) | After a partition's drop, a slow store stopped every new iterator | fixed |
| [1201](bug-1201-console-filter-during-an-upgrade.md) | During an upgrade, the console's filter had two meanings | fixed |
| [1202](bug-1202-refusal-after-the-fence-reads-like-one-before.md) | A forced recovery that failed after its fence did not say so | fixed |
| [1220](bug-1220-copied-bans-miss-keys-of-another-type.md) | Copied bans silently miss keys of another type | fixed |
| [1221](bug-1221-fast-clock-at-creation-hides-takedowns.md) | A fast clock at a collection's creation hides the takedowns that follow it | fixed |
| [1222](bug-1222-restore-ignores-a-restored-holders-takedowns.md) | A restore under a name ignores the takedowns of a holder that was itself restored | fixed |
| [1260](bug-1260-late-copy-revives-an-expired-row.md) | A late plain copy revives a row that expired only in the successor | fixed |
| [1261](bug-1261-switch-loses-an-added-default.md) | A switch loses the default of a field that the original gained after the copy | fixed |
| [1262](bug-1262-old-export-overrules-returned-deletes.md) | An old export overrules a returning replica's deletes | fixed |
| [1300](bug-1300-import-undoes-a-move.md) | An import undoes a move between partitions that overtakes its read | fixed |
| [1301](bug-1301-returned-delete-in-a-gap.md) | A returning replica's delete spares a row where the record has a gap | fixed |
| [1340](bug-1340-long-rows-in-other-regions.md) | under IP, searches missed long rows in the regions that they did not visit | fixed |
| [1320](bug-1320-rows-older-than-their-new-collection.md) | A name passes to rows that were read, and taken down, before their collection was created | fixed |
| [1321](bug-1321-grown-file-repeats-its-last-batch.md) | A grown file with auto IDs adds its former last batch again | fixed |
| [1322](bug-1322-switch-misses-a-stale-further-vector.md) | A switch does not notice a further vector that changed after its copy | fixed |
| [1323](bug-1323-repeated-copy-after-a-canary.md) | After a canary, a repeated plain copy undoes a takedown in the successor | fixed |
| [1324](bug-1324-copy-after-its-originals-drop.md) | A plain copy that lands after its original's drop undoes a takedown | fixed |
| [1325](bug-1325-late-copy-with-no-original.md) | A late plain copy undoes a takedown if no collection forwards to its target | open |
| [1326](bug-1326-stale-copy-that-looks-filled.md) | A stale copy passes for one that fills a field, if no write raises a version | open |
| [1327](bug-1327-bulk-import-overlaps-a-switch.md) | A bulk import that overlaps a switch undoes a takedown | fixed |
| [1302](bug-1302-other-bans-hide-a-loss.md) | Other bans hide the loss of a file of bans | fixed |
| [1304](bug-1304-seal-from-before-a-force.md) | A seal from before a forced recovery brings back writes that it gave up | fixed |
| [1440](bug-1440-a-burst-from-one-go-client.md) | A burst from one Go client failed its takedowns | fixed |
| [1441](bug-1441-edits-stayed-overloaded.md) | Edits stayed overloaded after a burst, and held up takedowns | fixed |
| [1442](bug-1442-overload-ended-in-timeouts.md) | An overload of writes, or a host that withheld cores, ended in timeouts | fixed |
| [1328](bug-1328-copy-races-a-takedown.md) | After a canary, a plain copy that races a takedown undoes it | fixed |
| [1329](bug-1329-copy-after-a-dropped-canary.md) | A plain copy undoes a takedown once the canary has been dropped | fixed |
| [1330](bug-1330-repeated-copy-renews-a-row.md) | After a canary, a repeated plain copy renews a row that expired in the successor | fixed |
| [1331](bug-1331-changed-file-repeats-its-rows.md) | A changed file with auto IDs adds its other rows again | fixed |
| [1280](bug-1280-takedown-reaches-one-branch.md) | A takedown that races a hybrid search leaves its row with part of its score | fixed |
| [1332](bug-1332-import-after-a-restore-repeats-rows.md) | After a restore or a bulk import, an import with auto IDs adds its rows again | fixed |
| [1333](bug-1333-further-vector-from-json.md) | A further vector cannot be imported from JSON | fixed |
| [1334](bug-1334-auto-id-row-returns-as-another.md) | A taken-down row with an auto ID returns as another row | open |
| [1500](bug-1500-view-put-across-a-force.md) | A view whose put spans a forced recovery brings back writes that it gave up | fixed |
| [1400](bug-1400-waking-follower-sent-many-copies.md) | A follower that woke from a stall was sent its backlog many times | fixed |
| [1580](bug-1580-quiet-gateway-keeps-asking-a-stopped-node.md) | a gateway that makes few calls keeps asking a stopped node | fixed |
| [1740](bug-1740-forwarding-shows-another-collections-rows.md) | A user reads a collection's rows and bans by forwarding its takedowns | fixed |
| [1741](bug-1741-a-name-carries-bans-past-a-grant.md) | A user reads and lifts another collection's bans by moving its alias | fixed |
| [1742](bug-1742-feed-page-ignores-defaults.md) | A page of the change feed ignores the defaults of added fields | fixed |
| [1743](bug-1743-a-copy-takes-the-originals-cursor.md) | A copy in another cluster accepts its original's cursor | fixed |
| [1744](bug-1744-no-dense-vector-stops-a-delete-by-filter.md) | A collection with no dense vector can fail every delete by filter | fixed |
| [1641](bug-1641-node-at-the-edge-of-its-disk-reloads-for-ever.md) | a query node at the edge of its disk reloads regions for ever | fixed |
| [1745](bug-1745-a-forwarded-replay-undoes-a-takedown.md) | During a change of model, a replayed delete lets an event undo a takedown | fixed |
| [1746](bug-1746-a-dropped-holders-versions-are-lost.md) | A name that is taken from a dropped collection forgets its versioned deletes | fixed |
| [1720](bug-1720-slow-nodes-were-taken-for-an-overload.md) | Slow nodes were taken for an overload | fixed |
| [1640](bug-1640-starved-store-does-not-slow-inserts.md) | a starved store slows inserts late or never | fixed |
| [1800](bug-1800-a-view-tags-a-large-write-once-for-each-row.md) | A new view tags a large write once for each of its rows | fixed |
| [1747](bug-1747-a-promotion-loses-a-moved-names-bans.md) | After a promotion, a name that had just moved lacks its old bans | fixed |
| [1620](bug-1620-a-new-voter-stalls-commits.md) | a replica that gets its vote while it is behind stalls commits | fixed |
| [1780](bug-1780-a-drill-fences-the-primary.md) | The last step of a drill fences the live primary for good | fixed |
| [1781](bug-1781-a-standby-has-a-name-without-its-rows.md) | A promotion just after a switch or a restore revives an old takedown, or loses old rows | fixed |
| [1782](bug-1782-a-slow-round-loses-its-deltas.md) | A copier whose rounds outlast the deltas fails needlessly, and fills the standby | fixed |
| [1783](bug-1783-repeat-takedowns-deletes-resent-listings.md) | `repeat-takedowns` deletes listings that an event stream has sent again | fixed |
| [1820](bug-1820-a-move-that-cannot-read-the-time-misleads-a-standby.md) | a name that moves while the logs stall reaches a standby without its takedowns | fixed |
| [1840](bug-1840-the-empty-key-is-shown-as-0.md) | The empty string key is shown as 0 | fixed |
| [1900](bug-1900-a-release-takes-an-old-filter-for-a-new-delete.md) | A release takes an old delete by filter for one made since the restore | fixed |
| [1920](bug-1920-a-filter-in-the-backups-own-history-holds-a-row.md) | A delete by filter in the backup's own history is listed as a reason to hold a row | fixed |
| [1921](bug-1921-a-promoted-log-starts-without-its-founders.md) | After a promotion, a shard may never get a leader | fixed |
| [1922](bug-1922-an-auto-id-insert-meets-a-drop.md) | An insert with auto IDs that meets a drop is refused as "unavailable" | fixed |
| [1930](bug-1930-a-refused-delete-ends-as-unknown.md) | A large delete that was refused every time could end with an unknown outcome | fixed |
| [1931](bug-1931-a-stale-catalog-says-not-found.md) | A gateway said "collection not found" just after the collection had been created again | fixed |
| [1880](bug-1880-compaction-comes-in-a-wave.md) | compaction comes in a wave, half an hour after a load | fixed |
| [1881](bug-1881-an-outage-is-taken-for-a-load.md) | an outage is taken for a load | fixed |
| [1882](bug-1882-one-region-stops-early-compaction.md) | one waiting region stops all early compaction | fixed |
| [1940](bug-1940-fence-is-not-immediate.md) | The guide said that a fenced primary refuses every call, though that takes a moment | fixed |

## Found in 9f9d0494, and in the work since

| # | What happens | State |
|---|---|---|
| [2000](bug-2000-a-gateways-stall-lost-a-challenges-count.md) | A gateway's own stall made a new call look like a retry | fixed |
| [2001](bug-2001-a-home-that-woke-late-passed-a-retry.md) | A home gateway that woke late could pass a retry | fixed |
| [2002](bug-2002-relisting-just-after-a-stall.md) | A new listing was refused just after its gateway had stalled | fixed |
| [2003](bug-2003-undated-relisting-after-a-pause.md) | For a second after a pause, a relisting with no send time was stopped by its own takedown | fixed |
| [2004](bug-2004-append-that-spanned-shards-after-a-pause.md) | A REST append that spanned shards failed as a repeat of itself after a pause | fixed |
| [2005](bug-2005-insert-that-waits-for-a-stall-is-dated-early.md) | A relisting that waits for its gateway's stall can be stopped by the takedown that it followed | open |
| [2020](bug-2020-slow-log-drops-earlier-tries.md) | The slow log gives a wait for query nodes as "rest of the read" | fixed |
| [2021](bug-2021-storeless-leader-refuses-a-slow-heir.md) | A leader that lacks the store keeps its lead, because its heir once stalled | fixed |
| [2040](bug-2040-part-0-is-read-last.md) | An import read a folder's part 0 last | fixed |
| [2041](bug-2041-range-index-restarts-in-each-split.md) | A bulk import began a pandas index again in each split | fixed |
| [2042](bug-2042-array-beside-parquet-is-refused.md) | A Parquet file could not take its vector from an array | fixed |
| [2043](bug-2043-file-made-from-an-export.md) | A file that was made from an export still counted as that export | fixed |
| [2044](bug-2044-spark-streams-uncommitted-parts.md) | The uncommitted parts of a Spark stream were imported | fixed |
| [2045](bug-2045-conditions-miss-bulk-imported-rows.md) | Conditions and releases did not see bulk imported rows | fixed |
| [2046](bug-2046-malformed-parquet-ends-nodes.md) | One malformed Parquet file ended node after node | fixed |
| [2047](bug-2047-long-list-takes-gigabytes.md) | A Parquet file of 896 bytes took gigabytes on an index node | fixed |
| [2048](bug-2048-false-row-count-spins-the-coordinator.md) | A footer that claimed 2^62 rows spun the coordinator | fixed |
| [2049](bug-2049-failed-job-keeps-a-key.md) | A failed bulk import kept a row's key after its erasure | fixed |
| [2060](bug-2060-backup-took-failed-reads-for-gaps.md) | A backup that met a blip succeeded, and its restore lacked live rows | fixed |
| [2061](bug-2061-consent-covered-failed-reads.md) | A blip widened an accepted gap, and takedowns came back | fixed |
| [2062](bug-2062-long-jobs-had-a-short-calls-patience.md) | One second of errors ended a backup, a restore or an export | fixed |
| [2063](bug-2063-lost-reply-ended-a-backup.md) | One lost reply ended a backup | fixed |
| [2064](bug-2064-steady-bans-failed-every-backup.md) | Under a steady flow of bans, every backup failed at its end | fixed |
| [2065](bug-2065-brief-503s-made-a-file-damaged.md) | A moment of 503s on one file made it "damaged" | fixed |
| [2080](bug-2080-condition-behind-nginx.md) | Behind nginx, the Go client's conditional write lost its condition | fixed |
| [2081](bug-2081-condition-after-retry-id.md) | A condition that followed a retry ID was ignored | fixed |
| [2082](bug-2082-proxys-copy-on-another-connection.md) | A proxy's copy of the Go client's write applied again | fixed |
| [2083](bug-2083-backslash-in-document-id.md) | LlamaIndex's delete left a document whose ID has a backslash | fixed |
| [2084](bug-2084-refused-with-a-retry-id.md) | A write with a retry ID was called refused after it had applied | fixed |
| [2085](bug-2085-refused-conditional-write-and-ban.md) | A conditional write was called refused when its resend met a ban | fixed |
| [2086](bug-2086-refused-conditional-write-by-pymilvus-2-4.md) | A conditional write by pymilvus 2.4 was called refused after it had applied | fixed |
| [2087](bug-2087-null-vector-shifts-column.md) | Older SDKs gave a row another row's vector | fixed |
| [2088](bug-2088-hybrid-level-of-older-go-sdk.md) | Go SDK 2.4's Strong hybrid search was served as Bounded | fixed |
| [2089](bug-2089-hybrid-timezone.md) | A hybrid search ignored the call's timezone, except in its filters | fixed |
| [2090](bug-2090-empty-page-of-hybrid-search.md) | A later page of a hybrid search was empty | fixed |
| [2091](bug-2091-older-iterator-rounds-scores.md) | The older search iterator skipped rows with round_decimal | fixed |
| [2092](bug-2092-node-field-called-score.md) | In Node, a field called score replaced each hit's score | fixed |
| [2093](bug-2093-search-like-beside-second-vector.md) | The Go client's SearchLike failed beside a second vector | fixed |
| [2094](bug-2094-dropped-fixed-property.md) | Dropping a field's fixed property falsified its description | fixed |
| [2095](bug-2095-request-id-behind-nginx.md) | nginx drops the request ID of pymilvus 2.4 and Java | open |
| [2096](bug-2096-refused-after-first-step.md) | The Go client's Create and AddField could say refused after they had applied | fixed |
| [2100](bug-2100-old-files-stay-after-a-long-backup.md) | After a long backup, old files were never deleted again | fixed |
| [2101](bug-2101-coordinator-cannot-start-among-many-views.md) | A new coordinator never started among many old views | fixed |
| [2102](bug-2102-seals-on-a-store-of-limited-bandwidth.md) | On a store of limited bandwidth, seals never finished | fixed |
| [2120](bug-2120-searches-refuse-takedowns-in-a-partition.md) | An overload of searches refuses takedowns that name a partition | open |
| [2121](bug-2121-exact-searches-refuse-deletes-by-filter.md) | An overload of exact searches refuses deletes by filter | open |
| [2122](bug-2122-a-trickle-holds-back-a-returning-replica.md) | After a burst of writes, a trickle keeps a replica from catching up | open |
| [2140](bug-2140-repeat-takedowns-repeats-expiry.md) | `repeat-takedowns` deletes live rows that only expired in the primary | fixed |
| [2141](bug-2141-forwarded-versioned-delete-removes-a-newer-row.md) | A forwarded versioned delete removes a newer row | fixed |
| [2142](bug-2142-switch-lets-a-replayed-delete-outrank-a-takedown.md) | After a switch, a replayed versioned delete outranks a moderator's takedown | open |
| [2143](bug-2143-standby-has-a-switch-without-its-carried-deletes.md) | A standby has a switch without the deletes that it carried | fixed |
| [2144](bug-2144-repeat-takedowns-misses-a-name-that-moved-here.md) | `repeat-takedowns` silently misses a name that has moved in the new cluster | fixed |
| [2145](bug-2145-restore-after-a-promotion-asks-no-consent.md) | After a promotion, a restore of a dropped collection asks for no consent | fixed |
| [2146](bug-2146-repeat-takedowns-after-a-second-failover.md) | After a second failover, `repeat-takedowns` claims the first primary's takedowns and repeats none | fixed |
| [2147](bug-2147-import-with-auto-ids-cannot-be-sent-again-after-a-failover.md) | After a failover, an import with auto IDs leaves out the rows that were lost | fixed |
| [2148](bug-2148-replay-lists-rows-that-a-restore-held.md) | The replay after a restore lists the rows that the restore held | open |
| [2149](bug-2149-relisting-under-the-successors-own-name-is-skipped.md) | After a switch, a newer event under the new collection's own name is skipped | open |
| [2150](bug-2150-repeat-takedowns-deletes-a-row-that-an-event-inserted.md) | `repeat-takedowns` deletes a row that a versioned upsert has inserted since | open |
| [2151](bug-2151-a-promoted-store-keeps-an-unpublished-collections-rows.md) | A promoted store keeps the rows of a collection that it never had | fixed |
| [2152](bug-2152-a-new-collection-lacks-the-deletes-of-a-freed-name.md) | A new collection lacks the deletes of a name that a rename has freed | open |
| [2153](bug-2153-feed-calls-a-copied-ban-a-plain-delete.md) | The feed shows a copied ban of a string key as a plain delete | open |
| [2160](bug-2160-resent-reset-undoes-a-change-of-password.md) | A resent reset of a password undoes a later change | fixed |
| [2161](bug-2161-resent-grant-undoes-a-revocation.md) | A resent grant undoes a revocation that used other words | fixed |
| [2162](bug-2162-truncate-empties-a-hidden-successor.md) | A user's truncate empties a collection in which she has no right | fixed |
| [2163](bug-2163-a-grant-on-one-database-covers-the-cluster.md) | The first version of a grant widens one database to the cluster | fixed |
| [2164](bug-2164-applied-call-is-refused-for-its-rights.md) | A call that applied is called refused when its retry lacks the rights | open |
| [2165](bug-2165-applied-write-is-refused-by-a-quota.md) | An applied write with a retry ID is called refused by the quota that it used up | fixed |
| [2166](bug-2166-revocations-starve-a-takedown.md) | Other users' revocations keep a takedown by filter from ending | open |
| [2167](bug-2167-revocation-strips-a-renamed-collection.md) | Revoking on one collection also revokes on another that once had its name | fixed |
| [2168](bug-2168-a-create-shows-a-live-collections-bans.md) | A user reads a live collection's bans by creating one under its old name | fixed |
| [2169](bug-2169-node-takes-a-refusal-for-no-collection.md) | Node's hasCollection says that a collection does not exist when it is refused | open |
| [2170](bug-2170-a-quotas-debt-binds-one-gateway.md) | A large call's debt binds only one gateway, and only for an idle minute | open |
| [2171](bug-2171-javas-iterators-fail-at-a-quota.md) | Java's iterators fail at a quota, where the guide says that the SDK backs off | open |
| [2172](bug-2172-a-revocation-stops-a-gateway-without-the-store.md) | After any revocation, a gateway without the store refuses takedowns, even a token's | open |
| [2180](bug-2180-repeat-empties-the-live-collection.md) | `repeat-takedowns` empties the collection that an alias has moved to | fixed |
| [2181](bug-2181-repeat-deletes-a-relisting-after-a-switch.md) | `repeat-takedowns` deletes a relisted key once the old collection has been emptied | fixed |
| [2182](bug-2182-repeat-misses-the-other-type-of-key.md) | `repeat-takedowns` misses a name that has moved to the other type of key | fixed |
| [2183](bug-2183-repeat-misses-a-collection-made-again.md) | `repeat-takedowns` misses a collection that was dropped and made again | fixed |
| [2184](bug-2184-long-jobs-give-up-early.md) | Backups and exports give up well before their minute | fixed |
| [2185](bug-2185-slow-download-withdraws-a-view.md) | A region that takes over a minute to download is never served | open |
| [2190](bug-2190-hexadecimal-parts-out-of-order.md) | A folder that Polars wrote is read out of order | fixed |
| [2191](bug-2191-namesakes-truncate-taken-for-a-takedown.md) | An import takes a namesake's truncate for a takedown | fixed |
| [2192](bug-2192-import-undoes-a-namesakes-takedown.md) | An import undoes a takedown in a collection that has just been dropped | fixed |
| [2193](bug-2193-shared-prefixes-take-gigabytes.md) | A Parquet file of 15 KB takes 1.5 GB on an index node | fixed |
| [2194](bug-2194-bad-parts-end-every-index-node.md) | A folder of bad parts ends every index node, and its job does not fail | fixed |
| [2195](bug-2195-switch-deletes-bulk-imported-rows.md) | A switch deletes the bulk imported rows of a restored collection | fixed |
| [2200](bug-2200-password-skipped-under-a-used-retry-id.md) | A change of password was skipped under a retry ID that another had used | fixed |
| [2201](bug-2201-plain-grpc-cannot-revoke-twice.md) | Plain gRPC could not revoke a privilege on a second collection | fixed |
| [2202](bug-2202-resent-grant-on-a-namesake.md) | A resent grant gave access to whatever had since taken its name | fixed |
| [2203](bug-2203-repeated-revocation-reaches-a-former-name.md) | A repeated revocation took away the grant on another collection | fixed |
| [2204](bug-2204-grant-widened-for-a-client-of-one-database.md) | A grant by a client of one database held in the whole cluster | fixed |
| [2205](bug-2205-prompt-repeat-called-refused.md) | An applied REST write was called refused when it was repeated at once | open |
| [2206](bug-2206-spaced-condition-after-a-reason.md) | A condition after a reason was ignored if a space followed its colon | fixed |
| [2207](bug-2207-retry-at-a-keeper-that-has-just-woken.md) | A retry undid a takedown at a gateway that had just woken | fixed |
| [2210](bug-2210-a-delete-forwarded-back-removes-a-newer-row.md) | A versioned delete that is forwarded back removes a newer row | fixed |
| [2211](bug-2211-repeated-takedowns-empty-an-alias-and-stop-its-switch.md) | `repeat-takedowns` empties an alias, and stops the switch that it asks for | open |
| [2212](bug-2212-a-moved-canary-hides-another-aliass-takedowns.md) | A canary that the primary moved hides the takedowns under another alias | fixed |
| [2213](bug-2213-repeated-takedowns-miss-a-name-renamed-there.md) | `repeat-takedowns` misses a name that was renamed there and dropped here | fixed |
| [2214](bug-2214-a-late-copier-leaves-rows-in-a-promoted-store.md) | A copier that wakes after the promotion leaves rows in the promoted store | fixed |
| [2215](bug-2215-a-revocation-reaches-the-names-last-holder.md) | A revocation also removes the grant on the name's last holder | open |
| [2216](bug-2216-a-revocation-on-nothing-stops-a-wider-grant.md) | A revocation on a dropped collection stops a grant on the cluster | fixed |
| [2217](bug-2217-a-spared-row-stops-the-last-switch.md) | A row that a forwarded delete has spared stops the last switch | open |
| [2218](bug-2218-a-truncates-mark-survives-in-another-shard.md) | An import undoes a takedown, since a truncate's mark survives in another shard | fixed |
| [2219](bug-2219-a-truncates-mark-reaches-a-fourth-namesake.md) | An import into a fourth namesake undoes a takedown, since a truncate's mark survives | open |

## What remains

The work that CI refused is e5c8c0f2, which c39cd7fc took out of the tree. [It is back](../cluster/bringing-back-e5c8c0f2.md), with its fuller fixes of 339 and 347.

**Lost data and wrong answers.** In the open ones below 2000, [two histories send the same bytes](../../docs/sdk-faults.md), and need opposite results.
[The state of the work](../README.md#the-known-losses) lists the later ones, which a server can fix, and the limits of cures that have no numbers.

**Outages and refusals.** Attempts at 156 and 848 failed, and that at 495 does not cure its own case. 176, 184, 301, 884, 885 and 890 have had none. 309 is a shortage of processor time.
K15, K24's restarts, K28's floods of connections and K30 have no case.

**Limits of bugs that are marked fixed.** None has a case.

- 840: a live row is held if the record of writes is lost.
- 730: a returning delete also removes a later conditional upsert. 802: if the stream nodes' clocks and one gateway's jump ahead together, rows outlive their TTL.
- 602: filters over thousands of collections of overlapping polygons are refused, though 9c5d3a5 answered them.
- 496: an owner that keeps only refinements cannot mend. 678: a gateway that is killed, or runs 9c5d3a5, loses its challenges. 880: the catalog's history is smaller, but still quadratic until it is first pruned.

**Leads with no case**

- [Some failures on an overloaded machine](../testing/flaky-tests.md#failures-on-an-overloaded-machine) are not explained.
- A switch back from a collection with a shorter TTL may delete rows that are live in the old one (813).
- Node's `searchIterator` counts before it takes its snapshot. The fix of 550 tells a client's calls with auto IDs apart only by their sizes. Java's search returns 0 for the empty key.
- Memory rose from 615 to 713 MiB in ten minutes of churn. A paused gateway stalled two deletes, where P242 allows one. The `retries` profile's cluster once did not start.
- [A benchmark's queries have failed](../performance/cost-of-the-cures.md) near saturation on a busy host. We had read those as timeouts, but the benchmark ranks every failure as 5 s however soon it came.
- Java's `describeIndex` throws on a nested index parameter, which 0f898bb2 answered.

**Tests**

- [Rolling upgrades](../testing/rolling-upgrades.md) lost nothing, but failed 36 of 105,200 calls, most of them in the old program.
- `TIDEWATER_READ_REPLICA=remote make regression` uses stateless gateways. 1,046 of 1,370 cases have run so, on two cores each, and ten failed. Two had met a fault that is now mended, and one is bug 890. Seven assumed the other layout in their set-up, and now ask for it. They have no stateless form.
- [The last check of the promises](../testing/promises-checked-on-2e07c86e.md) left 14 unchecked, and four more cannot be checked on one machine. It found that a saturated gateway's refusals are late (P75), which has no case yet.
- No independent test has tried the fixes of 825, 827, 828, 830, 831, 892, 985, 993, 994, 996 or 997. For 845, 920, 945 and 946 one only ran their cases, and 891 was only read.
  Those of 194, 240, 262, 332, 342, 347, 449, 455, 495, 497, 538, 550, 552, 557, 601, 603, 646, 655, 657, 659, 663, 665, 687, 691 to 694, 700, 701, 710, 720, 725, 726, 731, 733, 740, 741, 745, 751, 785, 795, 811, 812, 818, 820, 856, 857, 866 to 868, 871, 872 and 876 were at most read.
- An independent reader compared every changed check with 9c5d3a5's, and these are still weaker. `TestRecallIsMetAtOnceAndThenWithLittleToSpare` allows more wasted probes (332). The stub in `TestAnAddedFieldIsNotConfusedWithADynamicOne` reports staleness itself.
  The checker's `switchAliases` deletes doubtful rows before each switch, and does not record that. `TestARestartedNodeBorrowsWithoutTheRegionsFiles` wipes the images first, and `TestARestartEmptiesADiskThatIsNearlyFull` no longer asks `HasImages` (496). `TestStagedInserts` may take more seeds to see one event.
  The cases that import a changed file again now accept a refusal (925), and the benchmark's tests have one thread under the race detector.
- About 25 fixed bugs have no cost in their files, among them 447 to 458 and 580 to 587.
- Many new Go tests were never run without their fixes. K70 is not undone. K38 to K41, K44 and K51 to K55 are not explained.
- `test_damage.py` leaves out horizon marks and seal files, and checks that damaged records are served, but not that they are mended. `test_every_client.py` leaves out string keys, partitions, conditions and sealed rows. The fuzzer of limits uses only REST, and is not in CI.
- Two cores for each regression case would save about ten, but an independent reader found that weaker, since races get less room.
- Not done: the whole fault suite in one run on an idle machine, and 30 runs of K42 and K43. The last check of the promises came before the last fixes, on a shared machine.
