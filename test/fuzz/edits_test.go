package fuzz

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
)

// edit makes a few partial updates, and reads their rows back. The background caller is stopped
// meanwhile, since the model must know which row each patch meets.
func (c *caller) edit() error {
	c.stopBackground()
	defer c.startBackground()
	keys := c.randomKeys(pick(c.Rand, 1, 10, 60))
	// Calls that raced may have left these rows in doubt, so they are first written or deleted.
	cut := c.IntN(len(keys))
	if c.putRows("upsert", c.randomRows("upsert", keys[cut:])).err != nil {
		return nil // The model judges that error.
	}
	if cut > 0 {
		c.deleteListed(keys[:cut], c.keyFilter(keys[:cut]))
	}
	for range 1 + c.IntN(3) {
		if oneIn(c.Rand, 3) {
			if err := c.flush(); err != nil {
				return err
			}
		}
		if err := c.model.verify(); err != nil {
			return err
		}
		c.editRows(keys)
		check := selection{filter: c.keyFilter(keys), fields: []string{"*"}}
		k, result := c.queryCall(check)
		c.readRows(k, check, result, check.window)
	}
	return c.model.verify()
}

// randomPatches returns rows that all have the same few of the schema's fields, and those fields' names.
func (c *caller) randomPatches(keys []any) (patches []object, given []string) {
	s := c.model.spec
	patches, given = c.randomRows("upsert", keys), []string{keyField, "$meta"}
	for _, f := range s.declaredFields()[1:] {
		keep := oneIn(c.Rand, 3) && patches[0][f.name] != nil
		if keep {
			given = append(given, f.name)
		}
		for _, patch := range patches {
			if !keep {
				delete(patch, f.name)
			} else if patch[f.name] == nil {
				patch[f.name] = nil // An explicit null.
			}
		}
	}
	return patches, given
}

// versionTest is a write_condition that skips missing rows. The zero value is no condition.
type versionTest struct{ field, op string }

// randomVersionTest often returns a test of an integer field that every patch has.
func (c *caller) randomVersionTest(patches []object) versionTest {
	integers := []schemapb.DataType{schemapb.DataType_Int8, schemapb.DataType_Int16, schemapb.DataType_Int32, schemapb.DataType_Int64}
	for _, f := range c.model.spec.fields {
		lacked := slices.ContainsFunc(patches, func(patch object) bool { return patch[f.name] == nil })
		if slices.Contains(integers, f.kind) && !lacked && !oneIn(c.Rand, 3) {
			c.round.count("edits with a condition", 1)
			return versionTest{f.name, pick(c.Rand, "gt", "gte")}
		}
	}
	return versionTest{}
}

func (v versionTest) passes(patch, row object) bool {
	if row[v.field] == nil {
		return true
	}
	offered, stored := patch[v.field].(int64), row[v.field].(int64)
	return offered > stored || offered == stored && v.op == "gte"
}

// addTo puts the test in both forms of a call. The generated request has no field for it.
func (v versionTest) addTo(body object, request *milvuspb.UpsertRequest) {
	if v.field == "" {
		return
	}
	body["writeCondition"] = object{"field": v.field, "op": v.op, "onMissing": "skip"}
	const conditionNumber, skipMissing = 14, 1
	condition := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), v.field)
	condition = protowire.AppendVarint(protowire.AppendTag(condition, 2, protowire.VarintType), map[string]uint64{"gt": 1, "gte": 2}[v.op])
	condition = protowire.AppendVarint(protowire.AppendTag(condition, 3, protowire.VarintType), skipMissing)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, conditionNumber, protowire.BytesType), condition))
}

func (c *caller) editRows(keys []any) {
	m, s := c.model, c.model.spec
	patches, given := c.randomPatches(keys)
	columns := slices.DeleteFunc(s.toColumns(patches), func(d *schemapb.FieldData) bool { return !slices.Contains(given, d.FieldName) })
	request := &milvuspb.UpsertRequest{CollectionName: m.name, FieldsData: columns, NumRows: uint32(len(keys)), PartialUpdate: true}
	body, test := object{"data": patches, "partialUpdate": true}, c.randomVersionTest(patches)
	test.addTo(body, request)
	var result *milvuspb.MutationResult
	var reply data[map[string]json.RawMessage]
	c.write(call{
		text: fmt.Sprintf("edit %v of %.200s if %v", given, encodeJSON(keys), test), route: "entities/upsert",
		body: body, reply: &reply,
		grpc: func(ctx context.Context, api stub) (_ any, err error) {
			result, err = api.Upsert(ctx, request)
			return result, err
		},
	}, putRows, func(o *outcome) error {
		ids := fromIDs(result.GetIDs())
		if o.rest {
			ids, _ = decodeJSON(reply.Data["upsertIds"]).([]any)
		}
		rows, certain := m.patched(o, patches, test)
		if !certain {
			m.doubtful = min(m.doubtful, o.sent)
			return nil
		}
		if want := convert(rows, func(row object) any { return row[keyField] }); o.err == nil && !slices.Equal(ids, want) {
			return fmt.Errorf("promise 16: the reply lists the keys %.300s, and should list %.300s", encodeJSON(ids), encodeJSON(want))
		}
		m.put(o, rows)
		return nil
	})
}

// patched returns the row that each patch leaves, if its key has one. It is uncertain if a write's outcome is unknown.
func (m *model) patched(o *outcome, patches []object, test versionTest) (rows []object, certain bool) {
	latest := map[any]object{}
	for _, patch := range patches {
		key := patch[keyField]
		possible, absent := strong(o).visible(m.rows[key])
		if len(possible) == 0 {
			continue
		}
		if len(possible) > 1 || absent {
			return nil, false
		}
		if latest[key] == nil {
			latest[key] = possible[0].row
		}
		if !test.passes(patch, latest[key]) {
			continue
		}
		row := maps.Clone(latest[key])
		maps.Copy(row, patch)
		maps.DeleteFunc(row, func(_ string, value any) bool { return value == nil })
		m.spec.fillDefaults(row)
		latest[key], rows = row, append(rows, row)
	}
	return rows, true
}
