# One cluster version, raised by the operator

## The problem

Nodes refused any protocol but their own, so nearly every upgrade stopped the cluster. Stored data had the opposite fault: the catalog gained fields
under the same format, and a node erased those that it did not know whenever it changed anything, even to reserve auto IDs.

## Choices

**One number, or a protocol version and a storage version?** The plan had two. But the version agreed on a connection cannot decide what a message holds: a feed is encoded
once for every gateway, a Raft entry is both a message and stored data, and messages are queued before the handshake. Only a version that the whole cluster shares can decide that.
So there is one list, which goes on from protocol 32. The handshake compares ranges of the same numbers, and after a raise a node's range starts at the active version.

**Where is it kept?** In the catalog. etcd may be thrown away, and a separate object would add a request to every poll. A feature's first use usually changes the catalog
too, so the check and the use are then one compare-and-swap.

**Who raises it?** The operator. Raising it as soon as the last node is upgraded would end the way back at the moment when it is most likely to be wanted.

**What about a node that is down?** It does not hold up the raise, since a dead machine may stay listed for ever. It exits when it reads the catalog, peers refuse its new
connections, and what it must not misread is in required extensions.

**Keep unknown fields of the catalog, or refuse to rewrite?** Keeping them sounds friendlier, but an old node that dropped a collection would keep an alias to it. Refusing is always right,
and never happens in an upgrade that follows the rules, since a new field needs a new version. The check is skipped for format 1: 624ed7e wrote `Created` and `Changed`,
which have since been retired, and a strict reading would have frozen every catalog of that release.

**The last full stop.** Released programs have no version to raise, so the first start publishes format 2 by itself. The first design did so at once. But the released manual says that most
upgrades go one node at a time, and one new node would then have made the catalog unreadable to a running cluster. A new node now starts no role until etcd lists no live old one.

## Checks

A test builds an imitation of the next release with Go's `-overlay`. It has one more version, and adds an extension to messages, log entries, snapshots and segment files, which becomes required once that version is active.
Nine nodes are upgraded, rolled back, upgraded again and raised, under writes, deletes and strong searches. No call fails, and every row is right.
The test found one bug: a node that slept through the raise noticed, but never exited, because the loop that follows the store waited for goroutines that it had not cancelled.

With three nodes of ef1d3e8, and again of 624ed7e: one node was started with the new program, and waited while the others created a collection. It went back to the old program. All three were then upgraded,
were ready in 1.2 s, and had every row. The old program then refused the store.
