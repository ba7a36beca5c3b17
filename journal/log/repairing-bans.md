# Repairing the ledger of bans

## The problem

A ledger's tallies show that a file of bans is lost, and six fixes had taught one reader after another to check them (bugs 497, 688, 763, 770, 841, 842). Nothing repaired a loss, although every replica had the lost bans in memory.
The last resort in the error even began by restarting the stream nodes, which destroyed those copies, and then did not work if the file was the newest (995).
`status` saw nothing until a replica restarted. And a restore took a place's count for proof that it had the lost bans, so other bans there could hide the loss.

## The design

A leader [checks](../../internal/role/stream/bans_repair.go) its range of the ledger each minute. If that is short of its tally, or of the replica's own count, it stores again each sealed record that the ledger lacks.
The second test finds a loss that took the tallies with it. Unsealed records are left to their seal: stored early, a ban could outlive the delete of its row in a forced recovery.

Followers check every three minutes. The plan was for leaders alone, but a leader that has just restarted is the one replica that cannot help.

A record that is still in the log keeps its note. Any other gets one that says what happened, dated by the repair. Of two notes the earlier is kept, so putting the file back restores the real one.
We first took notes to be only for people. They are not:

- A restore follows bans by the collection in which they were made. An empty one would have dropped the ban from a related restore, so a repaired ban counts as made in the repairing collection.
- A returning replica's ban counts as lifted if a later ban of its key was. A repaired ban's date is not its own, so it is passed over there.

A snapshot names the last sealed record, and a replica that starts refuses a ledger without it. That record is stored again only if the tallies show the loss too, since otherwise its absence may be the one sign of a rollback.
An operator gives lost bans up by deleting the tallies and repeating the bans. A seal that finds no tally therefore repairs first, and takes a repeat of that last record's key as consent.

Any loss that remains is a gap for a restore, whatever the place holds.

## What failed

- The replica's count was first compared with the ledger's less the unsealed records. A seal stores its records before its view is published, so the repeated ban stood in for the lost one, and bug 995's test still failed. Only the unsealed records that the ledger lacks are now allowed for.
- We meant to delete the check that lets another source make up for a loss. It is gone for live collections and for restores. It stays for a dropped collection's ledger, as `CheckAbandoned`: that has no replica, and a sync under its free name stores into another ledger, so the name could never be used again.
  Other bans imported under that name could still hide its loss ([bug 1302](../bugs/bug-1302-other-bans-hide-a-loss.md)).

## Proving a repair

A count cannot tell the lost records from others, and nor can a checksum once others are mixed in. We had stopped there. But the checksum need only prove the usual repair, and the rest can ask the operator.

| Option | Verdict |
|---|---|
| A list of the counted records in each tally | Exact, but each seal would rewrite every ban. Kept apart from the tally, it is a third copy that can be lost like the others |
| Raise the tally by whatever is added | The lost records come in batches, and each batch alone looks foreign |
| Always ask the operator | A sync could then repair nothing by itself |
| **Mark a short tally as doubted before adding, and then demand its checksum** | Chosen |

A replica that knows all its bans needs no mark, since its own count rises with each new one. Only a sync under a free name, a creation, and a replica that is still loading set it.
The proof tries the oldest records, as many as were counted, so bans that were made after the loss do not spoil it. The dates only choose the candidates: a wrong choice fails the checksum.
A sync under a free name also raises the tallies that are met, or its records would hide a later loss.

The operator must delete the tallies, although nothing is missing, if older foreign bans came in with the lost ones, or if the tally is from a release up to ca3a802a.

## What it costs

- A shard with no bans pays nothing. Otherwise each check lists the ledger once, and reads the shard's range only if the listing has changed. A seal that has bans lists the tallies once more.
- A repair walks the replica's set on its own goroutine, so writes to a shard with millions of bans pause meanwhile. It was not measured.
- A restore whose place has the lost bans now needs `bans sync` first, or consent. A sync that repairs a live collection waits for the next seal.
- A loss within a minute of a drop, or of a restart of all three replicas, is reported and not repaired. No format changed.
