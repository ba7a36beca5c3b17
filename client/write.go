package client

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// writeLife is how long, by the cluster's clock, any attempt at a write may
// apply. Shards remember the write's ID for that long. It allows for the last
// attempt, and for a clock here that is some seconds slow.
const writeLife = 3 * retryFor

// Row is one row. Fields holds everything but its key and its vector.
type Row[K Key] struct {
	Key    K
	Vector []float32
	Fields map[string]any
}

func (r Row[K]) lacksKey() bool { return r.Key == *new(K) }

// Insert writes rows, each replacing any with its key, and returns the write's
// timestamp. It is atomic on each shard. Unless c names a partition, a row stays in the one that it is in.
//
// In a collection with auto IDs, rows with the zero key are new, and are written as by InsertNew.
func (c *Collection[K]) Insert(ctx context.Context, rows ...Row[K]) (Timestamp, error) {
	if c.autoID && slices.ContainsFunc(rows, Row[K].lacksKey) {
		_, at, err := c.InsertNew(ctx, rows...)
		return at, err
	}
	columns, err := c.columns(rows)
	if err != nil {
		return 0, err
	}
	request := &milvuspb.UpsertRequest{CollectionName: c.name, PartitionName: c.partition, FieldsData: columns, NumRows: uint32(len(rows))}
	return c.write(c.client.identified(ctx), "Upsert", repeatable, request)
}

// InsertNew writes rows without keys to a collection with auto IDs, and returns the keys that they were given, in order.
// It is not retried once an attempt may have applied, since the next would store the rows again.
func (c *Collection[K]) InsertNew(ctx context.Context, rows ...Row[K]) ([]K, Timestamp, error) {
	if !c.autoID {
		return nil, 0, refuse("collection %q has no auto IDs; give the rows keys, and call Insert", c.name)
	}
	for i, row := range rows {
		if !row.lacksKey() {
			return nil, 0, refuse("row %d has the key %v, but collection %q chooses new rows' keys; write rows with keys in an Insert of their own", i, row.Key, c.name)
		}
	}
	columns, err := c.columns(rows)
	if err != nil {
		return nil, 0, err
	}
	columns = slices.DeleteFunc(columns, func(column *schemapb.FieldData) bool { return column.FieldName == c.key.Name })
	request := &milvuspb.InsertRequest{CollectionName: c.name, PartitionName: c.partition, FieldsData: columns, NumRows: uint32(len(rows))}
	var reply milvuspb.MutationResult
	if err := c.client.call(c.client.dated(ctx), "Insert", once, request, &reply); err != nil {
		return nil, 0, err
	}
	c.Observe(Timestamp(reply.Timestamp))
	return keysIn[K](reply.IDs.GetIntId(), reply.IDs.GetStrId()), Timestamp(reply.Timestamp), nil
}

// Delete removes rows. Once it has succeeded no later read returns them, through
// any gateway, unless that read opts for more staleness than the default.
func (c *Collection[K]) Delete(ctx context.Context, keys ...K) (Timestamp, error) {
	return c.write(c.client.identified(byKey(ctx)), "Delete", repeatable, c.deleteRequest(keys))
}

func (c *Collection[K]) deleteRequest(keys []K) *milvuspb.DeleteRequest {
	request := &milvuspb.DeleteRequest{CollectionName: c.name, PartitionName: c.partition}
	request.Expr, request.ExprTemplateValues = c.keyFilter(keys)
	return request
}

// DeleteWhere removes the rows that pass a filter. It is not retried once an
// attempt may have applied, since the next would also match newer rows.
func (c *Collection[K]) DeleteWhere(ctx context.Context, filter string) (Timestamp, error) {
	return c.write(c.client.dated(ctx), "Delete", once, &milvuspb.DeleteRequest{CollectionName: c.name, PartitionName: c.partition, Expr: filter})
}

func (c *Collection[K]) write(ctx context.Context, method string, effect effect, request proto.Message) (Timestamp, error) {
	var reply milvuspb.MutationResult
	if err := c.client.call(ctx, method, effect, request, &reply); err != nil {
		return 0, err
	}
	c.Observe(Timestamp(reply.Timestamp))
	return Timestamp(reply.Timestamp), nil
}

// dated gives a call its send time, which lets a gateway tell a delayed call from a new one.
// Its nonce tells an identical call of the same millisecond from a proxy's copy.
func (c *Client) dated(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		"client-request-unixmsec", strconv.FormatInt(c.now(ctx).UnixMilli(), 10),
		"tidewater-call-nonce", rand.Text())
}

// identified gives all attempts at one write the same ID, so that a late one
// cannot undo whatever came after the first.
func (c *Client) identified(ctx context.Context) context.Context {
	var id [16]byte
	rand.Read(id[:])
	return metadata.AppendToOutgoingContext(c.dated(ctx),
		"tidewater-retry-id", hex.EncodeToString(id[:]),
		"tidewater-retry-expiry", strconv.FormatInt(c.now(ctx).Add(writeLife).UnixMilli(), 10))
}

// byKey marks a call that has a keyFilter. The collection's name may have passed to one whose key is called something else.
func byKey(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tidewater-keys-template", "keys")
}

// keyFilter passes the keys beside the filter's text, where they need no escaping.
func (c *Collection[K]) keyFilter(keys []K) (string, map[string]*schemapb.TemplateValue) {
	list := &schemapb.TemplateArrayValue{}
	switch keys := any(keys).(type) {
	case []int64:
		list.Data = &schemapb.TemplateArrayValue_LongData{LongData: &schemapb.LongArray{Data: keys}}
	case []string:
		list.Data = &schemapb.TemplateArrayValue_StringData{StringData: &schemapb.StringArray{Data: keys}}
	}
	return c.key.Name + " in {keys}", map[string]*schemapb.TemplateValue{"keys": {Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: list}}}
}
