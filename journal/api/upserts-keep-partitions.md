# An upsert keeps its row's partition

## The problem

An upsert that named no partition moved its row to `_default`. A later `drop_partition` then spared it (bug 1080), and so did a takedown in its partition (bug 752).
The fix of bug 489 and a first attempt at 752 tried to catch the move at the delete. That cannot work: a seller who keeps rows in several partitions sends the same delete, and needs the opposite result.
An independent review saw that the silent move is the cause. Milvus removes no row from another partition either.

## The options

| Option | Why not |
|---|---|
| Read the partitions, and send an ordinary write | The first prototype. It passes both cases, but undoes a move that lands between the read and the write. |
| Make the write conditional, and send the skipped keys again | The first round records the call, so the second looks like its retry. Without a guard, it could undo a takedown. |
| Drop a skipped key, as if it had been written just before the change | That is serial if the change is a whole write. It loses the upsert if the change is an edit. |
| Send an edit that sets every other field | This was the plan. But an edit never lists a key that was taken down, skips banned keys in place of failing, takes 16,384 rows at most, and sends each row twice. |
| **Use the edit's rebase, with no patches** | Chosen. |

The gateway reads the keys at a Strong snapshot, labels the rows, and sends that snapshot with them. The leader holds every later change. Where one has moved or deleted a key, it corrects that row's label.
The log holds ordinary rows, and the write counts as a listing, not as an edit. A leader that cannot look back so far says so, and the gateway reads again for that shard.
A drop needs nothing more. It changes the definition, so the write is decoded and read again, and finds the row hidden.

With `if_unchanged_since`, a changed key is skipped anyway, so the read alone is enough.

## What it costs

Nothing, unless the collection has a named partition and the upsert names none. Then it is one read by key for each 1,024 rows, so such an upsert needs the query nodes.
An insert that names no partition still goes to `_default`, since a plain insert must not pay for a read. The check of bug 489 stays for that.
It begins at cluster version 36, because older leaders cannot correct the labels. An import is corrected [from version 37](../bugs/bug-1300-import-undoes-a-move.md).
