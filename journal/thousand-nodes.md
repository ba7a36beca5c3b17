# A thousand nodes

The aim is to grow a loaded cluster of 400 million rows from 30 query nodes of four cores to a
thousand machines, by adding nodes of one core all at once. Nothing may cost machines times machines,
and the rows must spread within about three minutes. This entry is the work done **before** any such
cluster existed: arithmetic, the planner on a fake clock, and 500 processes on one machine.

## What arithmetic found

Take 8,000 regions, a 64 MB delta every 2 s with 150,000 changed keys, and 1,800 deltas since the
oldest base. The store manages a few thousand requests and about a gigabyte a second.

| At 1,000 nodes | Before | Now |
|---|---|---|
| Moving a region | Replay every delta since its base: up to 2 GB of keys and 7,000 requests, **for each node** | Borrow 25 MB from an owner, and make three requests for the centres |
| A view's deltas | About 11,000 requests and 1.5 GB from the store | 7 index nodes read the file, and send 314 KB to each node |
| A view's share and Prepare | Over a megabyte for each node | Under 12 KB (`view`'s test) |
| 500 nodes joining | A million events and 200 MB from etcd, under time limits of 1 s | Events go only to the other roles |
| A round of moves | 3.3 s of the planner's own goroutine | 2.5 s beside it, once |
| Choosing owners for a search | 300 µs and 60 KB | 110 µs and 8 KB (`BenchmarkCover`, busy machine) |

"Before" is an estimate in the first four rows, and measured in the last two.

**A bug found by reading.** A node that loaded nothing for a minute was declared down, and a node
loads all its regions as one batch. After a restart of everything at 300 million rows they would all
have been down, and the first to finish would have been given every region. Any step of loading now
counts as headway while the node lacks a region that nobody else serves.

## Moves borrow

Compaction already borrowed rows from a region's owners. A new owner now does so too, by the same rule:
when the deltas weigh 32 times the region. It takes the rows at a published view, with their cells,
and catches up from there. A region of 50,000 rows costs 0.16 s of processor time, both ends
together, against 0.07 s for a bare base file. A move never falls back on the store, where a thousand
replays would starve the seals. It waits for a lender instead.

The price: compaction compares two owners' rows before it trusts them, and those may now be copies
of one another. A mistake in one node's memory can so reach a base file. Disk errors cannot, since
every row is checked as it is read.

That was later narrowed. Nothing independent and cheap exists at the time of the compaction: which rows are
dead follows only from every key changed since the base, and reading those is what borrowing avoids. Making a
borrowed copy replay instead would cost that for all of a lost node's regions. But the evidence exists *earlier*,
while the two copies are still strangers. So each copy keeps a running digest of its live keys and fields, and reports
it with its count at every view, and the planner [compares](../internal/planner/regions.go) them. A borrower sums what it was
sent, so memory that changed under the lender shows too. A region whose owners have ever differed is rewritten at once,
from its files, and the alert fires. Before, a wrong copy went on answering until its compaction.

What is left is a delta misapplied by a region's only copy, between the loss of the other and the loan, and a mistake that
every node makes alike, which two owners never caught. A new coordinator does not inherit a dispute, and finds it again only if
both copies are still there.

## Couriers

Every node needs every changed key, because nobody knows which region holds one. We thought of
three ways to spare the store, and built only the last.

- **A tree of query nodes.** It puts bulk traffic on one-core nodes in the path of every view, and one
  slow node holds up its subtree.
- **The delta's writer serves it.** One node would send 300 MB a view, and a different one each
  time, over links that have gone cold.
- **A few index nodes read the whole file**, and each query node stays with one. There are two, and
  one more for each 200 nodes. Keys go sorted, as steps, without their times: 189 KB for 150,000
  numbered keys. Random 64-bit keys or strings would be about six times that.

Up to 66 nodes the store is read directly, as before. The threshold shrinks with the seals, so the
fault suite's small clusters use couriers, and its scenario of usual size does not.

This cost still grows as changes times machines. It no longer passes through one place.

