package milvus

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// restDefinition has a schema, or else the few options of a quick setup.
type restDefinition struct {
	inCollection
	quickSetup
	Schema                        *restSchema
	IndexParams                   []restIndex
	Description, ConsistencyLevel string
	Properties                    object
	Params                        struct {
		ConsistencyLevel                     string
		ShardsNum, PartitionsNum, TTLSeconds json.Number
		PartitionKeyIsolation                json.RawMessage
		Mmap                                 json.RawMessage `json:"mmap.enabled"`
		EnableDynamicField                   json.RawMessage // these two are for a quick setup
		MaxLength                            json.RawMessage `json:"max_length"`
	}
}

type quickSetup struct {
	Dimension                                             json.Number
	MetricType, IDType, PrimaryFieldName, VectorFieldName string
	PrimaryField, VectorField                             string // the older names of the last two
	AutoID                                                bool
}

type restSchema struct {
	AutoID, EnableDynamicField bool
	Fields                     []restField
	Functions                  []restFunction
}

type restField struct {
	FieldName, DataType, ElementDataType, Description    string
	IsPrimary, IsPartitionKey, IsClusteringKey, Nullable bool
	DefaultValue                                         json.RawMessage
	ElementTypeParams                                    object
}

type restIndex struct {
	FieldName, IndexName, MetricType, IndexType string
	Params                                      object
}

func (s *server) restCreate(ctx context.Context, r restDefinition) (_ restReply, err error) {
	if r.Schema == nil {
		err = r.expand()
	} else if r.quickSetup != (quickSetup{}) || r.Params.EnableDynamicField != nil || r.Params.MaxLength != nil {
		err = invalid("give either a schema or the options of a quick setup, such as dimension and metricType")
	}
	if err != nil {
		return restReply{}, err
	}
	request, err := r.translate()
	if err != nil {
		return restReply{}, err
	}
	return done(s.createIndexed(ctx, request, convert(r.IndexParams, restIndex.translate)))
}

// expand writes out the schema and the index that a quick setup stands for.
func (r *restDefinition) expand() error {
	key := restField{FieldName: cmp.Or(r.PrimaryFieldName, r.PrimaryField, "id"), DataType: cmp.Or(r.IDType, "Int64"), IsPrimary: true}
	if r.Params.MaxLength != nil {
		key.ElementTypeParams = object{"max_length": r.Params.MaxLength}
	}
	vector := restField{
		FieldName: cmp.Or(r.VectorFieldName, r.VectorField, "vector"), DataType: "FloatVector", ElementTypeParams: object{"dim": json.RawMessage(r.Dimension)},
	}
	if r.IndexParams == nil || r.MetricType != "" {
		r.IndexParams = append(r.IndexParams, restIndex{FieldName: vector.FieldName, MetricType: r.MetricType})
	}
	dynamic, err := param{"enableDynamicField", cmp.Or(textOf(r.Params.EnableDynamicField), "true")}.boolean()
	r.Schema = &restSchema{AutoID: r.AutoID, EnableDynamicField: dynamic, Fields: []restField{key, vector}}
	return err
}

