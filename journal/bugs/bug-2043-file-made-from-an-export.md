# Bug 2043: A file that was made from an export still counted as that export

State: fixed

Found by: recreating public reports (W4).

## How it showed

pyarrow appended an older feed to an export. The import took the time of the export for all the rows, and listed a deleted one again. A file with new embeddings created a collection of the old dimension, whatever `--create` and `--metric` said.

## Cause

pyarrow copies the metadata of a table, and the reader trusted it whatever had written the file.

## Fix

A file [is an export](../../internal/storage/parquetio/export.go) only if its footer names the library that every release has written with, and it has as many rows as the export recorded. The count is new, and is for programs that append to a file and keep its footer. An export also refuses options of `--create` that its definition would overrule.

Treating a rewritten file as wholly foreign was rejected: it would be refused for its hidden columns, such as `$partition`, and people filter exports. It keeps the meaning of its columns, and loses only the time and the definition.

## Tests

`TestOnlyAFileAsItWasExportedHasTheExportsTimeAndDefinition` and `test_a_file_made_from_an_export_is_not_that_export`.

## Cost

A filtered export needs `--create` or an existing collection. Like any undated file, it is subject to every takedown within the horizon, and is not refused for its age. Exports have one more key in their metadata, which earlier releases ignore.