## The layout

Moves used to come in rounds. Each round waited for its slowest node, none began while any node was
in doubt, and a copy might move several times as the layout converged. Now `placement` converges in
memory, the planner keeps the wanted owners, and each move starts when its two ends have room: one
loan at a time on one core, and three on four. Second copies are borrowed from the new nodes.

Quality was judged on a stand-in: 1M rows of the standard data as cells, in 8,033 regions, of which a
query's nearest 250 touch 80. Nodes visited, with no weak owner left out:

| Nodes | Rounds (equal shares) | Now (shares by cores) | Two k-means from nothing (equal shares) |
|---|---|---|---|
| 30 | 9.3 | 7.8 | 8.0 |
| 530 | 30.2, moving 17,052 copies | 26.6, moving 12,897 | 28.7 |
| 930 | 36.1, moving 6,920 | 34.3, moving 6,457 | 34.4 |

We expected the greedy layout to be poor after so large a change. It was not, and starting afresh
gains nothing. Filling a new node by nearness alone, or from a random seed, was up to 2 visits worse.
Keeping both copies of a neighbourhood on one pair of nodes was 4 worse. **So visits are the cost that
remains**, and only leaving out weak owners lowers them.

Two tests failed on the way. Losing one node in eleven moved 148 copies where 120 are allowed, until
copies that are moving anyway were allowed to go anywhere nearer. And the new timing set identical
rows circling for ever: each compaction passed them on in a delta, whose weight made the next region
due. Deltas that list no change no longer count toward that.

`TestAThousandNodesJoin` runs the planner against nodes that hold nothing, with a move taking a
second and one node too slow for any view. With `-regions 8000`, 500 nodes have their shares after
92 s, and 470 more after 25 s. No copy moves twice, and views keep their pace.

## Hundreds of processes

One machine of 32 cores, shared and busy. A million rows of 64 dimensions in about 1,600 regions, 150
queries a second with their writes, six query nodes, and then 300 more at once. One run each.

| | Before (33b2301) | After (466bd7f) |
|---|---|---|
| Sent by the meta nodes, once settled | 38 to 77 MB/s | 1.3 to 2.1 MB/s |
| Their cores | 0.9 to 1.4 | 0.4 to 0.6 |
| Query nodes' requests to the store, once settled | 430 to 580 a second | 3 to 6 |
| The same, in the first 10 s | 7,400 | 300 |
| Strong p99, whole run | 234 ms | 55 ms |

Both spread the rows within 20 s, since at this size a replay is cheap. The machine was busier
during the first, so the latencies prove little.

We then ran 500 twice (3c038bb), killing the coordinator and a query node, and pausing another and a
courier. **In the first run the gateway answered almost nothing for a minute.** The machine's load
average was 120 to 200, from other work too, and the stream nodes, which have no part in any of this,
held an election every few seconds. We take it for starvation, but did not record the gateway's
processor time. In the second, at a load of 45, no call failed and the strong p99 was 34 ms. Neither
run broke a promise or lost a row.

## Smaller things

- When etcd falters, hundreds of leases can lapse together, and regions would lose both owners. A
  node now keeps its regions for as long as it answers the coordinator.
- Gateways and index nodes greet each query node every 8 s, so that no search or compaction opens a link.
- Among hundreds of nodes, moves wait for a seal's view and do not make their own.
- The console already asks only the other roles beyond 100 nodes, and an idle link carries no pulses.

## Rehearsing the growth

The plan became batches of 130 one-core nodes, mostly with no traffic. After two, the 28 old query nodes are drained
and return as index nodes. On that network a link unused for 30 s takes seconds to open, and each machine
stops for 0.3 to 2.7 s about twice an hour. We read every time limit with that in mind.

**Found by reading.**

- A query node that came back under its name as an index node **was dead to whoever read etcd afresh**. Its old keys
  sort last. A test showed it, and registering now deletes them.
- A dial gave up after 0.5 s, which made a lender's 10 s of patience worthless. A restarted node would then have
  replayed every delta. The bulk lane's first dial now waits 8 s. No test covers this: loopback has no cold links.
