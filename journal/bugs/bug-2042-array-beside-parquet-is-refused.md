# Bug 2042: A Parquet file could not take its vector from an array

State: fixed

Found by: an independent test of the operator's tools (O6), and again by recreating public reports (W3).

## How it showed

`tidewater import c listings.parquet vector.npy` was refused with `there is no column "vector"`. So was a key that came from the name of a folder.

## Cause

The columns of each Parquet file were checked by themselves, before the arrays and folders had added theirs.

## Fix

[The check](../../internal/storage/dataset/dataset.go) adds those, the folders by the code that adds them to rows. This had to follow [bug 2040](bug-2040-part-0-is-read-last.md), since the refusal was all that kept Parquet parts from the wrong vectors.

## Tests

`test_a_parquet_file_takes_its_key_from_a_folder_and_its_vector_from_an_array`, and the generated layouts with arrays.

## Cost

None.
