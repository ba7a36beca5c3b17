# Forced recovery needs proof

## The problem

`force-recover --accept-data-loss` took a node for gone if it answered neither a call nor a roll call. A majority that is only cut off looks the same, and goes on acknowledging writes.
So the replicas were made to guess. One that had lost the store stopped leading if it also missed a voter (bug 131), or two other stream nodes, or one and etcd (875).
A last roll call of 8 s let that guess take effect (733), and needed a lease so that a slow store was not taken for a lost one (641, 732). Idle shards had to be woken for it (640), and drained nodes left out (945).

After seven such fixes the guess was still wrong both ways, as the tests of four open bugs showed:

- With the store and one follower down, a healthy majority refused takedowns after 8 s (819, 883).
- With every replica cut off and the spares newly started, the old side missed nothing, and its acknowledged takedowns showed on the new side (572).
- The last roll call came after the fence, so a refusal there left the shard stalled (878).

## The wrong guess

Bug 131's entry says that "the command must go on when the machines are really gone, so only the old replicas can prevent this". The first half is true, and the second does not follow.
The old side cannot tell an outage from being replaced. The command cannot tell a dead machine from a partition either, but it can wait for somebody who can, and a recovery is rare and attended. An outage of the store is neither.

## The rule

The command gives up a replica only if one of these holds:

| Proof | Why it is enough |
|---|---|
| Its address refuses a new connection | No process is there, and one that starts reads the shard's record before it takes part |
| A node there has no log of the shard, or reports a log that the plan allows for | The same call hands it the new record, which fences it |
| The operator names it with `--destroyed` | It is not proof. It is recorded in the store, and said again in the output |

It asks every node that the catalog, the record or any answering log names, since the best log may be too old to name them all.
It checks before it records the new epoch, so that a refusal changes nothing. It checks again afterwards, since a node that started in between has read the old record.
The dial is a fresh one. The transport's own error can be as old as its last redial, and so older than the record.

A plan that loses nothing needs no proof, since the missing replicas are then no majority.

The fence in the store, the check after a pause, and the handing over of a returning replica's takedowns all stay. They now only limit the harm of a false statement.

## Options

| Option | Result |
|---|---|
| More guesses on the old side | None can close 572: an old side whose spares were all dead sees exactly a plain outage |
| Take only deletes while in doubt | The new side would show rows after their takedown was acknowledged. That is worse than a refusal |
| Lead only under a lease in the store | It is safe, and makes every outage of the store an outage of takedowns |
| Proof, with no way to state it | The prototype. A lost zone's addresses cannot be taken over, so its shards could never be recovered |
| Proof, or a recorded statement | Chosen |

## Upgrades

We meant to delete the guess outright. But until the cluster version is 36, a node of ca3a802a can be asked to force, and it counts on the guess.
Two upgraded replicas behind a partition, with an old third, would have been less safe than before the upgrade.

Having new nodes refuse an old node's calls does not help, since in that history it reaches none of them. Nor can they leave anything in the store that stops its command and not its replicas.
So the guess lives on in [one file](../../internal/role/stream/unproved_force.go), which does nothing from version 36. The log itself now knows only that it can be barred from leading.
A new node demands proof at any version. An old node ignores `--destroyed`, and behaves as it always did.

## What it costs

- After machines vanish, recovery needs their names. The refusal prints the flags to add.
- A firewall that rejects connections to a running node, or a host name moved away from one, is false proof. A false statement reopens bug 131.
- A host name counts as closed only if all its addresses refuse, so one that no longer resolves must be named.
- Recovery from stopped nodes no longer waits 8.6 s for the last roll call. Each silent node that is named costs up to 4 s in each of the two checks, in parallel with the others.
- Writes and searches pay nothing, and stream nodes no longer ping each other during an outage.