func (r *restDefinition) translate() (*milvuspb.CreateCollectionRequest, error) {
	level, err := parseLevel(cmp.Or(r.Params.ConsistencyLevel, r.ConsistencyLevel))
	if err != nil {
		return nil, err
	}
	shards, err := param{"shardsNum", cmp.Or(r.Params.ShardsNum.String(), "0")}.integer(0, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	partitions, err := param{"partitionsNum", cmp.Or(r.Params.PartitionsNum.String(), "0")}.integer(0, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	declared := &schemapb.CollectionSchema{Description: r.Description, AutoID: r.Schema.AutoID, EnableDynamicField: r.Schema.EnableDynamicField}
	for _, f := range r.Schema.Fields {
		field, err := f.translate()
		if err != nil {
			return nil, err
		}
		declared.Fields = append(declared.Fields, field)
	}
	declared.Functions = convert(r.Schema.Functions, restFunction.translate)
	encoded, err := proto.Marshal(declared)
	return &milvuspb.CreateCollectionRequest{
		CollectionName: r.CollectionName, Schema: encoded, ShardsNum: int32(shards), NumPartitions: partitions,
		ConsistencyLevel: level, Properties: r.properties(),
	}, err
}

// properties includes those that REST spells as parameters.
func (r *restDefinition) properties() []*commonpb.KeyValuePair {
	params := object{ttlProperty: json.RawMessage(r.Params.TTLSeconds), isolationProperty: r.Params.PartitionKeyIsolation, mmapProperty: r.Params.Mmap}
	maps.DeleteFunc(params, func(_ string, value json.RawMessage) bool { return len(value) == 0 })
	return append(r.Properties.pairs(), params.pairs()...)
}

func (f restField) translate() (*schemapb.FieldSchema, error) {
	declared := &schemapb.FieldSchema{
		Name: f.FieldName, Description: f.Description, DataType: schemapb.DataType(schemapb.DataType_value[f.DataType]),
		IsPrimaryKey: f.IsPrimary, IsPartitionKey: f.IsPartitionKey, IsClusteringKey: f.IsClusteringKey,
		ElementType: schemapb.DataType(schemapb.DataType_value[f.ElementDataType]), Nullable: f.Nullable, TypeParams: f.ElementTypeParams.pairs(),
	}
	if declared.DataType == schemapb.DataType_None {
		return nil, invalid("field %.80q has the dataType %.40q, and there is no such type", f.FieldName, f.DataType)
	}
	if isNull(f.DefaultValue) {
		return declared, nil
	}
	kind := fieldTypes[declared.DataType]
	if kind == schema.Array {
		return nil, unsupported("a default value for an array (field %.80q)", f.FieldName)
	}
	v, err := parseValue(f.DefaultValue, schema.Field{Name: f.FieldName, Type: kind})
	declared.DefaultValue = defaultField(v, kind)
	return declared, err
}

// defaultField is the reverse of defaultOf.
func defaultField(v schema.Value, t schema.Type) *schemapb.ValueField {
	switch t {
	case schema.Bool:
		return &schemapb.ValueField{Data: &schemapb.ValueField_BoolData{BoolData: v.Int != 0}}
	case schema.Int8, schema.Int16, schema.Int32:
		return &schemapb.ValueField{Data: &schemapb.ValueField_IntData{IntData: int32(v.Int)}}
	case schema.Int64:
		return &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: v.Int}}
	case schema.Float:
		return &schemapb.ValueField{Data: &schemapb.ValueField_FloatData{FloatData: float32(v.Float)}}
	case schema.Double:
		return &schemapb.ValueField{Data: &schemapb.ValueField_DoubleData{DoubleData: v.Float}}
	case schema.String, schema.Timestamp, schema.Geometry:
		return &schemapb.ValueField{Data: &schemapb.ValueField_StringData{StringData: string(v.Bytes)}}
	}
	return &schemapb.ValueField{Data: &schemapb.ValueField_BytesData{BytesData: v.Bytes}}
}

func (x restIndex) translate() *milvuspb.CreateIndexRequest {
	named := []*commonpb.KeyValuePair{{Key: "metric_type", Value: x.MetricType}, {Key: "index_type", Value: x.IndexType}, {Key: "params", Value: buildParams(x.Params.pairs())}}
	return &milvuspb.CreateIndexRequest{FieldName: x.FieldName, IndexName: x.IndexName, ExtraParams: slices.Concat(x.Params.pairs(), named)}
}

func (s *server) restCreateIndexes(ctx context.Context, r struct {
	inCollection
	IndexParams []restIndex
}) (restReply, error) {
	if len(r.IndexParams) == 0 {
		return restReply{}, invalid("indexParams lists no index")
	}
	return done(nil, s.createIndexes(ctx, r.CollectionName, convert(r.IndexParams, restIndex.translate)...))
}
