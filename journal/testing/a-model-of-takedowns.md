# A model of takedowns

## The problem

Seven ways to undo a takedown or lose a row needed no fault, and about 2,900 tests had missed them. Each lay where two procedures meet, such as an export and a switch, and each procedure had only tests of its own.
The cures were four new rules, built side by side. Nothing showed that they held together.

## The test

[test/takedowns](../../test/takedowns/takedowns_test.go) plays seeded histories on a real cluster. An application lists, edits and takes down rows under two names, an alias and a plain one.
Between its calls come rebuilds, changes of model with late copies, switches, renames, drops, backups, restores, releases, exports, imports, bulk imports, plain copies of old files and a forced recovery. After every step it reads every name.

    go test ./test/takedowns -seed 100 -seeds 20 -rounds 10

Even seeds have stateless gateways. A failure prints its seed and its steps.

## The oracle

| Option | Why not, or why |
|---|---|
| Predict each result, as the older model of names does | It would repeat the product's rules for what is refused or held, and share their holes. Three of the finds below were holes in the rules as they were written |
| Check only that no deleted key shows | It would pass a cluster that lost rows, and fail every honest relisting |
| **List what each step may do, and date every row** | Chosen |

Each row has the last step at which a writer is known to have wanted it: its listing, or the reading of the data that it was copied from. A name may not show a row that is older than its own takedown of that key.
Apart from that, a step lists the outcomes that it allows for each key, and all else must stay as it was. So a refusal changes nothing, and a row may be left out only if some takedown explains it and, for an import, the command names it and exits with 3.

**It cannot pass by refusals.** A listing may be refused only for a ban. A history goes on until each of 20 operations has succeeded often enough, and fails if twelve more rounds do not get there.
A fixed length with a check at the end would have been flaky, since what a forced recovery loses depends on timing, and that changes the later steps.

## What it found

On ca3a802a all four default seeds fail, within 44 steps. On the cures, as they were being landed:

| Find | Seeds that met it | Result |
|---|---|---|
| A restore under a freed name ignored that name's takedowns | 3 of 12 | Fixed with the rule for names |
| An import into an existing collection hid a takedown from the next switch | At least 3 of 16 | [Bug 1100](../bugs/bug-1100-import-hides-a-takedown-from-a-switch.md) |
| A name forgot a dropped holder once it had moved again | About 3 of 12 | [Bug 1101](../bugs/bug-1101-name-forgets-a-dropped-holder.md) |
| An import into a former holder, and a switch back | None; found while tracing another | [Bug 1102](../bugs/bug-1102-import-into-a-former-holder.md) |
| A switch to a restored copy missed another copy's takedowns from before the backup | 1 of about 70 | [Bug 1103](../bugs/bug-1103-switch-between-copies-of-one-original.md) |
| A plain copy that lands after its switch | About 1 of 5 | Known beforehand as bug 1060, whose cure had yet to land |
| A plain copy that lands after its original has been dropped | 1 of 16 | [Bug 1324](../bugs/bug-1324-copy-after-its-originals-drop.md) |
| A restore under a name ignores the takedowns of an earlier holder that was itself restored | 1 of 12 | Deliberate at first, for scratch names, and then fixed as bug 1222 |

## Where the oracle was wrong, or gave way

- A delete by filter is forwarded as a filter once a name has moved, so it can remove a successor's row that the original lacks.
- A restore holds a live row if a related collection deleted its key before the backup, and the backup did not know. That happens to a relisted key whose first takedown was forwarded to a successor.
  It exits with 3, or with 0 if that collection has since taken the backup's name. The guide says so, and the row can be released, so the oracle allows it.
- An import left out, and named, a key that was taken down just before a forced recovery and listed in a later feed. A returning replica had probably repeated that delete at a later time. The oracle allows it for such keys.
- One forced recovery seemed to go past a silent node. The node had died of the hangup that a paused process gets when its shell exits.

## What it leaves out

Steps do not overlap, so races are left to the regression cases. It has no lifts, expiry, partitions, string keys, auto IDs or second cluster, and never consents to a gap. A ban excuses the lack of its key under any name.
