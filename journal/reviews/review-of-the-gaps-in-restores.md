# Review of the fixes of bugs 136 and 140 to 144

An independent review read these fixes, and tried variants on real processes. Of their 16 regression cases, 15 fail on be6a994. The other has rows with a norm of 1e-19, which that build ranks well.

| Bug | Tried | Found |
|---|---|---|
| 136 | 246 searches under IP of 20,000 rows, sealed and not, with zero and sparse rows. The queries included zero, one-hot and all-negative ones | None was made exact |
| 140 | The command and every gateway killed at the opening, with the original dropped and with writes and a takedown in the copy | The copy was served, with the writes and without the deleted rows |
| 140 | The same, with the store's record of takedowns lost too | The copy refuses reads until the files are back. Otherwise it must be dropped and restored again, and its writes repeated. The runbook now says so |
| 141 | The copy's shard stalled just after the delete | The row was lost. Fixed, but for [bug 149](../bugs/bug-149-order-of-write-and-takedown-unrecorded.md) |
| 142 | Read only | Nothing |
| 143 | A published view whose new file the store lacks | Nothing noticed until a restart lost the rows. Fixed, but for [bug 150](../bugs/bug-150-store-put-back-just-before-a-view.md) |
| 144 | Rows upserted into the spare block after it was read, sealed and not, and both query nodes then killed | No ID was given out twice |

These points come from reading alone.

- 140: inserts with auto IDs and deletes by filter need a read, so they wait for the replay as reads do.
- 141: a takedown never waits for a checkpoint. A write waits 1.5 s at most, so one with a shorter deadline can fail as a relative stalls.
- 143: a stray "not found" costs the work in progress and stops nothing. All of a view's checks must fit in 30 s, at 32 at a time.
- 15: the argument holds, since a backup can be copied and so cannot arbitrate between clusters. The original's counter is the whole cluster's, though, and
  one restore there from a third cluster can move it by the whole margin.
