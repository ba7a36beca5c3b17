# The files in the object store

Four kinds of reader want different bytes of the same data. An index node wants a whole seal. A gateway wants a
region's centres and none of its rows. A query node wants, from every delta, the list of changed keys and the few
sections that belong to its regions. Compaction wants everything that one region holds. None may be given a damaged byte.

## One container

Seal, base and delta files share a layout (`internal/storage/segment/file.go`): a 16-byte prefix, a directory, and parts. The prefix,
the directory and each part have their own CRC32C, so any part can be fetched by range and verified alone.

- **The directory comes first**, not last as in most column formats. The store's ranged read needs an offset, and a
  footer would need the file's size from somewhere: another request, or a field in every view. A writer holds the whole
  file in memory anyway, since a Put takes one buffer. The price is two small reads before the first part.
- **Parts that lie within 128 KiB are fetched in one request**, up to 4 MiB. Sections are stored in the order given, so a writer
  that orders them by owner lets a node get its share of a delta in a few requests. The two sizes are guesses; they have not been measured against S3.
- **Vectors come first in a part, and parts are aligned to 8 bytes**, so a reader uses them where they lie. A base file is cut
  into parts of about 1 MiB, so loading a region of any size takes 4 MiB of buffer.
- **Files hold original vectors, never codes.** Encoding is about a third of the cost of a load (see `query-node.md`). In return the
  quantiser can change without a new format, and a metric set after rows were sealed needs no rewrite from L2 to IP.
- **No compression.** Nearly all the bytes are float32.

`go test -bench Base ./internal/storage/segment`, 50,000 rows of 128 dimensions, a store in memory, two cores of a shared machine, one run:
388 MB/s to write, which includes sorting by cell and the store's own copy, and 2,600 MB/s to read and verify.

## What a region holds

`segment.Replay` is the definition. Start from the base file; then for each delta that ends after the region's Base, kill the rows whose
keys changed after Base, and add the region's section. Compaction calls it, and the query node's model test feeds its output back
in, so the two cannot drift apart unseen.

A delta lists each key with the *time* of its last change, though for a single seal the key alone would do. The times are what allow deltas to
be merged without regard to where each region's Base falls. A merged delta may straddle a Base, or the point that a slow node
has reached, and the time says whether that reader has seen the change already. Times are stored as steps from the one before,
which are usually zero, since one write changes several keys.

One trap: a key can be in two regions' base files at once. Region A was written at time 10, the key was replaced at 15, and region B,
compacted at 20, has the new row. So Replay chains the rows that share a key; a map from key to one row would leave A's alive.

## Tests

Every bit of a base file and of a delta is flipped in turn, and each file is cut at every length. The read must fail, or, where only
padding was harmed, give the same rows. Every way of merging a run of deltas must replay to the same rows. The fuzzer is aimed at the
decoders behind the checksums, which it would otherwise never reach. None of these has found a bug so far.
