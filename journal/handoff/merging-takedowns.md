# Merging the small files of the record of takedowns

## The problem

Every seal stores a file for each shard, even with no delete, so that a lost file shows as a gap. A seal every 2 s makes 302,400 files a shard in a week.
Every backup and restore lists them all, and fetches each one that has a delete.

## Options

| Option | Verdict |
|---|---|
| Each seal rewrites the hour's file | It would write the hour's deletes 900 times over, on the path of a seal |
| The shard's leader merges | Dropped collections have no leader, and a leader's processor is better spent on its log |
| Merge by size alone | A quiet shard's file would span the whole horizon, and so never expire |
| **The coordinator merges fixed windows of time** | Chosen, and the only one built |

Once in each step of the horizon, at most ten minutes, the coordinator lists the record. It merges each closed hour, and each closed five minutes of the open hour.
A horizon under four hours shortens both. Windows follow from the files' own times, so the merge has no state, and two coordinators agree on its output.
The output is an ordinary file with a longer interval. [The restore rule](restore-rule.md) names deletes and not files, so it needs nothing from a merge.

## Figures

`TestMergesLeaveAFileForEachSpan` plays a day of one shard in a store in memory, with ten deletes in each seal.

| | Without merges | With merges |
|---|--:|--:|
| Files after a day, and fetches by one scan | 43,200 | 25 |
| Most files at any time | 43,200 | 334 |
| Bytes written, as a multiple of the seals' | 1 | 2.73 |

There the rounds fall on the windows' ends. Otherwise up to 150 more files wait in the open window.

## What had to stay true

- **A gap must still show.** Only adjoining, intact files merge, and a damaged one stays where it is.
- **A forced recovery discards unpublished seals** by deleting their files, so nothing past the frontier is merged.
- **A listing is not atomic.** One that races with a merge can miss both the inputs and the output, and a restore would ask for consent for no reason. A scan that finds a gap therefore lists again.
- **An interrupted merge** leaves its output among the next one's inputs, with the same name as the next one's output. That file must not be deleted.
- **A short scan lists only its own hours' folders,** so no file takes seals from two hours.
- **The store may damage the output,** so that is read back before any input goes.
