# The layout of a gateway's growing rows

Every gateway mirrors every write, so on twelve machines that run every role, whatever a mirror does for a row is done twelve times.
A profile of those machines at 25,000 queries a second and 60M rows (407823f) gave 10% of all processor time to searching the mirrors,
and about 5% to decoding, filing and forgetting their rows. In an execution trace, one marking phase of the garbage collector lasted 290 ms.
A shard's part of a call has two or three rows, and took about eight heap objects, nearly all with pointers. The index of keys was a Go map to
linked versions, which cost two lookups to add a key and two more to forget it.

## What changed

- **The key index** is a hash table whose entries lie in the order of the log. A trim drops a prefix and touches no bucket. It holds no pointers, and it replaced
  two maps, the linked versions, and the trimming in small steps that had kept the lock short.
- **Codes lie together by cell**, in extents that double in size, where each change used to have its own arrays. A view encodes its rows again instead of sharing codes with the last.
- **The writes of one message share their arrays** of keys, attributes and tags.

## What it gained

These are `go test -bench . ./internal/storage/growing`, on four cores of a machine whose other cores were busy, so the spread is wide. The builds alternated.

| Microseconds | Before | After |
|---|---|---|
| Indexing, looking up and forgetting a change of three rows | 4.3, 4.1 | 1.5, 1.4 |
| Searching one shard as at 10M rows | 3.8, 5.0, 4.5 | 5.5, 4.3, 4.4 |
| As at 300M rows | 11.5, 13.5, 10.3 | 8.1, 10.6, 9.4 |
| Popular cells, about 1,200 rows | 69, 119, 144 | 123, 110, 101 |

I had expected the extents to halve a search of popular cells, and they did not. Over half of such a search is still spent in prefetch instructions: it is bound by
the three cache lines that each row takes, and not by the order in which they lie. With the heap in huge pages, that search took 55 to 80 µs in either layout, where it took 88 to 114 without.
The extents stay because they leave the collector nothing to mark. Shorter codes would cut the lines, but would make the bound a probable one. That was not tried.
