# Deadlines on progress, and holds that list their files

## The problem

Three outages that never healed had one cause: a fixed deadline over work that grows with the data, or that shares a link ([2100](../bugs/bug-2100-old-files-stay-after-a-long-backup.md),
[2101](../bugs/bug-2101-coordinator-cannot-start-among-many-views.md) and [2102](../bugs/bug-2102-seals-on-a-store-of-limited-bandwidth.md)).
A miss threw the work away and made the next attempt harder. The options below were weighed by reading, and only the chosen ones were built.

## Deadlines

| Option | Verdict |
|---|---|
| A larger constant | It moves the limit, and finds a real hang later |
| Double the deadline after each timeout | It needs no message and ends in time. But it guesses from timing, wastes up to half of a scarce link, and forgets at each failover |
| A `List` that yields pages, with collectors that delete as they go | Holds sort last in a collection's folder, so nothing may be deleted before the last page. Moving them needs a cluster version, and about 60 callers would change |
| **Work reports its progress through its context, and is given up when that stops** | Chosen. The store's client already saw every byte move, for its own watchdog |

[`wait.WhileProgressing`](../../internal/base/wait/progress.go) replaces the deadline of every call of the planner. Its context has no `Deadline`, since a child with a timeout would trust a moving one and drop its own.

For work on another node, the coordinator asks for the attempt's count of bytes three times in each hedge delay. A step is 64 KiB, so that a link which only drips is still hedged and given up.

**The kernel hides progress.** A socket takes up to 4 MB at once, which at a sixth of 4 MB a second is six seconds of seeming silence. `TCP_NOTSENT_LOWAT` cuts that to 256 KiB. We did not try the fix without it.

**Progress cannot tell a slow store from a slow link.** Only a second node can. So while the logs are filling, a moving seal is still tried on one more node, unless the store is already known to be starved.

## Holds

| Option | Verdict |
|---|---|
| Spare the files born before the backup's view | It needs no list. But daily backups of 27 hours overlap for ever, and each would keep the dead files of the one before |
| Have the collector read the held view | Its record could not be pruned, and pruning goes by blocks in order |
| **The hold lists the files** | Chosen. It is far smaller than a view, and an older coordinator takes it for a hold on everything |

A backup must hold before it knows its view, so it begins with an empty hold. It cannot delete that one, since a listing under way might miss both. The collector deletes it once it has seen a list from the same holder.
