# Fields and types that can be added

## The problem

Arrays, timestamps and adding a field to a live collection each needed a break of the stored format.

- A row's values are read in order, and a value of an unknown type could not be skipped, so it hid all that followed.
- The dynamic field had to be last, so an added field would have moved it in every stored row.
- A field's ID was its position in the client's schema, and the dynamic field's was one more. That too would have moved.
- Indexes, the load state and the consistency level were JSON inside strings in a map. An old program would have kept a new entry without knowing that it mattered.

## Rows keep their positions

| Option | Why not |
|---|---|
| A field's ID before each value | A byte more for each value, in memory too. Rows have no version, so every stored row would have to be rewritten or marked |
| A schema's version in each row or file | Query nodes filter without the schema, and would need all its versions |
| **A field keeps its position for good, and new ones are appended** | Chosen |

A row already left out its trailing nulls, so a row from before a nullable field was added reads as null there, and nothing stored changes.
Only the last option was built. Its limits: a field that is dropped must keep its place, and a default for an added field has to be supplied when an older row is read.
IDs are now stored with the fields, for clients, and are those that earlier releases showed.

## Types

Every type from VarChar on is a length and some bytes, which the two such types already were. So the rule for future types changed no stored byte.
A value of an unknown type is written back as it was read, as a partial update will need. It is refused as a filter's constant.

One table has each type's name, the type of its values, what it compares with and its check. It replaced range tests such as `t >= Int8 && t <= Int64` in three packages.
The switch that decodes a value stays a switch: it runs for every value that a filter passes over, and its cases can no longer change.
The conversions to Milvus's columns, to JSON and to Parquet stay with those formats. In three alternated runs, matching a key took 42 ns before and 42 to 46 after, and two fields 247 to 280 ns and 250 to 266.

A hidden field or a vector's element type needs only a new name in the schema, under a new cluster version. Neither was added before it has a use. Half-precision vectors will also need a new layout of a file's rows.

## Typed definitions

The migration is in the definition's `UnmarshalJSON`, because catalogs, backups, exports and the operators' calls all hold definitions, and one place cannot be forgotten.
Its `MarshalJSON` refuses a definition that had an unknown field, so an older program cannot make a backup that lacks one.

Programs that are already released cannot be taught that. Tried against new nodes, the `backup` of ef1d3e8 reported success, though it has no place for the declared schema.
A nightly job that nobody had upgraded would have made useless backups. Commands now send their version, and a node refuses to pass a definition to or from an older one.

The first migration failed on notes that did not parse. But an import could store any notes, and that once spoilt only the one collection. After the upgrade it would have made the whole catalog unreadable.
Such a definition is now left as it is.

The times of creation, import and drop, and the marks of auto IDs, remain notes, since an import compares them as a whole. It no longer compares indexes or the load state, which say nothing about whose rows a collection holds.
