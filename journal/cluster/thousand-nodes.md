# A thousand nodes

The aim is to grow a loaded cluster of 400 million rows from 30 query nodes of four cores to a
thousand machines, by adding nodes of one core all at once. Nothing may cost machines times machines,
and the rows must spread within about three minutes. This entry is the work done **before** any such
cluster existed: arithmetic, the planner on a fake clock, and 500 processes on one machine. [Six hundred real machines](../performance/six-hundred-machines.md) came later.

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
it with its count at every view, and the planner [compares](../../internal/role/coordinator/planner/regions.go) them. A borrower sums what it was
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

## Popular queries on one-core nodes

One topic draws a twentieth of the queries, 1,250 a second, and a packet costs a one-core node 220 to 370 µs. To see what
follows we made a larger stand-in: 1.48M rows of the drifting catalogue as cells, in 8,030 regions, placed by `placement`
on 28 nodes of three cores and 520 or 920 of one, with the standard queries routed by the real table. It visits 4.7 to 5.3 of 28 nodes, where
the real cluster visited 4.4. **Its recall is a formula** in the ranks of the cells searched, fitted to [real figures](../search/routing-table.md#thousands-of-regions).
Before any change, with two seeds:

| Nodes | Recall at an effort of 450 | Visits at 600 | Calls a second: the median node | The hottest of one core | With copies for heat |
|---|---|---|---|---|---|
| 28 | 0.970, 0.969 | | | | |
| 548 | 0.955, 0.952 | 14.6, 16.1 | 525, 594 | 2,519, 2,298 | 2,469, 2,198 |
| 948 | 0.949, 0.946 | 17.7, 19.2 | 373, 410 | 2,594, 2,069 | 2,423, 1,750 |

We had trusted [copies for heat](placement.md#hot-regions). They hardly lower the calls, since a node is hot for holding a dozen warm
neighbours. They also come half a minute late, and are lent by the very nodes that are busiest. And the cover did not
spread the load, because it went by calls in flight, of which one gateway in twelve has one or two.

We then ran twelve gateways' real cover, hedging, gate and transport on a fake clock, at 25,000 queries a second, against modelled
nodes: 270 µs a packet, 60 a call and 1.5 a cell, times 0.75 to 1.5 for the machine, with its pauses and its deltas. Gateways' processors were
free. The harness replaces the transport's sockets, and is not in the repo. Each figure is a p99 in ms, over two or three seconds of one run.

| | 548 nodes | Its hottest paused | Another seed | Paused | 948 nodes | Paused |
|---|---|---|---|---|---|---|
| Before (20a4ba4) | Refusing a quarter | Refusing 4 in 10 | 65 | 683 | 514 | 915 |
| A price for work, and spaced packets | 23 | 157 | 25 | 27 | 23 | 58 |
| No hedge on to a suspect, which is spared its weaker visits (bcfb445) | 23 | 78 | 24 | 27 | | |
| Wider spacing for the busiest (b990248) | 23 | 52 | | | | |
| A suspect is spared its farther cells too | 23 | 36 | 24 | 26 | 23 | 25 |

Before, the hottest node fell behind, its hedges swamped its partners, and the waiting searches filled every gate. What we
kept is all in the gateways ([strain.go](../../internal/cluster/fanout/load.go)), needs no time to move rows, and applies only to nodes of one core:

- **Price.** The cover takes the node that offers the most worth for its price, which rises with the square of the work lately
  asked of it. Going by worth and not by regions also saves 5% of the visits.
- **Spacing.** The hottest still gets up to 1,800 calls a second, but in 1,200 packets, since each gateway writes to it
  at most every 10 or 15 ms. A cool link is not delayed. Spacing all by 15 ms doubled the median, and was dropped.
- **Stragglers.** A search does not wait for a late node whose cells are weak once divided among its stand-ins. A small suspect
  that has no stand-in is asked only for likely cells. The nearest eight are always searched, which keeps freshness. Recall fell
  by about 0.002 at worst, with the ten busiest nodes lending a third of their cores. The p99 was then 64, and 290 without the last step.

With packets at 400 µs the first two figures were 33 and 53. With one packet in forty delayed by up to 50 ms, 948 nodes gave 40 and 42.
A visit worth 100 cells in place of 40 saved one visit for half as many cells again, which a gateway cannot afford.

**Recall would have missed.** Growth costs 0.015 to 0.023 at the same effort. That is too little for the tuner's alarm, and its samples last
400 s. They now go out of date when the rows spread over many more nodes. With real processes, 500,000 rows and 6 nodes joined by 200, the
effort went from 130 to 400 in the first five seconds of traffic, and brute force found 0.964 with one node killed and 41 paused in turn. A sample's reference
would also have drawn a megabyte of vectors from 150 nodes at once. It now takes them from the owners of the nearest cells.

**A storm that the model could not show.** One real gateway with those 206 nodes, at 2,000 queries a second on a starved machine, answered 31.
It made 1.5 million hedges. A reply that lies unread looks like a node that has stopped, and those were hedged outside the budget. The delay before a
hedge now [follows](../../internal/cluster/fanout/health.go) the quickest third of the calls. The same run then met its latency limits, though on a quieter machine. Overloaded on
two cores, twice each, the gateway made 25,000 hedges where it had made 160,000 to 175,000, and its effort stayed at 400 where the lost recall had driven it to 815 and 1,338.
The machine's load swung from 66 to 194, so those runs say nothing of throughput.

**What needed nothing.** On one core a delta of 150,000 keys blocks searches for 8 ms, and the rest is paced. In a gateway's profile at 15 visits, reading and
writing links took 27%, and the scheduler 26% (with 24 threads). Those are system calls and wake-ups, one set for each visit, and we left them.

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

- Links between query nodes start cold, and a lender's slot is held while one opens.
- Loads are levelled by rows, so in the model the hottest node is 77 to 94% busy while the median is under a quarter.
- A gateway would send some 35,000 packets a second to 900 nodes. Its tunnel [proved unable to](../performance/six-hundred-machines.md).
- If no index node answers, every query node turns to the store.
- A courier that stops holds up the view, for 3 s at most, since some region has both its owners on it.
- A node that answers but cannot load is offered the same regions for ever. `status --brief` names it as the emptiest, and it can be drained.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Beyond 100 query nodes, jobs go to the eight index nodes known longest, except in a bulk load. Such a cluster
also waits 20 s longer before it gives up on a region's last owner, or on a twentieth of its nodes at once.

### Growing to hundreds of machines

Start any number of query nodes at once. Each gets rows in proportion to its cores, borrowed from
the nodes that have them. Beyond 66 query nodes, new rows reach them through the index nodes, so
keep one of those for each 150 query nodes or so. In one cluster that grew, a search visited 12 nodes of 517, where it had visited 4 of 28, and needed several times
the gateways, so prefer fewer, larger query nodes. [The journal](../performance/six-hundred-machines.md) has the figures.

| Watch | It should |
|---|---|
| `tidewater_query_regions`, on an old node | Fall steadily |
| `tidewater_view_frontier_age_seconds` and `tidewater_view_lag` | Stay under about 6, both |
| `tidewater_query_parcels_total` | Rise with every delta, while the node's `tidewater_blob_requests_total` hardly does |
| `tidewater_coordinator_miscounts_total` | Stay at zero |
