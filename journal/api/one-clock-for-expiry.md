# One clock for expiry

## The problem

A row was stamped with the later of the gateway's clock and the logs' time, hidden by the gateway's clock, and purged by the earlier of the two.
Each choice guarded against one wrong clock, and together they kept or revived rows after it was mended ([448](../bugs/README.md) to 451). A backup through a fast gateway left out live rows.
The clock failpoint reached only some of these places, so tests could not show the rest.

## Options

| Scale | Verdict |
|---|---|
| Each gateway's clock | One wrong machine shows expired rows, and its stamps are wrong for good |
| The logs' timestamps | They outvote one clock, but never fall. After an hour's step they are ahead for two hours, and would end auctions early |
| Refuse a change of TTL while the two differ | Mends 448 and 449 only, and refuses work |
| The median of the stream nodes' clocks | Clocks that share a time server jump together. A step back would give stamps that expire early, which a right gateway used to prevent |
| **That median, less the steps that the gateway's clock did not share** | Chosen |

Only the last was built. Once a second, while some collection has had a TTL, each gateway asks the same stream nodes, five at most, for their wall and monotonic clocks.
It also asks before it uses its own clock after a step, and for a change of TTL. Clocks within 100 ms agree, so a healthy gateway uses its own.

A slow gateway among right stream nodes looks like a right one among fast stream nodes. What tells them apart is whose wall clock moved against its monotonic clock.
Our first idea was to let the gateway's own monotonic clock break the tie. But a drifting machine's two clocks drift together, and would outvote everybody. So each voter reports its own steps.

## What cannot be undone asks for more

The purge also waits for the logs' time and the gateway's uncorrected clock. A TTL's last cutoff, and the time by which a backup leaves rows out, are at most a second past the logs' time.

## Cost and limits

- Up to five small calls a second from each gateway. After a step of its clock, calls on collections with a TTL wait for one vote, at most 250 ms.
- The call needs cluster version 34. Before that, and after a step while most voters are silent, a gateway uses its own clock, but stamps no row earlier than the logs' time.
- A gateway follows stream nodes that are mostly wrong, unless it saw them agree with it before they jumped. A jump that undoes one of its own is followed too (bug 647).
- If every clock has been slow since a gateway started, and only the stream nodes' are mended, that looks like their jump. The gateway stays slow until it is mended or restarted, but stamps rows by their time once another gateway, or half of the other nodes, share it (bug 802).
- A slow gateway purges its collections late. Their rows are hidden on time.

## Rare cases

These details were moved here from [the guide](../../docs/guide/expiry.md), where they buried its recipe. They describe cluster version 38.

- **A shorter TTL applies to the rows that exist, and cannot be undone.** A longer one, or none, spares only the rows that have yet to expire.
  Reads and edits wait for that change, which takes two writes to the object store. If the store fails in between, they are refused until it returns.
  Until then a description shows the old TTL. Rows go on expiring by it only if every gateway that knew of the change stops meanwhile.
- Rows that were written before a collection first had a TTL count as written when it was set.
- An iterator judges each key by its newest version: it keeps a row that was renewed since its first page, and drops one that was ended early.
- A delete by filter neither counts nor bans an expired row. A backup or an export has the rows that were live when it began.
- Rows are stamped and hidden by the gateway's clock. If that is over 100 ms from most stream nodes', the gateway uses their time instead, unless it saw theirs jump. A jump that undoes one of its own does not count.
  If theirs jumped ahead, and another gateway or half of the other nodes share that time, it stamps rows by it all the same.
  A row is deleted only once that time, the gateway's own clock and the logs' timestamps have all passed its expiry.
- With a TTL every read has an [indexed filter](../../docs/compatibility.md), and each row has that index's bytes and 9 more.
