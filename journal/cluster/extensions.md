# Letting binary formats gain fields

## The problem

Every binary encoding was positional, and trailing bytes were an error. Adding a field to a message raised the protocol, which reached 32,
and each raise stopped the whole cluster. Log entries and views chose among four and three formats by their contents, so that older builds
could go on reading the simple ones. Each further field would have doubled the cases.

## Options

| Option | Cost when unused | Why not |
|---|---|---|
| Protocol Buffers for the hot messages too | A tag for every field | Not built. Feeds and log entries point into the received bytes for their vectors, and generated code would copy them |
| A version number passed to every encoder | A branch for each added field | Bodies are encoded once for many peers, before any connection exists, and may be relayed. The encoder cannot know the reader's version |
| A list of tagged extensions, ended by a zero | 1 byte | Chosen for values that are nested in others, such as each write of a log entry |
| The same list, ended by the end of the input | Nothing | Chosen for whole messages, the parts of segment files, and views |

The first plan was to end every message with a zero byte, which meant editing some 20 encoders. But `Unmarshal` already knows where the input ends, and can treat
whatever a decoder leaves as extensions. No message changed by a byte, and segment files kept their versions, so nothing stored has to be rewritten.
Garbage is still refused unless it happens to be a well-formed list, and all of these inputs have passed a checksum first.

A tag's high bit says whether an old reader must fail, as Pebble's manifest does with a bit of its tags. A length is four bytes, so that a writer can fill it in afterwards without moving the body.

## Cost

`BenchmarkExtensions` encodes and decodes a message of two integers. Three runs on one core of a busy machine:

| | ns |
|---|---|
| No list, with the calls inlined | 8.9 to 12.5 |
| An empty list | 14.8 to 17.2 |
| One extension | 35.6 to 41.9 |

An empty list took 23 to 25 ns until it was given a check of its own ahead of the loop. Nothing is allocated. Without extensions, a whole message pays one comparison,
and a log entry two bytes and one more for each write, against over 500 bytes for a row of 128 dimensions.

## What must not be skipped

A view is made from the one before, so a coordinator that skipped an extension would erase it. Views therefore treat every unknown extension as required.
"Too new" also has to differ from "damaged": the coordinator replaces a damaged file from the query nodes' rows, and undoes a view that is invalid.
