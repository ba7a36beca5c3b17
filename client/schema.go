package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// Type is the type of a field.
type Type string

// The types. A Timestamptz is written and read as a time.Time, a Geometry as well-known text, and an Array
// as a slice. A dense vector is a []float32, which is rounded to its field's type as it is written.
const (
	Bool        Type = "Bool"
	Int8        Type = "Int8"
	Int16       Type = "Int16"
	Int32       Type = "Int32"
	Int64       Type = "Int64"
	Float       Type = "Float"
	Double      Type = "Double"
	VarChar     Type = "VarChar"
	JSON        Type = "JSON"
	Array       Type = "Array"
	Timestamptz Type = "Timestamptz"
	Geometry    Type = "Geometry"

	FloatVector    Type = "FloatVector"
	Float16Vector  Type = "Float16Vector"
	BFloat16Vector Type = "BFloat16Vector"
	Int8Vector     Type = "Int8Vector"

	BinaryVector      Type = "BinaryVector"      // a []byte, of 8 dimensions each
	SparseFloatVector Type = "SparseFloatVector" // a Sparse
)

func (t Type) number() schemapb.DataType {
	return schemapb.DataType(schemapb.DataType_value[string(t)])
}

// Field declares a field whose values are in Row.Fields: a scalar, or a further vector.
type Field struct {
	Name         string
	Type         Type
	Element      Type // of an Array
	MaxCapacity  int  // of an Array
	MaxLength    int  // of a VarChar, or of each in an Array, in bytes
	Nullable     bool
	PartitionKey bool

	Dim    int    // of a dense or a binary vector
	Metric Metric // of a dense or a binary vector; L2 or Hamming if empty

	// Analyzer has the analyzer_params of a VarChar, such as {"type": "english"}. Filters can then use text_match and phrase_match on it.
	Analyzer string
	// BM25Of names a field that has an Analyzer. This field, a SparseFloatVector, then has no values, and is searched ByText.
	BM25Of string
}

func (f Field) declared() *schemapb.FieldSchema {
	declared := &schemapb.FieldSchema{
		Name: f.Name, DataType: f.Type.number(), ElementType: f.Element.number(), Nullable: f.Nullable, IsPartitionKey: f.PartitionKey,
	}
	if f.MaxCapacity != 0 {
		declared.TypeParams = pairs("max_capacity", strconv.Itoa(f.MaxCapacity))
	}
	if f.MaxLength != 0 {
		declared.TypeParams = append(declared.TypeParams, pairs("max_length", strconv.Itoa(f.MaxLength))...)
	}
	if f.Dim != 0 {
		declared.TypeParams = append(declared.TypeParams, pairs("dim", strconv.Itoa(f.Dim))...)
	}
	if f.Analyzer != "" {
		declared.TypeParams = append(declared.TypeParams, pairs("enable_analyzer", "true", "enable_match", "true", "analyzer_params", f.Analyzer)...)
	}
	return declared
}

// setMetric indexes a vector field by its Metric, if it has one.
func (c *Client) setMetric(ctx context.Context, collection string, f Field) error {
	if f.Metric == "" {
		return nil
	}
	request := &milvuspb.CreateIndexRequest{CollectionName: collection, FieldName: f.Name, ExtraParams: pairs("metric_type", string(f.Metric))}
	return c.call(ctx, "CreateIndex", repeatable, request, &commonpb.Status{})
}

// AddField adds a nullable field to a collection. Open the collection again to write it.
func (c *Client) AddField(ctx context.Context, collection string, f Field) error {
	field, err := proto.Marshal(f.declared())
	if err != nil {
		return err
	}
	err = c.call(ctx, "AddCollectionField", repeatable, &milvuspb.AddCollectionFieldRequest{CollectionName: collection, Schema: field}, &commonpb.Status{})
	if err != nil {
		return err
	}
	return afterChange(c.setMetric(ctx, collection, f))
}

// SetProperties sets properties of the collection, such as "collection.ttl.seconds".
func (c *Collection[K]) SetProperties(ctx context.Context, properties map[string]string) error {
	request := &milvuspb.AlterCollectionRequest{CollectionName: c.name}
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		request.Properties = append(request.Properties, pairs(key, properties[key])...)
	}
	return c.client.call(c.client.dated(ctx), "AlterCollection", once, request, &commonpb.Status{})
}

// CreateIndex indexes a scalar field before any filter needs it.
func (c *Collection[K]) CreateIndex(ctx context.Context, field string) error {
	return c.client.call(ctx, "CreateIndex", repeatable, &milvuspb.CreateIndexRequest{CollectionName: c.name, FieldName: field}, &commonpb.Status{})
}

// CreatePartition makes a partition, unless one has that name.
func (c *Collection[K]) CreatePartition(ctx context.Context, name string) error {
	return c.client.call(c.client.dated(ctx), "CreatePartition", repeatable, &milvuspb.CreatePartitionRequest{CollectionName: c.name, PartitionName: name}, &commonpb.Status{})
}

// DropPartition removes a partition, if it exists, and deletes its rows as Delete would.
func (c *Collection[K]) DropPartition(ctx context.Context, name string) error {
	return c.client.call(c.client.dated(ctx), "DropPartition", once, &milvuspb.DropPartitionRequest{CollectionName: c.name, PartitionName: name}, &commonpb.Status{})
}

// Partitions lists the collection's partitions.
func (c *Collection[K]) Partitions(ctx context.Context) ([]string, error) {
	var reply milvuspb.ShowPartitionsResponse
	err := c.client.call(ctx, "ShowPartitions", reads, &milvuspb.ShowPartitionsRequest{CollectionName: c.name}, &reply)
	return reply.PartitionNames, err
}

// Partition returns the same session, with its writes, deletes and reads limited to one partition. Bans are by key alone.
func (c *Collection[K]) Partition(name string) *Collection[K] {
	return &Collection[K]{
		client: c.client, name: c.name, key: c.key, vector: c.vector, scalars: c.scalars, annsField: c.annsField, dynamic: c.dynamic, autoID: c.autoID,
		partition: name, whole: cmp.Or(c.whole, c),
	}
}

func (c *Collection[K]) partitions(o Options) []string {
	if len(o.Partitions) == 0 && c.partition != "" {
		return []string{c.partition}
	}
	return o.Partitions
}
