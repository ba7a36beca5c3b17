# The simulator

`internal/lab/sim` runs a cluster in one goroutine from one seed: three or four stream nodes with up to three
shards, two or three gateways, two coordinators, two index nodes and three query nodes.

    go test ./internal/lab/sim                                   # the stories and 200 seeds
    go test ./internal/lab/sim -run Seeds -seeds 10000 -timeout 0
    go test ./internal/lab/sim -run Seeds -seed 7214 -seeds 1    # replay one, narrated
    go test ./test/mutants -run Caught/by_simulator -plant -v -timeout 0

A seed costs about 0.26 s of CPU. It replays exactly on one commit, which a test checks by hashing every
message with its time; any change to the timing of messages gives the seeds new meanings.

## What is real

The log with its files, the shards, the gateways' barriers, leases and writes, the planner, the index jobs,
and the segment and view files are production code. Stand-ins take the place of the roles' goroutine loops,
the transport, etcd, the query nodes (which replay the real files) and the gateway's merge. So it says
nothing about those, nor about approximate search (promise 8). The tests on real processes do.

Three seeds in four overlap faults for 25 s: kill, clean stop, pause, power loss with torn writes (of one
node or of every stream node), old, empty, corrupt, slow and full disks, isolation, one-way cuts, delay,
loss and reordering, clocks moved by up to an hour, nodes that hear of no new view (which makes rival
coordinators), and a store that fails before or after a put. Elapsed time runs up to 1% fast or slow. Only
one node's disk is spoilt until the shards have made that good. The fourth seed has one fault at a time, and
holds every call through a healthy gateway to promise 9's limits.

The model takes each shard's history from the first replica to apply it, and holds every other replica,
view and answer to it. Each write carries its number, so one that applies twice, or after a refusal, is seen
at once. Every query asks for all rows. After the faults the cluster must become whole, seal everything,
take a write and a strong query through each gateway, trim its logs and forget dead gateways.

## What it found

The first 1,500 seeds found two bugs, and the first 10,000 (on d888656) one more, and one in the simulator.

1. **A shard stuck for ever** (seeds 31, 110, 397; mended in 1abb78c). The catalog replaces a dead node, but
   before the log has removed it another member restarts, and must hear from every voter. The replaced node
   comes back with an empty disk, finds no folder and no mention in the catalog, and runs no replica. Each
   part was right by its own rules. Now a node runs a replica of any shard that a peer calls it about, and
   drops it when the calls stop.
2. **A refusal that blamed a delete which might never commit** (seeds 260, 384, 420; d7bb3fc). The leader
   judged late inserts against deletes that it had only proposed, and refused at once. Refusals now wait for
   the round's entry.
3. **A collection that was never sealed** (seed 7214; 3a3370d). The coordinator was cut off for 0.8 s while
   it prepared view 1, so every query node was marked as failing. A node recovers by preparing the current
   view, and there was none.
4. **Its own gateway** (seed 1313; f591627) trimmed a mirror under a read in progress, and then reported the
   refusal as a lack of progress. The real gateway pins its view, and now the stand-in does. No check changed.

None of these gave a wrong answer or lost a write. We expected the leases to be where the bugs were; the two
that mattered were losses of progress at the joins between packages. One more came from reading: a trim
worked out just before the log handed out an empty snapshot would have described the log it had dropped (ab81bf9).

On f29daef, seeds 0 to 9,999 then all passed: 231,000 faults, 80,000 elections, 11,000 spoilt disks, 306,000
views, 5.2 million acknowledged writes and 5.8 million answers, in 45 minutes of CPU. Merges of deltas are
thinly covered, with 147. The slowest calls with one fault, in simulated time:

| | Bounded | Session | Strong | Insert | Delete |
|---|---|---|---|---|---|
| d888656 | no wait | 1.01 s | 1.04 s | 0.94 s | 1.80 s |
| f29daef | no wait | 0.62 s | 0.87 s | 0.77 s | 1.80 s |

## Checking the checker

A first test, since moved to `test/mutants` and made stricter (see planted-bugs.md),
built the simulator with one line of production code changed. All nineteen were caught
(at 4e817e5), all but one within 80 seeds.

| Promise | Planted | Seed | Caught as |
|---|---|---|---|
| 1 | Acknowledge before fsync | 6 | A shard that cannot recover after a power loss |
| 1 | Trim unsealed writes | 7 | Replicas that disagree |
| 1 | Forget retry IDs at an election | 3 | A write applied twice |
| 2 | Answer probes without a quorum | 41 | A session's own token refused |
| 2 | Join a barrier that began 20 ms ago | 1 | A strong query that misses a write |
| 3 | Ignore the bound; ignore the token | 5, 5 | A stale snapshot |
| 4 | Keep a row that a delta replaces | 7 | A stale row in a view |
| 5 | Call a doubtful write refused | 49 | Refused, and then applied |
| 6 | Acknowledge a delete at once | 7 | A deleted row returned |
| 6 | A new leader does not wait | 22 | The same |
| 6 | Count a lease from the grant's arrival | 29 | The same |
| 6 | Use a lease before its feed | 383 | The same |
| 6 | Lease an unregistered gateway | 0 | A wrong count of holders |
| 7 | Skip a gap in the feed | 3 | A stale row in an answer |
| 7 | Stamp by the wall clock alone | 3 | A replica's own assertion |
| 7 | Lose the rows that compaction evicts | 13 | A row missing from a view |
| 9 | Wait 2 s for a silent leader | 12 | A query that took 1.54 s |
| 10 | Trust an old disk | 78 | A replica serving before it had caught up |
