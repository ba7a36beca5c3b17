# Stamps: a copy records which write it was made from

## The problem

A [switch](change-of-model.md) inferred from values whether a copy was current. A matching version excused every field, and a field that only one row had was not compared.
Each rule was wrong somewhere (bugs 814, 815, 958, 993 and 1061). A value that the original has lost looks the same as one that the application filled in, and three rules about values [all failed](../bugs/bug-958-switch-restores-a-removed-dynamic-field.md).

## The design

From cluster version 36, a collection gains two hidden fields when it gains a successor or becomes one. A pair from an older version gains them when its property is set again, or at its next switch or conditional copy.

- `$stamp` is a random number that every write renews. The rows that exist share one, which is the field's backfill, so nothing is rewritten.
- `$listed` is the catalog version of the definition under which the row was last listed. Edits keep it. A restore resets it, since it may be another cluster's.

A copy that is true when it is written takes its original's stamp plus a number that says how many fields each collection has. The difference of two stamps then says that one row is a copy of the other as that
now is, which way it was copied, which fields it could set, and which its original has gained since. The switch compares every other value, and counts a missing dynamic field as null.

| The write | It is a true copy if |
|---|---|
| Conditional, while the successor holds only copies | It has its original's version. What it leaves out comes from the original, and it is refused if it would keep a value that the original lacks |
| Plain, or an import | Every value that both rows have is the same |
| Any other edit | What it sets passes that test, and what it leaves out matches or was vouched for already. Before the first switch, one that tests its original's version may change what it sets |

## Options

| Option | Verdict |
|---|---|
| One field with both halves | Not built. An edit must renew one half and keep the other, even when a leader patches the row again, so it needs a new kind of op on the wire. With two fields an ordinary `Set` does it |
| Equal stamps, with no count of fields | Not built. An added field must then void every stamp, which refuses all copies that changed a value on purpose, or void none, which is bug 814 |
| Every plain copy takes the stamp | The prototype did. It would vouch for a stale backfill that overwrites a newer copy |
| Complete every conditional copy from its original, whatever the aliases | Not built. A successor with writers of its own would lose their edits |

Backups keep the stamps, so a restored collection is still vouched for. Exports leave them out, since an import is a new write.

## Wrong guesses

- We took the guide's `copy()` for a whole row. pymilvus makes a partial update of every call with a `write_condition`, so the refusal of a partial copy reaches it too. Only REST sends a whole row with a condition.
- A stamp first counted only the successor's fields. But a field that is added with a default changes the originals with no write ([bug 1261](../bugs/bug-1261-switch-loses-an-added-default.md)).
- `$listed` was first set when the call was decoded. A write that waits out a switch applies under a later definition, so it is now set each time the write is sent.
- The fault scenario `aliases` relied on the inference: a version that was null in both rows excused their differences. With stamps its switches were refused, so it now makes real conditional copies.

## Cost

About 13 bytes a row, by arithmetic, in those two collections only. A plain copy makes one Strong read of its originals. If that fails or takes 5 s, the copy is written with no stamp to vouch for it. Neither was timed.

A copy from before version 36, or from before the property was set, is compared in every field. If it filled or changed one, the switch names it, and it must be copied again.

## What is left

- A stale plain copy that lands after its original has lost a dynamic field, with no other change, looks like one that fills the field ([bug 1326](../bugs/bug-1326-stale-copy-that-looks-filled.md)). A version that every write raises prevents that.
- Below version 36 the old inference remains, in `sameFields` and `isCurrent`.
- The switch still reads every row. Query nodes could count rows and sum a hash of key and stamp in 16,384 buckets, so that it reads only those that keep differing. A copy's stamp must first have its counts of fields taken off.
