# Bug 2044: The uncommitted parts of a Spark stream were imported

State: fixed

Found by: recreating public reports (W5).

## How it showed

A failed batch had left a part that Spark does not read. With auto IDs, four rows became six.

## Cause

The sink lists its committed files in `_spark_metadata`, which was passed over like `_SUCCESS`.

## Fix

Both kinds of import refuse such a folder, as they do a Delta Lake table.

## Tests

`TestASparkStreamsFolderIsRefused`.

## Cost

The folder of a stream that never failed is refused too. Its files can still be named one by one.
