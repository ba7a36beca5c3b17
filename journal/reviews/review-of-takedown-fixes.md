# A review of the takedown fixes

Somebody who wrote none of them read the fixes for drops, panics, conditional writes, iterators, restore, damaged
regions, force-recover and failed disks, looking for ways to break them, and tried the ideas on real processes. Panics
were made fatal, so that none could hide. The review took about twenty minutes on a busy machine, and most
trials ran once, so a pass below is weak evidence. No trial lost an acknowledged write or undid a takedown, except
for the losses that force-recover announces and the end of a restore.

## Three bugs

**A collection that existed was reported missing.** We paused a gateway, dropped and created a collection through
the other, sent calls to the paused one and woke it. One call in 16 answered "not found", which a client that is
deleting would take to mean that the rows are gone. The gateway had resolved the name from its old catalog, and
read the new one during the call. The retry knew only the error that the *logs* give for a drop. The earlier tests kept the
store unreadable until the call had ended, and accepted any failure. A read now looks the name up again. A write is
refused as unavailable. We chose not to run it again, because a delayed insert may have been meant for the old collection.

**A panic in a role's main loop hung the node.** Each role deferred a wait for its goroutines, and nothing stops those
during a panic. With a panic injected, none of the five roles had exited after a minute. The earlier tests injected panics
only into one collection's work. The deferred wait now ends the process if it finds a panic. We considered cancelling the
goroutines first, but one of them may be blocked on a lock that the panicking code holds.

**One stalled collection made every gateway unready,** so a load balancer would have taken down the rest. The tests of
readiness had only one lasting collection. We considered three rules:

- *Ready if any collection can be read.* A gateway that is cut off from one shard would keep its clients, although the others could serve them.
- *Ask the shard's replicas whether they have a leader.* Dead replicas and a cut link look the same.
- *Ask the other gateways.* We chose this, because it is the question that a load balancer has. A gateway is unready if it can
  read no collection, or if another gateway can read one that it cannot, at two checks in a row, 250 ms apart.

No existing test had to change, since a gateway with only one collection behaves as before. The price is that a gateway
with several takes up to a second longer to say that it is cut off from one, and says nothing if it cannot reach the
other gateways either. Either way it lists the problem `collection_unavailable`.

## What held

The load was four clients that inserted ten new keys and deleted three, over and over, and one that looked for the
keys just deleted. Afterwards both gateways were compared with the acknowledgements.

| Trial | Result |
|---|---|
| The leader's log writes fail | Replaced after 11.3 s, and a second node was then killed. No call failed, and the longest pause was 0.50 s |
| The leader's syncs hang | The same, after 11.9 s and with 0.49 s |
| Two of three replicas killed, then force-recover | Nothing lost. Writes paused for 7.6 s |
| The same, with a survivor 4 s behind | It announced 3,140 lost rows and 945 repeated deletes. 1,976 live rows were missing, and no deleted row came back |
| The same, then a drop and a restore of an earlier backup | No deleted row came back |
| All stream nodes killed, and one never returns | Recovered with no flag, and nothing lost |
| Two replicas paused, the shard forced, and the two woken | Nothing lost. In a first run both paused processes were killed before we woke them, in the second that the shell which had started the trial exited. They logged nothing, and we blame the shell. The second run was in the foreground |
| Three pymilvus iterators across upserts, deletes, compaction, a release, and the deaths of a query node and a leader | Each saw its snapshot, less the deletes |
| A delete by filter of 60,000 rows, with racing upserts and the leader killed | No matching row was left, and no rewritten one was lost |
| Six clients create, drop, release, iterate, back up and restore one name for 12 s | No node exited, and a second collection saw no failure |

We expected pymilvus to send its last write's timestamp with an iterator's first page, which the gateway would
mistake for a later page. It does not. The mending of damaged regions and the sizing by bytes were only read.

## Still open

- **The end of a restore.** With the source under constant deletes, one or two of those acknowledged in the last 6 to 11 ms
  before the command exited were not in the copy, in each of four runs. No last step can coincide with the exit of a process.
  Holding up the source's deletes would block takedowns. Replaying after the exit would remove rows from a collection
  that is by then independent. The command prints the exact timestamp, and we left it at that.
- **The Go and Node SDKs' iterators are not snapshots.** We read both. Go 2.6.2 builds each page's request afresh and
  keeps only the last key. Node 3.0.6 sends ordinary queries. Neither sends anything that names the iterator, so the server could only guess.
- **An unexplained refusal.** In the first run of the last trial, two calls were refused with "guarantee timestamp is later
  than any that this collection has issued". We guessed that a new log's first timestamp, which is rounded down to 200 ms, can precede
  the last write to a dropped collection of the same name. Three trials aimed at that did not reproduce it, so we changed nothing.
- A collection whose replicas all panic at every start cannot be dropped, since a drop needs its logs. That is [bug 194](../bugs/bug-194-drop-with-replicas-that-panic.md).

## Were the changed tests as strict as before?

We read every assertion that these fixes changed or removed. Five tests had become weaker, and are repaired.

| Test | Finding |
|---|---|
| `TestLostMajorityRefusesUntilForced` | It had lost the check that two replicas are fenced. It now compares the members before and after |
| `TestARestoreKnowsOfEveryDeleteBeforeADrop` | A drop with the logs down is now rightly refused, but the check that a restore warns about those logs had gone with it. It is back |
| `TestAGatewayStaysReadyWhileACollectionIsCreated` | It no longer created an index. It does again, and looks at readiness while that call waits for the logs |
| `TestOnlyVeryWideRowsShrinkRegions` | It read the policy, and so no longer saw what a job is told. It now reads a job |
| `TestTheRecordIsExactAndExpiryLeavesAGap` | It sorted the entries and removed duplicates before comparing. It no longer does |
| `TestForce`, `TestForceFencesNobodyUntilItIsDurable` | Only the arguments changed |
| The backup test across clusters | Stricter: it also requires a refusal without the new flag |
| The other planner tests that went from rows to bytes | As strict. One now exceeds its limit by a single byte |
| The simulator | Its checks only grew. The exemption for a skipped write applies only to conditional writes |
| The three planted bugs whose text changed | They plant the same bugs |
| `TestRESTSharesLanesAndOutcomes` | Its reply is larger, because a call now pays for a small reply in advance. It checks the same refusal |
