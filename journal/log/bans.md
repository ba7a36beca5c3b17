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
