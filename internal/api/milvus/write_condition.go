package milvus

import (
	"iter"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// writeCondition is an upsert's write_condition: each row is written only if its version field is newer than the stored one.
type writeCondition struct {
	field     string
	compare   schema.VersionCompare
	onMissing schema.OnMissing
}

// writeConditionField is that field's number in an UpsertRequest. It is newer than the generated package, so it is decoded here.
const writeConditionField = 14

// These map the protocol's enums.
var (
	versionCompares = map[uint64]schema.VersionCompare{1: schema.GreaterVersion, 2: schema.GreaterOrEqualVersion}
	missingPolicies = map[uint64]schema.OnMissing{0: schema.InsertMissing, 1: schema.SkipMissing, 2: schema.FailMissing}
)

var (
	errOnMissing      = invalid("the on_missing of a write_condition must be insert, skip or error")
	errVersionCompare = invalid("the op of a write_condition must be gt or gte")
)

// isWriteCondition reports whether a field that the generated package does not know is a write_condition.
func isWriteCondition(m proto.Message, number protowire.Number, kind protowire.Type) bool {
	switch m.(type) {
	case *milvuspb.UpsertRequest:
		return number == writeConditionField && kind == protowire.BytesType
	case *milvuspb.DeleteRequest:
		return number == deleteVersionField && kind == protowire.BytesType
	}
	return false
}

// writeConditionsIn yields the body of each such field of a request.
func writeConditionsIn(m proto.Message) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := []byte(m.ProtoReflect().GetUnknown()); len(rest) > 0; {
			number, kind, size := protowire.ConsumeField(rest)
			_, _, tagSize := protowire.ConsumeTag(rest)
			if isWriteCondition(m, number, kind) {
				body, _ := protowire.ConsumeBytes(rest[tagSize:])
				if !yield(body) {
					return
				}
			}
			rest = rest[size:]
		}
	}
}

// writeConditionOf returns a request's condition, or nil.
func writeConditionOf(r *milvuspb.UpsertRequest) (condition *writeCondition, _ error) {
	for body := range writeConditionsIn(r) {
		if condition == nil {
			condition = &writeCondition{onMissing: schema.InsertMissing}
		}
		if err := condition.decode(body); err != nil {
			return nil, err
		}
	}
	return condition, nil
}

func (w *writeCondition) decode(body []byte) error {
	for len(body) > 0 {
		number, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			return invalid("malformed protobuf for WriteCondition: %v", protowire.ParseError(size))
		}
		_, _, tagSize := protowire.ConsumeTag(body)
		enum, _ := protowire.ConsumeVarint(body[tagSize:])
		switch {
		case number == 1 && kind == protowire.BytesType:
			w.field, _ = protowire.ConsumeString(body[tagSize:])
		case number == 2 && kind == protowire.VarintType:
			w.compare = versionCompares[enum]
		case number == 3 && kind == protowire.VarintType:
			policy, known := missingPolicies[enum]
			if !known {
				return errOnMissing
			}
			w.onMissing = policy
		default:
			return unsupported("field number %d of WriteCondition", number)
		}
		body = body[size:]
	}
	return nil
}

// versionTest checks the condition against an edit's ops and patches.
func (w *writeCondition) versionTest(c *collection, edit *schema.Edit) (test schema.VersionTest, _ error) {
	f, err := c.versionField(w.field)
	if err != nil {
		return test, err
	}
	test = schema.VersionTest{Compare: w.compare, Op: slices.IndexFunc(edit.Ops, func(op schema.FieldOp) bool { return op.Attr == f.attr })}
	if w.compare == schema.AnyVersion {
		return test, errVersionCompare
	}
	for i, attrs := range edit.Patches.Attrs {
		if test.Op < 0 || schema.Attr(attrs, f.attr).Null() {
			return test, invalid("row %d has no value for %q, which the write_condition compares", i, f.Name)
		}
	}
	return test, nil
}

// versionField returns the field that a write_condition names.
func (c *collection) versionField(name string) (*field, error) {
	f := c.field(name)
	if f == nil || f.attr < 0 || !f.Type.IsInteger() {
		return nil, invalid("the field of a write_condition must be an integer field of the schema other than the primary key, and %.80q is not", name)
	}
	return f, nil
}
