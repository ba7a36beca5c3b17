# Journal

One file for each key decision: the problem and how we knew, what we tried with its numbers, what
failed, and why we chose as we did. Figures are from the commit and machine that each entry names.

- [The choice of API](api.md)
- [Bulk load](bulk-load.md)
- [Deletes and compaction](deletes-and-compaction.md)
- [Where the growing rows are searched](growing-rows.md)
- [Handoff, and what may be deleted](handoff.md)
- [The log](log.md)
- [Memory a live row](memory.md)
- [An etcd that can be thrown away](metadata.md)
- [The object store, and ledgers in it](object-store.md)
- [Old, empty and damaged disks](old-disks.md)
- [Past saturation, and the cost of waking up](overload.md)
- [Which machines hold a region](placement.md)
- [Planted bugs: do the checks work?](planted-bugs.md)
- [The query node](query-node.md)
- [How hard to search](recall-tuning.md)
- [REST on the gRPC port, and what stock clients found](rest-and-clients.md)
- [What a fresh pair of eyes found](review.md)
- [The routing table](routing-table.md)
- [The files in the object store](segment-files.md)
- [Short codes: signs against 4-bit product quantisation](short-codes.md)
- [The simulator](simulator.md)
- [Snapshots and ticks](snapshots-and-ticks.md)
- [Takedown leases](takedown-leases.md)
- [Messages between nodes](transport.md)
- [Backups, takedowns and erasure](backups-and-erasure.md)
