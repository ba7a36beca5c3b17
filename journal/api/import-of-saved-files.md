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
