# Importing files as they are saved

## The problem

Import read one flat Parquet file into a collection that already existed. In a new user's trial, a list of tags, a struct, a decimal price and a Spark folder were each refused, as were JSON Lines, CSV and NumPy.
A pandas datetime went into an integer field as microseconds, without a word, so a filter in seconds never matched.

## The design

Each format's reader yields records of plain values (`storage/dataset`, `storage/parquetio`), and one package decides what a value means in a field (`data/record`). Restore reads its Parquet through the same code.

| Choice | Options | Why |
|---|---|---|
| The common form | Arrow batches; JSON text, as REST takes; **plain values** | Arrow would have replaced the Parquet library whose pages we already verify, and has no NumPy reader. JSON loses the difference between a time and its text. Neither was built |
| Nested Parquet | The library's `Reconstruct`; **our own assembly from the levels** | Each leaf's logical type must be applied inside lists and structs too, and a vector must not cost an allocation for each element |
| JSON | `encoding/json`; **`jsontext`** | The first replaces invalid UTF-8 and half a surrogate pair in silence, and takes the last of two equal names. The second refuses all three, in one pass |
| NumPy | **`npyio` for the header only** | It reads a body only whole. It also panics on a damaged header, which we catch |
| A time in an integer field | The file's unit, as before; seconds; **`--time-unit`** | The file's unit is an accident of its writer, and the field has none |
| A CSV cell for a dynamic field | Guess its type; **keep the text** | `007` and a 20-digit code would be changed. `--create` infers a number only after it has seen every cell |
| Keyless rows after a lost reply | Send the batch again; **stop, and say so** | The shard may have skipped some of the first attempt's IDs, so neither a repeat nor a retry ID gives exactly one copy |

A text file is not checked whole before the first write, since parsing is most of its cost. `--dry-run` does that on request.

## What untidy files showed

We tried 124 variants of a CSV and a JSON Lines file, as spreadsheets and editors save them. Two were misread in silence, and are now refused by name:

- Lines that end in a carriage return alone were all taken for the header, and the import said "Imported 0 rows".
- With a space after each comma, the names were trimmed and the values were not, so `category == "home"` found nothing.

Semicolons, capitals in a column's name and dates such as 01/05/2026 are refused with the cure, and not guessed.

## Rare cases

These details were moved here from [the guide](../../docs/guide/import.md), where they buried its recipe. They describe cluster version 38.

### Files

| Name | Contents |
|---|---|
| `.parquet`, or any name not below | Parquet |
| `.jsonl`, `.ndjson`, `.json` | An object for each row: one after another, in an array, or in `{"rows": [...]}` |
| `.csv`, `.tsv` | A line of column names, and then the rows. Blank lines are passed over. `--delimiter` changes the comma or tab. In both, a cell that begins with `"` runs to its closing quote, across lines |
| `.npy`, `.npz` | Each array is one column, with the name of its file, so `vector.npy` fills the field `vector` |

`--format` overrides the names. Text may be gzipped, as `.csv.gz`. It is UTF-8, unless it has a byte order mark or you give `--encoding`. Only UTF-8 may hold U+FFFD. A row may have up to 32 MiB of it.

Arrays are joined by position, to each other and to the rows of any other files, and all must have as many rows. They hold numbers, text or `datetime64`, in C order.

A file of no bytes is refused, except as one of a folder's parts.
A folder stands for the files in and below it, with `part-2` before `part-10`. Names that begin with `.` or `_` are passed over, and any other that is not of a known format is an error.
A subfolder named `category=shoes` adds that column. A Delta Lake or Hudi table is refused, because its files include deleted rows.

### Columns and values

Columns are matched to fields by name. Others become dynamic fields, if the collection has them. A column that differs from a field only in case or spaces is refused, and a pandas frame's unnamed index is left out. A named one is a column.
A missing or null value takes the field's default, if it has one. A number or truth value may be in quotes, if its field takes no text. Only an export moves a row to another partition.

| Field | Takes |
|---|---|
| Vector | A list of numbers, or its text: `[0.5, -1]` or `[0.5 -1]`. In Parquet and NumPy, a 16-bit vector may be a list of its bytes, as pymilvus's bulk writer saves it |
| Integer | Integers, and whole decimals or floats that cannot have lost digits. A time needs `--time-unit` |
| Float, Double | Any number |
| VarChar | Text, unmarked binary that is UTF-8, UUIDs, decimals, and times in ISO 8601 |
| Array | A list, or the text of a JSON array |
| JSON | Structs, maps, lists and scalars. In Parquet, CSV and NumPy, text must itself be JSON |
| Timestamptz | Times, INT96 too, and text in ISO 8601. One without an offset is in the collection's zone. An integer needs `--time-unit` |
| Geometry | Well-known text or binary |
| Dynamic | Anything but unmarked binary. Numbers keep every digit, times become ISO 8601, and CSV cells stay text |

`--time-unit` is `days`, `s`, `ms`, `us` or `ns`, counted from 1970 in UTC and rounded down. Durations and pandas's periods are plain integers in Parquet, and are imported as those.
An empty CSV cell is null, or the empty string in a VarChar field that can be neither null nor defaulted.

A collection with auto IDs takes files that have no key column. An export of such a collection can be imported only into a new one, which takes inserts at once and gives them IDs beyond the file's.

### Creating the collection

An export creates its own collection, if that is missing. For other files add `--create`, which reads them all once more and prints the fields that it chose.

- The key is the column `id`, or the one that `--key` names. `--auto-id` is for files without one.
- The vector is the one column whose values are lists of floats of one length, or the one that `--vector` names. `--metric` is `COSINE` by default.
- Every other column becomes a nullable field with the widest limits. It is left to the dynamic fields if its name is no identifier or its types are mixed.
- A CSV column is numeric or Boolean only if every cell is plainly so. `007` or `n/a` makes it text, and the command names that cell if most are numbers. Keys such as `1.0` are integers, and a column such as `1.200`, `35` is refused, since its points may separate thousands. Create the collection yourself for arrays, JSON or times in CSV.

### Damaged Parquet

Every Parquet file is verified before a row is written, and a damaged one is refused. A page may have up to 256 MiB. Damaged values that still decode
show only in a file with page checksums, which exports have and pyarrow writes with `write_page_checksum=True`.

A file is also refused if a 32-bit column is delta-encoded in more than 32 bits. DuckDB does that with `parquet_version v2`
when neighbouring values differ widely, as hashes do. Write such a file with `parquet_version v1`, or make the column a 64-bit integer.
