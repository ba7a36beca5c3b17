# Bug 308: in a bulk load, a view could be published with a file that the store had lost

State: fixed

Found by: reading the code, while looking for reads that could be spared the object store. ef1d3e8 has the same code.

## How it showed

It was not seen on a real cluster. In the test, the store takes a delta and then loses it, and the view that names the delta is published all the same.
The logs would then have been trimmed. The query nodes would have had the only copy until a later round of garbage collection noticed, a minute or more afterwards.

## Cause

The coordinator reads a byte of each new file before and after it publishes a view, to notice a store that has been rolled back (bug 143).
In a bulk load on S3, new files are read from their writers' memory, and that read was too.

## Fix

The coordinator uses the object store directly, for everything.

## Tests

`TestAViewIsNotPublishedWithAFileThatOnlyItsWriterHas`, in internal/role/coordinator.
