# Bug 1334: A taken-down row with an auto ID returns as another row

State: open

Found by: [an independent review](../reviews/review-of-the-last-cures.md).

## Why no server can fix it

In both histories a file's one row is imported with an auto ID, and taken down. The file is then imported again, and its row has another title.

| A new listing, which must apply | The old one, which must not |
|---|---|
| The feed has dropped the first row, and another seller has listed the same product | The feed has mended the first row's title |

Only a key could tell them apart. The same holds for an unchanged row that goes to a new collection: plain inserts of it are a rebuild from old data in one history, and a relisting in the other.
An import into a new collection is treated as those inserts are.

## Tests

`test_changed_row_with_an_auto_id_after_its_takedown`, expected to fail. `test_changed_file_with_auto_ids_adds_only_its_new_rows` needs a changed row to be added.
