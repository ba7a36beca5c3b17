package client

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
)

// EditOptions say how an edit combines with the stored rows. The zero value sets the given fields of the rows that exist.
type EditOptions struct {
	// Version, unless empty, names an integer field of the schema. A row is then
	// written only if its value there is greater than the stored one, or with OrEqual no less.
	Version string
	OrEqual bool
	// OnMissing needs a Version unless it is SkipMissing.
	OnMissing OnMissing
	// Append and Remove name array fields whose given elements are appended to the stored ones, or removed from them.
	Append, Remove []string
}

// OnMissing says what an edit does with a key that has no row.
type OnMissing int

// The choices.
const (
	SkipMissing   OnMissing = iota
	FailMissing             // the call is refused
	InsertMissing           // the row is inserted, unless its key is banned or was deleted within the cluster's horizon
)

// Edited is the result of an edit.
type Edited[K Key] struct {
	Keys []K // of the rows that were written, in the call's order
	Time Timestamp
}

// Edit changes the given fields of some rows and keeps the rest, the vector included unless one is given. It creates no row
// without InsertMissing, and is atomic on each shard. The rows must all give the same fields of the schema, and may differ in dynamic ones.
func (c *Collection[K]) Edit(ctx context.Context, options EditOptions, rows ...Row[K]) (Edited[K], error) {
	if options.Version == "" && (options.OrEqual || options.OnMissing != SkipMissing) {
		return Edited[K]{}, refuse("OrEqual and OnMissing need a Version")
	}
	columns, err := c.givenColumns(rows)
	if err != nil {
		return Edited[K]{}, err
	}
	request := &milvuspb.UpsertRequest{CollectionName: c.name, PartitionName: c.partition, FieldsData: columns, NumRows: uint32(len(rows)), PartialUpdate: true}
	for _, name := range options.Append {
		request.FieldOps = append(request.FieldOps, &schemapb.FieldPartialUpdateOp{FieldName: name, Op: schemapb.FieldPartialUpdateOp_ARRAY_APPEND})
	}
	for _, name := range options.Remove {
		request.FieldOps = append(request.FieldOps, &schemapb.FieldPartialUpdateOp{FieldName: name, Op: schemapb.FieldPartialUpdateOp_ARRAY_REMOVE})
	}
	if options.Version != "" {
		request.ProtoReflect().SetUnknown(options.writeCondition())
	}
	var reply milvuspb.MutationResult
	if err := c.client.call(c.client.identified(ctx), "Upsert", repeatable, request, &reply); err != nil {
		return Edited[K]{}, err
	}
	c.Observe(Timestamp(reply.Timestamp))
	return Edited[K]{keysIn[K](reply.IDs.GetIntId(), reply.IDs.GetStrId()), Timestamp(reply.Timestamp)}, nil
}

// givenColumns is columns without the fields that the rows leave out.
func (c *Collection[K]) givenColumns(rows []Row[K]) ([]*schemapb.FieldData, error) {
	columns, err := c.columns(rows)
	if err != nil || len(rows) == 0 {
		return columns, err
	}
	absent := map[string]bool{c.vector.GetName(): len(rows[0].Vector) == 0}
	for _, f := range c.scalars {
		_, given := rows[0].Fields[f.Name]
		absent[f.Name] = !given
		for i, row := range rows {
			if _, has := row.Fields[f.Name]; has != given {
				return nil, refuse("the rows of an edit must all have the same fields, but only one of rows 0 and %d has %q", i, f.Name)
			}
		}
	}
	return slices.DeleteFunc(columns, func(column *schemapb.FieldData) bool { return absent[column.FieldName] }), nil
}

// writeCondition encodes an UpsertRequest's write_condition, which is newer than the generated package.
func (o EditOptions) writeCondition() []byte {
	const conditionField, nameField, opField, onMissingField = 14, 1, 2, 3
	op := uint64(1)
	if o.OrEqual {
		op = 2
	}
	onMissing := uint64(1)
	switch o.OnMissing {
	case InsertMissing:
		onMissing = 0
	case FailMissing:
		onMissing = 2
	}
	body := protowire.AppendString(protowire.AppendTag(nil, nameField, protowire.BytesType), o.Version)
	body = protowire.AppendVarint(protowire.AppendTag(body, opField, protowire.VarintType), op)
	body = protowire.AppendVarint(protowire.AppendTag(body, onMissingField, protowire.VarintType), onMissing)
	return protowire.AppendBytes(protowire.AppendTag(nil, conditionField, protowire.BytesType), body)
}
