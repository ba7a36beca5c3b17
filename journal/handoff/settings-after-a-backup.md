# Settings that were changed after a backup

A restore copied the backup's properties. An old TTL then expired live rows (bug 421), and deletes stopped being bans (bug 423).

| Option | Outcome |
|---|---|
| Warn, and add a flag for the TTL | Rejected: the rows are purged as the collection opens, and a script reads no warning |
| Take the collection's last settings | Rejected: a TTL that was set by mistake is a reason to restore, and would empty the new collection too |
| Take a later setting only if it protects a row or a takedown | Chosen |

The catalog's history now keeps a dropped collection's last settings, and each manifest has those of its relatives. Both use fields that older programs pass over.
A restore cannot know of a change that is in neither: one in another cluster since its last backup, or one in a history that 9c5d3a5 has summarised.

An expired row counts as held. It would be held for its delete if the original had lived to purge it, and the three counts still add up.
