package client

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Key is the type of a collection's keys.
type Key interface{ int64 | string }

// Timestamp orders a collection's writes and snapshots. It is Unix milliseconds
// shifted left by 18 bits, plus a counter.
type Timestamp uint64

// Metric is a way to compare vectors.
type Metric string

// The metrics. IP and Cosine give similarities, and the others distances, which under L2 are squared.
const (
	L2     Metric = "L2"
	IP     Metric = "IP"
	Cosine Metric = "COSINE"

	Hamming Metric = "HAMMING" // for a BinaryVector, as is Jaccard
	Jaccard Metric = "JACCARD"
)

// Spec describes a collection whose rows have a key "id", a vector "vector",
// and whatever other fields they are written with.
type Spec struct {
	Name   string
	Dim    int    // 0 for no "vector", if Fields has some other vector field
	Metric Metric // L2 if empty
	Shards int    // the cluster's default if zero

	VectorType Type          // FloatVector if empty
	Fields     []Field       // those with a declared type
	TTL        time.Duration // how long a row lives after it is written, in whole seconds; for ever if zero
}

// Collection is one session with one collection. It is safe for concurrent use.
type Collection[K Key] struct {
	client *Client
	name   string
	// key, vector and scalars are the fields that rows give. The vector is nil if every dense one is nullable.
	key, vector *schemapb.FieldSchema
	scalars     []*schemapb.FieldSchema // with the further vectors
	annsField   string                  // the name of vector, if a search must give it
	dynamic     bool
	autoID      bool // the cluster chooses the keys of new rows

	// These are set by Partition. The session's token is then that of whole.
	partition string
	whole     *Collection[K]

	token atomic.Uint64 // the latest write or snapshot that the session has seen
}

// Create makes a collection, unless the same one exists, and opens it.
func Create[K Key](ctx context.Context, c *Client, spec Spec) (*Collection[K], error) {
	key := &schemapb.FieldSchema{Name: "id", IsPrimaryKey: true, DataType: keyType[K]()}
	if key.DataType == schemapb.DataType_VarChar {
		key.TypeParams = pairs("max_length", "512")
	}
	declared := &schemapb.CollectionSchema{EnableDynamicField: true, Fields: []*schemapb.FieldSchema{key}}
	fields := spec.Fields
	if spec.Dim != 0 {
		fields = append([]Field{{Name: "vector", Type: cmp.Or(spec.VectorType, FloatVector), Dim: spec.Dim, Metric: cmp.Or(spec.Metric, L2)}}, fields...)
	}
	for _, f := range fields {
		declared.Fields = append(declared.Fields, f.declared())
		if f.BM25Of != "" {
			declared.Functions = append(declared.Functions, &schemapb.FunctionSchema{
				Name: f.Name, Type: schemapb.FunctionType_BM25, InputFieldNames: []string{f.BM25Of}, OutputFieldNames: []string{f.Name},
			})
		}
	}
	if spec.TTL != 0 {
		declared.Properties = pairs("collection.ttl.seconds", strconv.FormatFloat(spec.TTL.Seconds(), 'f', -1, 64))
	}
	schema, err := proto.Marshal(declared)
	if err == nil {
		err = c.call(ctx, "CreateCollection", repeatable, &milvuspb.CreateCollectionRequest{
			CollectionName: spec.Name, Schema: schema, ShardsNum: int32(spec.Shards), ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
		}, &commonpb.Status{})
	}
	if err != nil {
		return nil, err
	}
	for _, f := range fields {
		if err := c.setMetric(ctx, spec.Name, f); err != nil {
			return nil, afterChange(err)
		}
	}
	collection, err := Open[K](ctx, c, spec.Name)
	return collection, afterChange(err)
}

// Open starts a session with a collection, however it was created.
func Open[K Key](ctx context.Context, c *Client, name string) (*Collection[K], error) {
	var reply milvuspb.DescribeCollectionResponse
	if err := c.call(ctx, "DescribeCollection", reads, &milvuspb.DescribeCollectionRequest{CollectionName: name}, &reply); err != nil {
		return nil, err
	}
	collection := &Collection[K]{client: c, name: name, dynamic: reply.Schema.GetEnableDynamicField()}
	for _, f := range reply.Schema.GetFields() {
		switch {
		case f.IsPrimaryKey:
			collection.key, collection.autoID = f, f.AutoID
		case f.IsFunctionOutput:
		case isDense(f.DataType) && !f.Nullable && collection.vector == nil:
			collection.vector = f
		default:
			collection.scalars = append(collection.scalars, f)
		}
	}
	if slices.ContainsFunc(reply.Schema.GetFields(), func(f *schemapb.FieldSchema) bool { return isVector(f.DataType) && f != collection.vector }) {
		collection.annsField = collection.vector.GetName()
	}
	if have := collection.key.GetDataType(); have != keyType[K]() {
		return nil, refuse("collection %q has keys of type %v, not %v", name, have, keyType[K]())
	}
	collection.checkClock(ctx)
	return collection, nil
}

// Drop removes a collection, if it exists, and everything in it.
func (c *Client) Drop(ctx context.Context, name string) error {
	return c.call(c.dated(ctx), "DropCollection", once, &milvuspb.DropCollectionRequest{CollectionName: name}, &commonpb.Status{})
}

// Token returns what the session has seen, so that another can Observe it.
func (c *Collection[K]) Token() Timestamp { return Timestamp(cmp.Or(c.whole, c).token.Load()) }

// Observe makes every later read at the Session level reflect t.
func (c *Collection[K]) Observe(t Timestamp) {
	c = cmp.Or(c.whole, c)
	for old := c.token.Load(); old < uint64(t) && !c.token.CompareAndSwap(old, uint64(t)); {
		old = c.token.Load()
	}
}

// Flush waits until every earlier write is sealed. Writes are durable and
// visible without it.
func (c *Collection[K]) Flush(ctx context.Context) error {
	var started milvuspb.FlushResponse
	var state milvuspb.GetFlushStateResponse
	err := c.client.call(ctx, "Flush", reads, &milvuspb.FlushRequest{CollectionNames: []string{c.name}}, &started)
	for err == nil && !state.Flushed {
		err = c.poll(ctx, "GetFlushState", &milvuspb.GetFlushStateRequest{CollectionName: c.name, FlushTs: started.CollFlushTs[c.name]}, &state)
	}
	return err
}

// Compact waits until rows deleted earlier are dropped from the sealed files.
func (c *Collection[K]) Compact(ctx context.Context) error {
	var started milvuspb.ManualCompactionResponse
	var state milvuspb.GetCompactionStateResponse
	err := c.client.call(ctx, "ManualCompaction", reads, &milvuspb.ManualCompactionRequest{CollectionName: c.name}, &started)
	for err == nil && state.State != commonpb.CompactionState_Completed {
		err = c.poll(ctx, "GetCompactionState", &milvuspb.GetCompactionStateRequest{CompactionID: started.CompactionID}, &state)
	}
	return err
}

func (c *Collection[K]) poll(ctx context.Context, method string, request, reply proto.Message) error {
	if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
		return err
	}
	return c.client.call(ctx, method, reads, request, reply)
}

func keyType[K Key]() schemapb.DataType {
	if _, ok := any(*new(K)).(string); ok {
		return schemapb.DataType_VarChar
	}
	return schemapb.DataType_Int64
}

func pairs(keysAndValues ...string) (list []*commonpb.KeyValuePair) {
	for i := 0; i < len(keysAndValues); i += 2 {
		list = append(list, &commonpb.KeyValuePair{Key: keysAndValues[i], Value: keysAndValues[i+1]})
	}
	return list
}
