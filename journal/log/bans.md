# Bans: a takedown that no later write undoes

## The problem

A price edit that is queued before a takedown and sent after it puts the listing back. It is a new write, so no guard against retries can stop it.
Seven open bugs were cases in which a retry could not be told from a new write either. All of them need a refusal that rests on no clock.

The targets were ten million bans, no measurable processor time for each write, small Raft snapshots, a bounded number of objects, and bans that outlive a drop.
[Another entry](../api/bans-api.md) has what clients see.

## Where the bans live

| Option | Why not |
|---|---|
| In the store, written before the acknowledgement | A store outage would block legal takedowns, and a leader would still need to order each ban against writes |
| In the Raft snapshot | 250 MB at each trim, and gone with the collection |
| A hidden row for each banned key | Leaders write blindly, and cannot read sealed rows |
| In the log, moved to the store by each seal, and all in each replica's memory (chosen) | |

Records form a grow-only set, in which a lift names a ban's ID. That one property removed most of the cases. A repeated seal, a ledger that is ahead of the replica,
a replayed log, a backup and another cluster are all a union.

A snapshot holds the time of the last ban and that one record, under 64 bytes beside its note. A replica whose own last ban differs has skipped some, and loads the ledger again.
The record doubles as a check: a ledger that lacks it has been rolled back, and the replica refuses rows rather than guess. A collection with no bans pays two listings when a replica opens.

## The digest

The takedowns' digest is SHA-256, which says nothing of a key's shard and would have to be computed for every row. A ban's digest is the 64-bit hash that places the key, and 64 bits of SHA-256.
The first half makes each shard a range under any shard count, and is all that an honest write computes. The second is compared only on a hit, since anybody can make the first collide.
With ten million bans and a trillion honest keys, the chance of any false refusal is about 10⁻²⁰.

The hash of an integer can be inverted. No digest hides a small integer anyway, and it lets a sync delete those rows at once. String keys need a scan.

## The files

A manifest under compare-and-swap would notice any missing file. But every shard seals at the same moment, so 64 shards would take 64 rounds of it. The ledger is instead the union of a folder
of content-addressed files, which anybody may merge: store the union, then delete the inputs. Each file is stored twice, since nothing can recompute it.
A listing is not atomic, so readers list until no file has gone between two listings. The price is that the loss of both copies of an older file goes unnoticed.

## Races

- The check runs when a write is stamped, so a staged insert is checked after its last chunk. Proposed bans count, since a write that commits after them commits with them.
- `force-recover` replays the bans in the gateways' mirrors. It also commits a deposed leader's unconfirmed rows, which that leader accepted without knowing of later bans.
  That was found by reading, not by a test. The forced entry now deletes any such row.
- A sync copies lifts before bans. Otherwise a ban that was lifted long ago would delete a relisted row.

## Measurements

All on four cores of a shared AMD EPYC that was busy with other tests, with the store in memory. `BenchmarkTenMillion` has all ten million in one shard, with a note for each ten.

| Variant, three runs each | Load | A look-up with its notes |
|---|---|---|
| Files in turn, notes decoded | 5.5 to 6.6 s | 30 to 32 ms |
| Four files at once, notes skipped (kept) | 4.4 to 5.9 s | 19 to 20 ms |
| The same, with the map sized in advance (dropped) | 5.2 to 6.2 s | |
| The kept one, later, with the collection's root in each note | 6.5 to 7.5 s | 24 ms |

Both guesses about the load were mostly wrong: neither the notes nor the map's growth dominate. The likely cause is a cache miss or two for each insert, since a failed probe also takes 170 to 310 ns.
A sorted array would take 24 bytes a ban in place of 45, but needs a second structure for new bans. At 60,000 rows a second the probes take under 2% of one core, so Go's map stayed.

The standard workload ran with 200,000 rows, two shards and 1,000 queries a second on three cores, for 30 s, alternately without bans and with ten million.
Windows this short fail the benchmark's conditions for a steady state, with bans or without, so these runs only compare.

| | No bans | Ten million |
|---|---|---|
| Processor time a query, ms | 1.212, 1.295, 1.297, 1.285, 1.327 | 1.243, 1.280, 1.316, 1.152, 1.264 |
| Median insert, ms | 6.6 to 7.1 | 12.5 to 13.0 |
| p99 of inserts, ms | 14.3 to 17.3 | 20.9 to 23.9 |

The extra 6 ms is far more than a loopback round trip. The check of a batch that spans shards is a second request, which presumably waits out the gateway's pacing as the write does.
Filters in the gateways would remove it, if 6 ms of the 150 ever matter.

`bans sync` brought the ten million into an empty collection through its logs in 85 s. A second sync, with nothing to copy, took 22 s, since it compares whole ledgers.

