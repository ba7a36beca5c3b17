# Review of the fixes for the object store and node folders

An independent review attacked the fixes for bugs 1, 2, 4, 57, 62, 63, 95, 96, 98, 113 and 116.

## What it found and fixed

- **One endpoint of several could serve another store** (bugs 2 and 96). The check of `cluster-id` went to any endpoint, and so vouched for a put
  that another had taken. With one of three emptied, a seal and four records of takedowns went there. Now an endpoint must have shown the ID within
  a second before it gets a request, and shows it again after each put. One that does not is passed over, and the status shows `wrong_store`.
  The test is `TestBoundS3PassesOverAnEndpointOfAnotherStore`. With several endpoints a put takes a fourth round trip, and an idle endpoint's first request one more.
- **A replaced machine with an empty folder and an unmounted store founded a cluster of its own** (bug 1), inside the real one's etcd.
  It said that it was ready, became the coordinator, denied that a collection existed, and acknowledged a drop that dropped nothing.
  A node without an identity now asks the meta nodes for their cluster's ID, and refuses a store that lacks it. That covers a new gateway on a foreign store too.
- **A node without `--meta` became a second coordinator** (bug 63). It now refuses a store whose last generation of etcd was founded by another
  node, if that one still answers. The test of both is `TestANewFolderIsComparedWithTheRunningMetaNodes`. Such a start can take up to a second longer for each
  question that a silent meta node does not answer. Meta nodes now include the ID in what they tell each other.
- **A folder matched any catalog of its version** (bugs 1 and 116), so a node that was away while a rolled-back store was put to use brought
  its old logs to new collections. A stream node's identity now has the record's random number, which costs it a read for each version.
  `TestAFolderStartsOnlyWithItsOwnStoreAndAddress` has the case. It was found by reading, and was not run on real processes.
- **`TestS3` could join another SeaweedFS.** Its parts meet through sockets in `/tmp` that are named after their ports. The test had drawn port 19333, while
  the promise check ran a server on that default port in a network of its own. The promise check now uses ports that no test can draw.

## What held

- Each of these tests failed when the lines of its fix were undone: `TestS3BelievesOnlyItsOwn404`, `TestS3RepeatsAnUploadThatIsDamagedOnItsWay`, `TestS3GivesUpOnAReplyThatStalls`,
  `TestLedgerFindsItsEndWhicheverRecordIsMissing`, `TestLedgerNoticesThatItsStoreWasRolledBack`, `TestBoundStoreDoesNotAcknowledgeAPutThatMissedIt`,
  `TestAStrayNodesGenerationSupersedesNothing`, `TestAFolderStartsOnlyWithItsOwnStoreAndAddress` and `TestALogThatIsTrimmedBeyondTheStoreRefusesInserts`.
- `TestS3` no longer asserts that a damaged put without a checksum succeeds. No such put can be made now, and the remaining assertion covers every put.
- With 50 ms for each request, sealing goes on. In one run a flush of 500 rows took 1.0 to 2.5 s, against 1.0 s at 624ed7e, and creating a collection 2.5 s against 1.6 s.
  After every node had been restarted on a silent store, the cluster came back by itself at 200 ms a request.
- A cluster of 624ed7e was upgraded, and restarted with identities that were empty, damaged or unreadable. Machines were replaced under old and new addresses,
  and `tidewater up` resumed on other API ports. Every row stayed.

## Limits that remain

- A node with an unused folder cannot check its store while every other meta node is down, or with `--etcd`.
- An endpoint that turns wrong without a pause can answer reads for up to a second.
- A store that is a folder is trusted to keep the bytes that it has synced, and an S3 store to check `Content-MD5`. A folder store now reads each write back: see [bug 142](../bugs/bug-142-damaged-write-to-a-folder.md).
- A rollback that begins and ends between the upload of a file and the next view went unnoticed. That was [bug 143](../bugs/bug-143-brief-rollback-of-the-store.md).
