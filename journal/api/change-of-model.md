# A change of model: the old collection decides

## The problem

Following the guide lost listings and revived takedowns in a dozen ways, most with no fault: bugs 329 to 331, 333, 441 to 445 and 520 to 522.
Neither collection was the authority. Deletes were forwarded before the old one had judged them, rows came from the application, and nothing compared the two.

The options were weighed by reasoning about races. Only the chosen ones were built, except where a commit is named.

## Takedowns

| Option | Verdict |
|---|---|
| Forward first, as [before](aliases-and-rename.md) | It deletes and bans rows that the old collection then spares |
| Forward second | A delete by filter that dies in between finds nothing when it is repeated |
| **Forward second, and have a repeat or the switch make up for what was lost** | Chosen. A delete by filter ends by running its filter in the successor, which costs a scan. It also saves a dry run, and a takedown applies in the live collection while the other is down |

## Copies

| Option | Verdict |
|---|---|
| Make `write_condition` replace whole rows everywhere | It breaks programs that rely on the merge |
| Do so only in a successor | If the write to the original was a merge too, the copy loses the fields that it kept |
| Purge an hour late, so that expired copies keep their versions (e5c8c0f2) | It delays erasure, and does nothing for a key that is listed again |
| **Read the original. A copy with its version replaces the row, and gets from it whatever it leaves out** | Chosen. The successor's own deletes and expiry then cannot stop it. It costs a second Strong read a batch |

The successor is read first, and written only if the key is unchanged since. A takedown that the read of the original missed is forwarded later, so it stops the copy or follows it.

Nothing stores which collection is the original. It is the one with an alias, so a change that began under 9c5d3a5 is covered, and so are two collections that forward to each other.
A successor with an alias of its own may hold writes that are no copies, so its rows are never mended.

## Copies that are owed at the switch

| Option | Verdict |
|---|---|
| For an hour, judge each write after the switch by both collections (e5c8c0f2) | Reads still show the outdated row, takedowns by filter wait for copies, and each kind of write needs a rule |
| Refuse while any key differs | A busy application always owes a copy, and a write can follow the last look |
| **Scan while following both logs' changes, then pause the writing of rows until the last copies land** | Chosen. Its memory does not grow with the collection, and takedowns are not paused |

The pause is a mark in the catalog. A gateway that has known of it for 10 s removes it, and the name moves only if the mark is still there.

## What is compared

Comparing every field refuses an application that changes one as it copies, as the promise check does. So the first conditional copy records its version field, and only that, the partition and the expiry are compared.
Without one, every shared field is, since nothing else shows that a plain upsert wrote an older row.

Deleting every row that the old collection lacks would erase rows that were written only to the new one. So the switch asks the old one's leaders which of those keys have a delete on record, by the dry run of an edit, and names the rest.

A later switch, or one from a restored collection, counts only what has changed in the old one since: see bugs [865](../bugs/bug-865-switch-after-a-canary.md) and [866](../bugs/bug-866-switch-from-a-restored-collection.md).

## What is left

- A plain upsert that reaches the new collection after the last comparison is a new listing, unless [the old one has ended its key](late-copies.md).
- A takedown may lose its forward after the last comparison. It is not acknowledged, and the switch forwards it just after the move. Its repeat can be acknowledged sooner only if its filter has no meaning in the successor, or it drops a partition.
- One gateway does the whole scan, a page at a time. A million rows took 19 s with the cluster on four cores, in one run, during which the slowest listing took 0.07 s and the slowest delete 0.14 s. Billions would take days.
  No call lasts over ten minutes, so the scan goes on between calls. It starts again on another gateway, after a restart, or if it falls too far behind the changes.
- Until the cluster's version is raised there is no pause and no recorded version field, and a leader of 9c5d3a5 reports no deletes, so the switch names those keys instead.

## Rare cases

These details were moved here from [the guide](../../docs/guide/aliases.md), where they buried its recipe. They describe cluster version 38.

### Copies

A copy that has the version of a live row in the old collection replaces the whole row in the new one. Whatever it leaves out comes from that original: fields, dynamic fields and the partition.
Such a value is converted if the new field has another type. If it does not fit, the call is refused and names the field to give.
To get rid of a field, leave it out of the new schema, or copy it as a null.
If the new collection declares a field that the original has no value in, a copy must give it, even as a null, whenever the earlier copy had a value there. Otherwise it is refused, and names the field.
No vector comes from the original. Once that has been written again, a partial copy must give each further vector too, unless the two rows have the same one.
Under `collection.ttl.seconds` the copy keeps its original's age, so the switch leaves behind any row that is older than the new collection's TTL.
A copy is skipped if the new collection has a newer version, or its key has been taken down or has expired since it was read. That holds for a copy that lands after the switch too.

