package milvus

import (
	"context"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Declare returns the definition that a client would get by asking for the fields of s, and for an index
// with some metric. The fields need no IDs, and the dynamic one is not among them.
func Declare(name string, s schema.Schema, metric string) (*catalog.Collection, error) {
	if err := catalog.CheckName(name); err != nil {
		return nil, err
	}
	key := declareField(s.Key)
	key.IsPrimaryKey, key.AutoID = true, s.AutoID
	vector := &schemapb.FieldSchema{Name: s.Vector, DataType: schemapb.DataType_FloatVector}
	setTypeParam(vector, "dim", s.Dim)
	declared := &schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{key, vector}, EnableDynamicField: s.Dynamic}
	declared.Fields = append(declared.Fields, convert(s.Attrs, declareField)...)
	encoded, err := proto.Marshal(declared)
	if err != nil {
		return nil, err
	}
	request := &milvuspb.CreateCollectionRequest{CollectionName: localName(name), Schema: encoded, ConsistencyLevel: commonpb.ConsistencyLevel_Bounded}
	c, err := requestedCollection(context.Background(), request)
	if err != nil {
		return nil, err
	}
	c.Collection.Name = name
	index := catalog.Index{Field: s.Vector, Params: map[string]string{"index_type": "AUTOINDEX", "metric_type": metric}}
	return c.Collection, c.addIndex(s.Vector, index)
}

func declareField(f schema.Field) *schemapb.FieldSchema {
	declared := &schemapb.FieldSchema{Name: f.Name, Nullable: f.Nullable}
	for dataType, t := range fieldTypes {
		if t == f.Type {
			declared.DataType = dataType
		}
		if t == f.Element {
			declared.ElementType = dataType
		}
	}
	setTypeParam(declared, "max_length", f.MaxLength)
	setTypeParam(declared, "max_capacity", f.MaxCapacity)
	return declared
}

// setTypeParam adds a numeric parameter to a field, unless it is 0.
func setTypeParam(f *schemapb.FieldSchema, key string, value int) {
	if value != 0 {
		f.TypeParams = append(f.TypeParams, &commonpb.KeyValuePair{Key: key, Value: strconv.Itoa(value)})
	}
}

// Defaults returns the default value of each of a collection's fields that has one.
func Defaults(def *catalog.Collection) (map[string]schema.Value, error) {
	c, err := newCollection(def)
	if err != nil {
		return nil, err
	}
	defaults := map[string]schema.Value{}
	for _, f := range c.fields {
		if !f.fallback.Null() {
			defaults[f.Name] = f.fallback
		}
	}
	return defaults, nil
}
