# A bulk import never overrules a takedown

## The problem

[Bulk import](bulk-import.md) was built before [the rule for imports](imports-and-takedowns.md). Its first repair, in the merge, applied the deletes since the collection's first job.
That is the guess about restarts which the rule had replaced. It missed the usual use of a bulk import: drop, create and reload under one name, or fill a new collection and switch to it (bugs 1146 and 1147).

## Who judges the keys

These were weighed on paper. Only the last was built, and nothing was timed.

| Option | Why not, or why |
|---|---|
| Ask the leaders in dry runs, by `Gateway.TakenDown` | Every key would pass through a gateway and a leader, which a bulk import exists to avoid. Leaders do not know a name's other holders |
| The gateway reads the takedowns as the job starts, and stores their digests | The call would last as long as that reading, and would need the command's limit of 50 million |
| Each task loads the takedowns into a map, as the first repair did | Its memory grows with the deletes, of which a week can have billions |
| **Each task maps its own keys by digest, and streams the records past them** | Chosen. Memory follows the bucket, and a collection with no past pays one listing for each task |

Index nodes see only the store. So the gateway has each live earlier holder sealed before it adds the job, and a dropped one's last deletes are there already.
The choice of holders moved from `admin` to `catalog.EarlierHolders`, which both kinds of import now call.

## Clocks

The command chooses its holders by the data's time, and skips one whose drop is dated before that. A gateway's clock dates a drop, so a slow one hides the holder. The leaders' inherited record covers the command there, but nothing would cover a job.
A job therefore chooses holders from the horizon on, and compares the data's time only with times in their logs. Its horizon is counted from the logs' time too.

## Naming the rows

A job has no terminal and no exit status.

| Option | Why not, or why |
|---|---|
| Fail the job | With no `as_of`, a catalogue under churn could never be imported |
| Keep the keys in the job | The catalog's history would hold keys that must be erased, and only a few would fit |
| **List them under `imports/_left-out/`** | Chosen. They lie beside the files that have the same keys, and their owner deletes both |

## What it costs, and what remains

- Every bucket reads the whole of each record. By arithmetic, 4 billion rows after a week of 15,000 deletes a second would have 4,000 tasks read 9 billion entries each. That needs a stage that sorts the record by digest; `as_of` shortens it meanwhile.
- A script that only waits for `Completed` does not notice that rows were left out.
- A relisting counts only in the holder that took the key down, since two collections' clocks cannot be compared. One by a bulk import is on no record, so it does not count either. Such keys are named.
- A job cannot start while a live earlier holder cannot be sealed.

## Review

An independent review read the rule, and added a bulk import to [the model](../testing/a-model-of-takedowns.md). It found [bug 1327](../bugs/bug-1327-bulk-import-overlaps-a-switch.md), where a job overlaps a move.
By reading alone, it found no fault with a job that follows a failed one, a repeated start with `as_of` set to `now`, a holder with the other type of key, or a dropped partition, whose keys are on record before its drop is acknowledged.

## As built at cluster version 38

[The design page](../../docs/design/bulk-import.md) has the outline. These are its details and special cases.

### Earlier takedowns

The [gateway](../../internal/role/gateway/import_takedowns.go) that starts a job lists in it the [earlier holders](../../internal/storage/catalog/earlier_holders.go) of the collection's names, and has their deletes sealed. The collection can gain no name until the job ends.
The [coordinator](../../internal/role/coordinator/import_takedowns.go) settles the data's time once the files have been inspected, and notes it in the catalog before it adds the rows.
Each [dedupe task](../../internal/role/indexer/import_dedupe.go) streams those holders' records of takedowns, and the collection's own up to the base, past its keys. The record of last writes shows which were listed again.
