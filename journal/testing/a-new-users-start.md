# A new user's start, and the release archive

## The problem

A trial of ca3a802a as a new user found that 330 of the archive's 634 relative links were dead, and that its README began with `go run`.
The archive had the repository's pages and none of its source. The house rule on links passed, because it looks at the repository.

## The options

| Option | Verdict |
|---|---|
| Put the source in the archive | It mends every link, but the README would still tell somebody who has the program to compile it. Not tried |
| Point such links at a hosted repository | There is no public address to point at |
| Forbid links from pages to the source | The architecture and design pages exist to lead into the code |
| **Rewrite the pages as they are copied** | Chosen |

[tools/manual](../../tools/manual/main.go) copies the pages. A link to a file that is left out becomes its text and the file's path, and the README's section "Start" is replaced.
It is Go, and not a line of `sed`, so that [its test](../../tools/manual/main_test.go) can build an archive's manual in 0.4 s without compiling the program, and so that brackets in code are left alone.
The replacement text was first a `.md` file. The house rule refused it, since its link is relative to the archive's root.

Neither that test nor the house rule checks the part of a link after `#`. A script did so once, after the manual was shortened.

## The check

This was at 2cd5e97d, in a fresh clone, on ten shared cores of a busy Linux machine. Each cluster had a network namespace of its own, so it used the default ports.

| Step | Result |
|---|---|
| `go run ./cmd/tidewater demo` | Met all five of its conditions, in 53 s with compiling. The module and build caches were warm |
| `scripts/release.sh FOLDER linux/amd64` | 28 s, and 44 MB. None of the unpacked archive's 3,683 relative links is dead |
| `./tidewater demo`, from the archive | Met all five, in 40 s |
| `go install github.com/parcelbright/tidewater/cmd/tidewater@COMMIT`, with git's `insteadOf` naming the clone by a `file://` URL, and an empty module cache | 115 s |
| The tutorial, with the archive's program | All eight blocks printed what the page says |
| The tutorial, with the installed program | The same |

The tutorial ran in a new virtual environment, made by its own `pip` command, with pymilvus 3.0.5 and the real all-MiniLM-L6-v2. The model was downloaded beforehand, since the namespace has no network.
Its Python was fed line by line to an interactive interpreter, as a reader would paste it. That also echoes the results of one `upsert` and one `delete`, which the page does not show.
`tidewater node` was ready in 1.4 s, and exited with 0 on Ctrl-C.

The first archive's `--version` said "commit unknown". This machine's Go is set to `-buildvcs=false`, and with Go's default the archive names its commit.

**Not checked:** `make test` in the fresh clone, which is left to CI, and the archives for macOS and arm64, which were not built.

## Where the manual's cuts went

The reference pages lost about half of their words, and what still holds was moved and not dropped.

| From | To |
|---|---|
| The special cases of the design pages | The section "As built at cluster version 38" of each design's entry |
| Which test holds each promise, and what no test holds | [Beside the fault suite](../../test/faults/coverage.md) |
| The checker's specification | [Beside the checker](../../test/promises/promises.md) |
| Rare cases of the SDKs, and small differences from Milvus | [SDK quirks](../api/sdk-quirks.md), [REST](../api/rest-and-clients.md) and [the differences](milvus-differences.md) |
| What each cluster version added | [The cluster version](../cluster/cluster-version.md) |

The known issues now give each bug one line. Its file has the exact conditions.
