# The object store, and ledgers in it

Once a log is trimmed, the object store holds the only copy of a row. It also decides which of two
coordinators wins. So it must do two things that storage libraries treat as optional: be durable when
`Put` returns, and let exactly one of several racing `Put`s succeed.

## A directory

The obvious library, gocloud's `fileblob`, does neither: it syncs nothing, and its "if not exists" is a
stat under an in-process lock. [dir.go](../../internal/storage/blob/dir.go) writes and syncs a draft, hard-links it
to its name, syncs the folders, and removes the draft. A rename would overwrite; `renameat2` is
Linux's alone; a lock file outlives a killed process. A link simply fails if the name is taken.

Three cases came from asking what a power cut would do. A [test](../../internal/storage/blob/dir_test.go) now records what
each sync made safe. It found a fourth: a `Put` whose folder failed to sync still removed its draft, and so told
readers that it had finished.

- The name is visible between the link and the folder's sync, and the writer may be paused or killed
  there. A stream node could read a view, trim its log, and then lose the view. The draft is removed
  last, so a reader that finds two links knows that the `Put` is unfinished, and syncs for it.
- A writer that retries and gets `ErrExists` concludes that its object is safe, so that path syncs too.
- Another process may have just made the folder, so every folder up to the root is synced.

## S3

minio-go, with `If-None-Match: *` on the PUT, or on the last step of a multipart one (over 16 MB). Its own retries are
off: a retry after a lost reply gets 412 from the writer's *own* object, and would report it as somebody
else's. Ours go to the next endpoint, and call that outcome unknown unless the earlier attempt never connected.

One suite runs against memory, a directory and a real SeaweedFS 4.53 with fsync on. Its first run against
SeaweedFS hit a 200 s timeout in the test of 50 races, one after another, of six writers for one name. That
looked like a deadlock, but SeaweedFS's lock client sleeps for a second whenever it finds a key locked.
Overlapped, the same races take 4.3 s, and each has one winner. Contended names are rare for us.
Amazon's S3 has not been tried. Several SeaweedFS S3 servers, as we first set them up, [did not exclude one
another](../performance/scaling.md) until each had its own name; `tidewater check-store` now tests any store for that.

## Ledgers

Views, the catalog and etcd's generations are chains of numbered records, where publishing n+1 is a
compare-and-swap. Pruning opens a hole. A coordinator reads view 3 and is paused; its successor gets to
200 and deletes the old ones; the first wakes and publishes 4 with success. A reader at 3 that probes
for 4 is fooled either way: by its absence, or by the impostor. The options, compared on paper:

| Option | Verdict |
|---|---|
| List after publishing, and fail if there is a higher number | A listing is not atomic. A paused lister can miss records created and pruned around it. A genuine record that already has a successor looks like an impostor too |
| A "floor" object that rises | The store has no overwrite, so the floors are a chain, with the same hole |
| Prune only what is older than any pause | Trusts clocks, and a bound on pauses |
| A permanent tombstone for each block of 64 numbers | Chosen |

`Prune` writes a block's tombstone before it deletes from the block. Every operation touches the record
first and looks for the tombstone second; if there is none, what it saw was the truth. `Latest` gallops
on "was n ever published?", so it needs no listing, and costs two small reads when nothing has changed.

The price: one 1-byte object for ever per 64 records (675 a day at a view every 2 s), up to 63 old
records kept, and one honest ambiguity. A publisher that is paused *after* a successful `Put`, until its
block is pruned, cannot learn that it won. It gets `ErrPruned`, and must not treat its files as unpublished.

## When the newest record is damaged

One bad byte in the newest catalog kept every restarted node from starting. The newest view and etcd's newest
generation had the same weakness, and an *empty* record stopped the gallop even if it was an old one.

| Option | Verdict |
|---|---|
| Use the record before | Never. A dropped collection would return; a new one would vanish and its ID be used again; an older view lacks rows that the logs have trimmed |
| Ask the running nodes, which remember it | Nobody does after a power cut, which is when disks go bad |
| Two copies in one object | Survives a flipped bit, but not a short file |
| A spare object, written once the record has won | Chosen |

The catalog and the generations get their spares at once. Views come every two seconds, and a second put would delay
each handoff, so `Prune` writes the spare, in the background: an idle collection's last view has one within about ten
seconds. A busy one's newest may have none, but its coordinator soon publishes another. If both copies are bad, nodes
still wait, and name the object. A record that has *vanished* looks as if it was never published, and is not noticed.

## SeaweedFS's first seconds

A trial of the deployment guide ran `check-store` 22 s after `scripts/object-store.sh` began, and two of six racing puts won. The store's log explains the timing:
the S3 port opened after 10 s, the master announced its lock servers after 22 s, and every lock in between failed with `no lock server found`. The check began 0.1 s
before that announcement. Our guess is that puts on either side of it lock in different ways, as [differently named servers did](../performance/scaling.md).
Two more starts, checked from the moment the port opened, passed five checks of five. The guide now says to wait 30 s. The script is unchanged: it should open S3 only once a lock can be taken.
