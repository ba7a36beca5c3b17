# A panic in one collection

## The crash

The first `create_index(COSINE)` on a collection in use crashed every gateway at once. So did any change
of metric to or from cosine, and, less reliably, deleting every row.

All three leave a view whose routing table has no cells. Regions that were clustered for another metric are
left out of the table until they are compacted, and an emptied collection has no regions. Before a gateway
uses a new view it files its unsealed rows under that view's cells, and it asked the empty table for each row's
nearest cell. `Table.Nearest` says that the table must have a cell. The write path checked that, and this
path did not. Such a view is searched without cells, so the fix is to file nothing.

**Why the tests missed it.** It takes three things together: the gateway has searched the last view by cell,
it holds unsealed rows at the moment of the new view, and the new view has no cells. The tests set the metric
before they wrote any rows, and none emptied a sealed collection under load. On the old code the outside
tests crashed both gateways for the two changes of metric. Their case of deleting every row passed in our one
run of it, since it needs an unsealed row at the right moment. A unit test covers both kinds of view. Our first test on
real processes passed without the fix, because its searches were never routed by cell. With a low recall and four changes of
metric it failed 9 times in 12 without the fix, and never in 12 with it.

## Why one bug took down everything

Nothing recovered from a panic. That was deliberate: a stopped node does less harm than one that serves a
takedown. But every gateway runs the same code on the same views, so they all stopped together, for all collections.

We kept the principle and narrowed what stops. State that a panic may have left half changed is never used
again, and each role already knew how to rebuild one collection's state from nothing.

| Where | What happens |
|---|---|
| A gateway's read, write, view, recall sample or log follower | The call fails, and a write's outcome is unknown. The gateway discards all that it holds for the collection, and opens it again after 250 ms under a new lease identity |
| A gateway's directory of keys | It is discarded, and reads by key ask every region meanwhile |
| Decoding a call or building its reply | That call fails |
| A query node's read | That read fails, and the worker's scratch memory is replaced. What it reads is immutable |
| A query node's loading or applying of deltas | It stops serving the collection at once, frees its regions, and loads them again |
| An index job, or a stream node's seal | The job fails, and the coordinator tries again |
| A log replica | It is closed and opened from its files, as after a crash, so it catches up before it votes |
| A collection's planner | It starts again from the newest view |

Restarts on query and stream nodes are costly, so their pause doubles from 250 ms to 30 s. A gateway's does
not, because the collection's deletes wait for it.

Some details mattered:

- Go cannot recover from another goroutine's panic. [`panics.Group`](../../internal/base/panics/group.go) carries one to the
  goroutine that waits, and only after its siblings have ended. Otherwise a query node could unmap memory that they still use.
- A follower that has panicked does not give up its leases, since that would run its broken state machine. It stops
  acknowledging and stops answering, and the shards revoke the leases as they do a dead gateway's.
- A few locks were released without `defer`. Those held around anything but trivial code now use it.
- A gateway stays ready while it restarts a collection. If it did not, a load balancer would drop every
  gateway, and the other collections would be down after all.
- Recovery would hide bugs from our own tests, which fail when a node exits. They set `TIDEWATER_EXIT_ON_PANIC=1`.
  Our first version of that simply panicked again, and the gateway hung instead of exiting, because a deferred call waited for
  goroutines that were still running. We noticed because putting the crash back made a test fail with stale views and no exit.

We considered failing only the request on a gateway, without a restart. We rejected it because searches update shared
indexes of the unsealed rows as they go, and an index left half built could give a wrong answer later.

## What is still fatal

Panics in code that all collections share (the transport, the catalog's reader, etcd, the log's disk writer), and what
Go cannot recover from: running out of memory, a fault in unmapped memory, and a concurrent write to a map.