- Three seconds of a slow store made all the meta nodes refuse, and so sent every query node to that same store.
  They now wait 4 ms for each region in the view.
- A new coordinator would have found most links cold, and taken their nodes for dead. All meta nodes now keep them warm.
- A freshly compacted region moved through the store, and an idle cluster compacts thousands. Beyond 100 nodes every move borrows.
- A compaction begun while an owner was down replayed every delta. It now waits for two lenders.
- An index node reads a gigabyte of centres before its first job, so 28 new ones would have starved the seals. Jobs stay
  with the eight known longest, a seal goes to one that has done a job, and the couriers come from the rest.
- The planner began six compactions for each index node, and one of three cores accepts four. Each of the others went round every node, again and again.

**On the fake clock.** `TestGrowthOnAPoorNetwork -regions 8000` plays the whole plan. Every cold link takes 0 to 3 s, a loan
at least 0.9 s more, and the first layout is random. Times run from the start of a batch's last node. These are a model's figures.

| Step | Copies moved | One loan at a time on one core | Three, while nobody searches |
|---|---|---|---|
| 30 to 160 nodes | 13,986 | 492 s | 226 s |
| To 290 | 6,016 | 140 s | 39 s |
| Draining 30 | 4,128 | 133 s | 45 s |
| To 390 | 5,368 | 124 s | 37 s |
| To 520 | 3,992 | 86 s | 30 s |
| To 910 | 2,313 | 53 s | 23 s |

**The first batch misses our aim of a minute.** It has only 30 lenders, and it moves half as much again as its share. Moves do not
stall without writes. With writes and the usual pauses, views came at most 3.6 s apart and the floor was at most 6.4 s old. One node
paused for 15 s left the floor 8 s old, and cost 35 moves.

**Doubt.** A region that loses its last owner is replayed from every delta, and no view is published meanwhile. So a large
cluster gives a last owner 20 s more, and does the same for everybody when a twentieth seem lost together. The price is
those 20 s when they really are dead. Our first rule counted only nodes that were already down, and passed its test,
in which a hundred went and returned at one instant. A run made for the table above moved 1,423 copies at that step. Spread over 2 s, the
first and last few each looked like a small loss. Counting failing nodes and letting the doubt linger still failed 4 seeds of 20. Counting late ones too passed 30 of 30.

**Real processes** (86e32d4, one run, on a busy machine). Two million rows of 16 dimensions in 360 regions, on 8 query nodes. Batches of 55, 55 and 90 each
settled within 6 s, the drain took 7 s, and the old nodes returned as index nodes. Then came 500 queries a second, with the checker
beside them and a random node stopped every 0.7 s. We killed a query node, paused one for 10 s, restarted another, paused each meta node for
2.7 s and the coordinator for 6. No call failed, every promise held, and each level's p99 was 22 ms. The slowest copy was never seen more than
3 views behind. The longest query took 1.5 s. With 200 nodes a meta node used a tenth of a core, and the coordinator 0.16.

**The tools.** The benchmark opened a connection to every node every five seconds, from a machine that also sends load. It now reads
about 250 query nodes in each turn, and asks only the gateways at the start. Its last line gives machines and visits. `drain` takes many nodes in one step,
and `status --brief` says in a line whether the regions have settled. The checker talks only to gateways, but its collection has every node prepare its views too.

## What is left

- None of this has met a real network. Links between query nodes do start cold, and a lender's
  slot is held while one opens.
- Loads are levelled by rows. In the stand-in the busiest twentieth of the nodes took 1.7 to 1.9 times
  the median's calls, though some of those have four cores.
- Every other role read each view whole, about 3.5 MB of JSON, until they got [differences](view-differences.md).
- If no index node answers, every query node turns to the store.
- A courier that stops holds up the view, for 3 s at most, since some region has both its owners on it.
- A node that answers but cannot load is offered the same regions for ever. `status --brief` names it as the emptiest, and it can be drained.