## Tests

The simulator's `TestBans` passed 150 seeds, with 38,814 refusals, and 117 loads that ended in a leader. It caught each of four planted bugs within six seeds.
The scenario `bans` caught three more, and also failed, rightly, before restores carried bans. The fuzzer caught a missing check across shards, a lost lift and an ignored condition, each within 16 s.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Bans in a write that spans shards

The gateway [asks each shard](../../internal/role/gateway/bans.go) about bans first, so that the call can be refused whole. Each leader checks again when it gives the timestamp.
A ban that arrives between the two is enforced, and the call's outcome is then unknown.

## Rare cases

These details were moved here from [the guide](../../docs/guide/bans.md), where they buried its recipe. They describe cluster version 38.

- Lookups and listings also show the bans that have been lifted. Over REST, those have the field `lifted`.
- A lift names its bans, so a delayed one cannot lift a later ban. Without `--ban`, the command names those that the keys have when it starts.
- A ban by filter bans the keys of the rows that match now. It is not a rule for future rows, and is guarded against retries as a delete by filter is.
- The ledger keeps each ban's and lift's time, caller and reason for ever. The caller is an address, and the [token's name](../../docs/security.md).
  A reason has up to 1,024 bytes. Put nothing in it that must be erased.
- A string key is kept only as a 128-bit digest, so a listing shows it only if you name it. An integer key can be worked out from its digest, and is shown.

### What a writer sees

| The call | Result |
|---|---|
| Has a banned key | It is refused whole, on every shard, with code 1100. No stock SDK retries that |
| Spans shards, and a ban arrives while it is under way | The outcome is unknown. The banned key is not written, but the other shards' rows may be |
| May be an SDK's retry of a batch that applied before the ban | The outcome is unknown, since the batch's other rows are stored |
| Is a [partial update](../../docs/guide/partial-updates.md) | The banned keys are skipped |
| Is an import or a restore | The banned rows are left out, and counted. An import then exits with 3 |

The error names the keys, up to 100 for each shard. They are also in `bannedIds` over REST, in `extra_info["banned_keys"]` over gRPC, and in `client.BannedKeys(err)`.
Send the batch again without them.

### Drops, copies and other clusters

Bans belong to a collection's **name**. They outlive a drop, and bind the next collection of that name, with any number of shards.
They also follow the name through a [rename or a switch of an alias](../../docs/guide/aliases.md#what-follows-a-name). What a collection bans or lifts after it has given up a name does not reach that name.
If the key's type changes, a ban of the integer 7 binds the string "7" too. The change is refused while the name has a ban in force of any string, or of 0. Keep the type, or use a new name and ban the keys there.
The empty string and the integer 0 share one ban, which lists of bans show as 0.
`bans copy` and `bans sync` convert integers other than 0, and numbers' texts of up to 11 characters. They apply those, and fail if any other ban is left. Ban its key in the collection yourself.
A backup carries them, and a [restored collection](../../docs/operate/backup-and-restore.md) begins with those of its source, from both the backup's place and the cluster.
From then on, a collection under another name has a ledger of its own. An export carries none.

- New bans of string keys cost a scan of the collection's keys.

### Lost bans

- A ban that is in no backup and has not been synced is lost with its cluster, or with a rollback of the whole cluster.
- If the store loses both copies of a file of bans, the shard's leader stores them again within about a minute, from its memory. **Do not restart the stream nodes or drop the collection meanwhile.**
  `tidewater status` then shows `bans_repaired` for an hour. Those bans may have lost their reasons, callers and dates.
- If no replica has them, `status` shows `bans_lost` or `bans_unreadable`. Put the file back, or run `bans sync` with a place that has those bans. Failing both, delete `bans/NAME/tallies/` in the store, and repeat the bans, newest first.
  Only the very bans that were lost count. If a sync has also brought older ones, or an earlier release counted them, check the list in the place and then delete the tallies.
  Until then the collection's names cannot move, listings fail, as do lookups that find a key unbanned, and a restore needs `--accept-missing-takedowns`. Under a dropped collection's own name, that gives the lost bans up.
  After a drop, the same goes for its free name. A sync or a copy does what it can, and then fails. A backup is made with a warning, and its restore needs consent while those bans are missing.
- `force-recover --accept-data-loss` keeps every ban that was sealed or that a running gateway saw. It prints the time after which others may be lost.
- A replica that starts reads its shard's bans from the object store, under `bans/`. Until it has, it is not ready, and as a leader it takes deletes and bans but no rows.
- Each of those files is stored twice. If neither copy can be read, or the ledger has fewer bans than it had, `tidewater status` shows `bans_unreadable`.
  Put the file back. Failing that, remove its damaged copies and at once run `bans sync` with a place that has the bans.
