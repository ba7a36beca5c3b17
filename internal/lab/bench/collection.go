package bench

import (
	"context"
	"fmt"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// expendableRows take about a minute to load again.
const expendableRows = 5_000_000

// A job is work that the server does in the background. Calling it asks
// whether the work is done.
type job func() (done bool, err error)

// recreate replaces the collection, if it exists, by an empty one.
func (d *driver) recreate(ctx context.Context) error {
	name := d.config.Collection
	existing, err := d.stub().HasCollection(ctx, &milvuspb.HasCollectionRequest{CollectionName: name})
	if err := failure(existing.GetStatus(), err); err != nil {
		return err
	}
	if existing.GetValue() {
		if err := d.mayDrop(ctx); err != nil {
			return fmt.Errorf("%w; give its --state to reuse it, or --replace to drop it", err)
		}
		if err := failure(d.stub().DropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: name})); err != nil {
			return err
		}
	}
	dim := []*commonpb.KeyValuePair{{Key: "dim", Value: strconv.Itoa(d.config.Catalogue.Dim)}}
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Name: name, Fields: append([]*schemapb.FieldSchema{
		{Name: idField, DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: vectorField, DataType: schemapb.DataType_FloatVector, TypeParams: dim},
	}, d.config.Catalogue.attributeFields()...)})
	if err != nil {
		return err
	}
	err = failure(d.stub().CreateCollection(ctx, &milvuspb.CreateCollectionRequest{
		CollectionName: name, Schema: schema,
		ShardsNum: int32(d.config.Shards), ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
	}))
	if err != nil {
		return err
	}
	params := []*commonpb.KeyValuePair{{Key: "metric_type", Value: d.config.Catalogue.Metric.String()}}
	for key, value := range d.config.IndexParams {
		params = append(params, &commonpb.KeyValuePair{Key: key, Value: value})
	}
	indexes := []*milvuspb.CreateIndexRequest{{CollectionName: name, FieldName: vectorField, ExtraParams: params}}
	for _, field := range d.config.Catalogue.attributeFields() {
		indexes = append(indexes, &milvuspb.CreateIndexRequest{CollectionName: name, FieldName: field.Name})
	}
	for _, index := range indexes {
		if err := failure(d.stub().CreateIndex(ctx, index)); err != nil {
			return err
		}
	}
	return nil
}

// mayDrop keeps a forgotten flag from undoing a long load.
func (d *driver) mayDrop(ctx context.Context) error {
	if d.config.Replace {
		return nil
	}
	if d.config.StateFile != "" {
		return fmt.Errorf("it exists, but %s does not", d.config.StateFile)
	}
	rows, err := d.count(ctx)
	if err != nil {
		return fmt.Errorf("it exists, and its rows could not be counted: %w", err)
	} else if rows > expendableRows {
		return fmt.Errorf("it exists, with %d rows", rows)
	}
	return nil
}

func (d *driver) count(ctx context.Context) (int64, error) {
	reply, err := d.stub().GetCollectionStatistics(ctx, &milvuspb.GetCollectionStatisticsRequest{CollectionName: d.config.Collection})
	if err := failure(reply.GetStatus(), err); err != nil {
		return 0, err
	}
	var rows string
	for _, pair := range reply.GetStats() {
		if pair.GetKey() == "row_count" {
			rows = pair.GetValue()
		}
	}
	return strconv.ParseInt(rows, 10, 64)
}

func (d *driver) flush(ctx context.Context) (job, error) {
	name := d.config.Collection
	flush, err := d.stub().Flush(ctx, &milvuspb.FlushRequest{CollectionNames: []string{name}})
	return func() (bool, error) {
		state, err := d.stub().GetFlushState(ctx, &milvuspb.GetFlushStateRequest{
			CollectionName: name, SegmentIDs: flush.GetCollSegIDs()[name].GetData(), FlushTs: flush.GetCollFlushTs()[name],
		})
		return state.GetFlushed(), failure(state.GetStatus(), err)
	}, failure(flush.GetStatus(), err)
}

// index starts nothing, since sealed rows are indexed unasked.
func (d *driver) index(ctx context.Context) (job, error) {
	return func() (bool, error) {
		index, err := d.describeIndex(ctx)
		if index.GetState() == commonpb.IndexState_Failed {
			return false, fmt.Errorf("the index failed: %s", index.GetIndexStateFailReason())
		}
		return index.GetState() == commonpb.IndexState_Finished && index.GetPendingIndexRows() == 0, err
	}, nil
}

func (d *driver) describeIndex(ctx context.Context) (*milvuspb.IndexDescription, error) {
	reply, err := d.stub().DescribeIndex(ctx, &milvuspb.DescribeIndexRequest{CollectionName: d.config.Collection, FieldName: vectorField})
	if err := failure(reply.GetStatus(), err); err != nil {
		return nil, err
	}
	if n := len(reply.GetIndexDescriptions()); n != 1 {
		return nil, fmt.Errorf("the vector has %d indexes, not one", n)
	}
	return reply.GetIndexDescriptions()[0], nil
}

func (d *driver) compact(ctx context.Context) (job, error) {
	name := d.config.Collection
	collection, err := d.stub().DescribeCollection(ctx, &milvuspb.DescribeCollectionRequest{CollectionName: name})
	if err := failure(collection.GetStatus(), err); err != nil {
		return nil, err
	}
	compaction, err := d.stub().ManualCompaction(ctx, &milvuspb.ManualCompactionRequest{
		CollectionName: name, CollectionID: collection.GetCollectionID(),
	})
	return func() (bool, error) {
		state, err := d.stub().GetCompactionState(ctx, &milvuspb.GetCompactionStateRequest{CompactionID: compaction.GetCompactionID()})
		return state.GetState() == commonpb.CompactionState_Completed, failure(state.GetStatus(), err)
	}, failure(compaction.GetStatus(), err)
}

func (d *driver) serve(ctx context.Context) (job, error) {
	name := d.config.Collection
	return func() (bool, error) {
		state, err := d.stub().GetLoadingProgress(ctx, &milvuspb.GetLoadingProgressRequest{CollectionName: name})
		return state.GetProgress() == 100, failure(state.GetStatus(), err)
	}, failure(d.stub().LoadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: name}))
}

// layout is what the public API tells of a collection's upkeep.
type layout struct {
	segments map[int64]bool // the sealed ones, by ID
	backlog  int64          // rows that await indexing
}

func (d *driver) layout(ctx context.Context) (*layout, error) {
	index, err := d.describeIndex(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := d.stub().GetPersistentSegmentInfo(ctx, &milvuspb.GetPersistentSegmentInfoRequest{CollectionName: d.config.Collection})
	if err := failure(reply.GetStatus(), err); err != nil {
		return nil, err
	}
	l := &layout{segments: make(map[int64]bool), backlog: index.GetPendingIndexRows()}
	for _, segment := range reply.GetInfos() {
		l.segments[segment.GetSegmentID()] = true
	}
	return l, nil
}
