# A review of the fixes of bugs 185 to 189

An independent review tried to break these fixes. It finished two of them.

- [Bug 186](../bugs/bug-186-new-collection-taken-for-a-lost-one.md). After a rollback of the store, a row was taken down in a new collection that had the lost one's name and a lower ID.
  On real processes, a restore with consent brought that row back, although the cluster had a record of the delete. It is now left out, also if that collection has been dropped, and at a second restore.
- [Bug 188](../bugs/bug-188-revert-to-a-damaged-file.md). The check before a revert now has no time limit, and no longer passes over a file that it cannot read.

Clusters of 624ed7e, aa893e9 and 2bde2fa each made backups, a restore and an export, and were then upgraded. Restores of those backups, restores of restores, and restores
after an import under the same name each left out exactly the deleted rows, and none needed consent.

The rest was only read.

- Bug 185. A majority that is only slow is not replaced: it must also miss the roll call, and a member that finds a leader joins it, whatever the permit says.
  If it is slow at both, the permit stays in the store unused, and the command says wrongly that etcd was rebuilt.
- Bug 187. A row without a tag takes the same path as one that is written to an empty collection, and a gateway files and searches its unsealed rows by the same cells.
- Bug 189. A shortage of descriptors does not count as a failed disk, and any other error stops counting at the next successful try, 250 ms later. No replica is replaced
  unless a majority of its shard is on other nodes. So a shard that has one dead replica and one on such a node is not repaired until either recovers, although it still works. That became [bug 212](../bugs/bug-212-bad-folder-stops-other-repairs.md).