pymilvus before 3.0.5 does not send `write_condition`, and nor does its ORM when given columns. Such a copy is a plain upsert. It must name its partition, and may put back a deleted row or an older version.
The switch finds those, so let all such copies end before you switch. After the switch, a plain write to the new collection's own name is refused if it would create a key that either collection
has taken down or let expire, and that the old one has not listed since. List such a key again through the alias. That lasts while the old collection forwards its takedowns, and either has an alias.
If it is dropped while it does, the keys that had been taken down by then stay protected until [the horizon](../../docs/operations.md), or until the new one is renamed, restored or left with no alias. Any other late plain copy [is a new listing](../../docs/sdk-faults.md).

### What the switch checks

It reads every row of both collections, without its first vector: about 50,000 rows a second on a small cluster. If the call times out first, its gateway carries on for an hour,
and the next call to that gateway takes over from there. It compares each row's version, partition and `ttl_field`.

A write to the new collection's own name is a copy. If it matches its original, the row gets a hidden stamp, which vouches for it until either row is written again.
A copy may fill or leave out fields that only one collection declares, and one with a `write_condition` may change values too, until the first switch.
The switch compares every other value, declared or dynamic, and a missing dynamic field counts as null. That goes for a field that the new collection gained after the copy, or the old one with a default, and for all fields of
a copy made before the property was set, or before cluster version 36. Below that version, a matching `version` vouches for a copy instead.
Further vectors are compared too, so one that a new model made needs the stamp.

| The new collection has | The switch |
|---|---|
| A row that was deleted or banned in the old one, or has expired there | Deletes it |
| A row that would outlive its original under `collection.ttl.seconds` | Gives it the original's age |
| No copy of a live row, or one that differs | Waits some seconds for the copy. It is then refused, and names the first such keys. Copy them, and switch again |
| A row of which the old one has no record within [the horizon](../../docs/operations.md) | Is refused, and names the key |
| No partition of a name that the old one has, where neither has a partition key | Is refused, and names the partition |
| A loaded partition that is released in the old one, unless all of those are | Is refused until you release it in the new one, or load it in the old |
| No field of a name that was added to the old one after the new one was created | Is refused, and names the field |
| Another TTL, `timezone` or `tidewater.deletes_are_bans` than was later set in the old one | Is refused until you set that property in the new one, to any value |

For its last step, inserts and edits of the old collection wait while the last copies land. That ends after about 3 s at most, or 10 s if the gateway that is switching dies. Reads and takedowns never wait.
To switch without the check, first drop the property.

All this needs the old collection to have an alias, and the new one none. If the new one has an alias of its own, or takes the name by a rename or `create_alias`, copies are ordinary
[partial updates](../../docs/guide/partial-updates.md), and the check only refuses. If it names a key, copy that row whole with a plain upsert.

**Several names.** Each switch is checked, so you can switch a canary alias first. The new collection may have writers of its own from then on. A later switch is therefore refused only for keys
that have changed in the old one since the last, and have no higher version in the new one. An expiry counts as such a change. Go on calling `copy()` until the last switch, and use a plain upsert for a key that is listed again.
Copies are now partial updates, which may change no value. If a later switch names a key, copy that row whole and unchanged with a plain upsert.

**After a restore of the old collection,** the new one may have rows that are newer than the backup. The switch deletes only those that were taken down since the restore, or none if the old one has had a TTL.
It names the other keys. Copy them back to the old collection, or drop the property to keep the new one as it is.

### While the property is set

- A takedown needs both collections, and takes about twice as long. It applies in the old one first, and only the keys that it took down there go on. If it fails in between, the new one keeps those rows until the call is retried, or the switch.
- A copy first reads its originals. The rows of both collections keep their stamps for good, at about 15 bytes each.
- After a switch, a listing in the old collection first asks the new one for its time, and waits up to half a second if that does not answer.
- Every delete is forwarded, even after the switch, and so are the rows of a dropped partition. A truncate is refused. A takedown that was itself forwarded goes no further.
- If the new collection is dropped, a switch to one that was made or restored under its name is still checked. Any other switch is refused until you set the property again, or drop it.
