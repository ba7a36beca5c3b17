# Review of the work on the tail

An independent review looked for a history in which the work on the tail loses a write, shows a deleted row, blocks deletes or breaks a rolling upgrade.
It had about half an hour and a share of four cores. **Apart from bug 1500 and one run of the simulator, it worked by reading,** so "held" below means that no counter-example was found.

## What it found and fixed

[Bug 1500](../bugs/bug-1500-view-put-across-a-force.md): a view whose put spanned a forced recovery brought back a row after a delete by filter. It is older than this work.
The first two attempts to show it passed. One paused the coordinator before the put, which a cancellation or a timeout can still stop. The other paused it in the put of a view that had no rows.

## What held

| Part | Tried | Why it holds |
|---|---|---|
| [Waivers](../log/early-elections.md#the-shorter-notice) | A query between a waiver and its horizon | The horizon is published in the step that makes the waiver, before any request leaves |
| | A new leader with a stale or missing waiver | It must commit its own revocation. A waiver covers only deletes through its time, and none means the whole notice |
| | A lease offered as a revocation commits | One offered before the commit is void. One offered after it ends the short notice |
| | A forced recovery | The command outwaits every lease, and an emptied mirror keeps its waiver |
| | A suspended gateway | The margin is still 5 ms |
| | An insert in a gateway that stalls for 55 to 135 ms | The gateway's own test of its lease uses the short notice. The leader covers a stall that begins after that test |
| Early elections | An old, empty or barred disk | Only a serving voter suspects. It needs `fitToLead` to stand, and votes still pass the floor |
| | The old leader's leases | A grant needs a majority, and the successor waits or revokes as before. Nothing safe rests on loyalty |
| | A late or wrong announcement | It changes only where requests go, and a lost link follows any grant |
| [Seals](../handoff/trips-to-the-store.md) | An upload that fails, or a hedge that wins, after an offer | No view is put until every call has succeeded. Another delta's name withdraws the draft |
| | An offer that arrives after its call has ended | It is cancelled with the call |
| | A store exchanged or rolled back around a view's put | The view's floor does not cover its own files. No later view, and no answer to a flush, comes before the confirmation |
| | A second coordinator, or a restart, before the confirmation | `Resume` makes the same checks |
| | Erasure | The new offers leave memory within 8 s |
| [The window](../log/insert-window.md) | Deletes by key and by filter, small and staged | Each moves its keys' waiting inserts ahead |
| | Bans, edits and fences | An insert is judged when it leaves the queue |
| Snapshots in steps | Expiry, a gap or a received snapshot during the draft | Nothing expires meanwhile, replay repeats the gap, and a restore drops the draft |
| [Overload](../cluster/overload-by-delay.md) | A refusal after part of a write has applied | `writeTo` turns it into an unknown outcome |
| | A refusal of a resent write | Early refusals pass through `reportUnread` too |
| | `AsyncMilvusClient`, which ignores a delete's code | The ready-made refusals have the text that makes it raise |
| Upgrades | Each new kind, extension and frame | All wait for version 37. The few new JSON fields that do not are ignored by older nodes |

## Limits that remain

None of these was run.

- **A delete can still pass an insert of its key** that waits for a lookup, is staged, or is left behind by an entry's limits on bytes or checks. So it could before the window, and the guard stops such an insert after 200 ms.
- **The share of deletes is a connection's.** Behind a proxy that pools connections, a flooder's neighbours are refused with it. A flooder with thousands of connections leaves each other connection one delete at a time. Bans are never refused.
- **A delta is read back once, and only by its writer.** If that read fails or the node restarts, damage waits for the next reader. During an upgrade, an older index node reads nothing back.

## Old tests that changed

Those about names, imports and bans were another review's.

| Test | Verdict |
|---|---|
| `TestNoCompactionStartsWhileASealIsLate`, now `…OnBusyProcessors` | Narrower, since the rule changed. It has the same assertions for the rule that is left, and the converse is new |
| `late-insert.txt` | As strict. The verdicts are the same, and the answers to two concurrent calls changed places |
| The simulator | Stricter in what it checks. But its replicas now allow every version, so **no seed has the announcements off,** as they are during an upgrade. With no version allowed, 60 seeds of `TestSeeds` passed once |
| Planted bugs | As strict. The new pattern of failure names no promise, so only bugs without a promise can be caught by it |
| The limiter's and budgets' tests | As strict. `admits` checks an insert without counting it, as `Enter` used to |
| The shard's tests of retry IDs, queues, inheritance and backlogs | As strict. Only their set-up changed |
| The planner's literals, the server's constant and the reader's fixture | As strict |
| The console's test | It bans a key that has a row, and no longer covers one that never had |

## Not checked

Any of the reasoning above under load, or with mixed binaries. The slow start's and batching's effect on latency, the rig, the default number of shards, and the changes to recall and long rows.
