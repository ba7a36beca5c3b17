package fuzz

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// create creates the model's collection. Doing so again succeeds and changes nothing.
func (c *caller) create() error {
	m, s := c.model, c.model.spec
	declared := &schemapb.CollectionSchema{AutoID: s.autoID, EnableDynamicField: s.dynamic}
	var restFields []object
	for _, f := range s.declaredFields() {
		grpcField, restField := s.declare(f)
		declared.Fields, restFields = append(declared.Fields, grpcField), append(restFields, restField)
	}
	var restFunctions []object
	if s.further {
		in, out := []string{textField}, []string{wordsField}
		declared.Functions = []*schemapb.FunctionSchema{{Name: "bm25", Type: schemapb.FunctionType_BM25, InputFieldNames: in, OutputFieldNames: out}}
		restFunctions = []object{{"name": "bm25", "type": "BM25", "inputFieldNames": in, "outputFieldNames": out}}
	}
	return c.require(call{
		text: fmt.Sprint("create ", s), route: "collections/create",
		body: object{
			"schema":     object{"autoId": s.autoID, "enableDynamicField": s.dynamic, "fields": restFields, "functions": restFunctions},
			"params":     object{"shardsNum": s.shards, "consistencyLevel": s.level.String()},
			"properties": s.properties,
		},
		grpc: func(ctx context.Context, api stub) (any, error) {
			encoded, err := proto.Marshal(declared)
			if err != nil {
				return nil, err
			}
			return api.CreateCollection(ctx, &milvuspb.CreateCollectionRequest{
				CollectionName: m.name, Schema: encoded, ShardsNum: int32(s.shards), ConsistencyLevel: s.level, Properties: pairs(s.properties),
			})
		},
	})
}

// declare returns a field as each protocol declares it.
func (s *spec) declare(f field) (*schemapb.FieldSchema, object) {
	params := object{}
	if f.kind == schemapb.DataType_VarChar || f.element == schemapb.DataType_VarChar {
		params["max_length"] = f.maxLength
	}
	if f.kind == schemapb.DataType_Array {
		params["max_capacity"] = maxCapacity
	}
	switch f.name {
	case vectorField:
		params["dim"] = s.dim
	case secondField:
		params["dim"] = secondDim
	case textField:
		params["enable_analyzer"], params["enable_match"] = true, true
	}
	declared := &schemapb.FieldSchema{
		Name: f.name, DataType: f.kind, ElementType: f.element, IsPrimaryKey: f.name == keyField, Nullable: f.nullable,
		DefaultValue: f.toDefault(), TypeParams: pairs(params),
	}
	return declared, object{
		"fieldName": f.name, "dataType": f.kind.String(), "elementDataType": f.element.String(), "isPrimary": f.name == keyField,
		"nullable": f.nullable, "defaultValue": f.defaultValue, "elementTypeParams": params,
	}
}

func (s *spec) declaredFields() []field {
	fields := slices.Concat([]field{s.key, s.field(vectorField)}, s.fields)
	if s.further { // Fields that were added come after these.
		after := slices.IndexFunc(fields, func(f field) bool { return f.name == textField })
		fields = slices.Insert(fields, after+1, furtherFields...)
	}
	return fields
}

// drop drops the collection under its background traffic, and sees that it is gone.
func (c *caller) drop() error {
	err := c.alter(call{text: "drop", route: "collections/drop", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.DropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: c.model.name})
	}}, func(s *settings) { s.dropped = true })
	if err != nil {
		return err
	}
	err = errors.Join(c.upsert(), c.deleteKeys(), c.search(), c.checkListed())
	c.stopBackground()
	return errors.Join(err, c.model.verify())
}

// expectEqual makes a call, and then compares what it has put in got.
func expectEqual[T any](c *caller, k call, got *T, want T) error {
	o := c.send(k)
	if o.err == nil && !reflect.DeepEqual(*got, want) {
		return fmt.Errorf("%v\nthe reply is %+v, and should be %+v", o, *got, want)
	}
	return o.failure()
}

func (c *caller) checkListed() error {
	name, exists := c.model.name, !c.model.settings().dropped
	var has data[struct{ Has bool }]
	err := expectEqual(c, call{text: "has", route: "collections/has", reply: &has, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.HasCollection(ctx, &milvuspb.HasCollectionRequest{CollectionName: name})
		has.Data.Has = result.GetValue()
		return result, err
	}}, &has.Data.Has, exists)
	if err != nil {
		return err
	}
	var list data[[]string]
	err = c.require(call{text: "list", route: "collections/list", reply: &list, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.ShowCollections(ctx, &milvuspb.ShowCollectionsRequest{})
		list.Data = result.GetCollectionNames()
		return result, err
	}})
	if err == nil && slices.Contains(list.Data, name) != exists {
		return fmt.Errorf("the collections are listed as %v", list.Data)
	}
	return err
}

func (c *caller) checkLoadState() error {
	want := commonpb.LoadState_LoadStateLoaded
	if c.model.settings().released {
		want = commonpb.LoadState_LoadStateNotLoad
	}
	var reply data[struct{ LoadState string }]
	return expectEqual(c, call{text: "load state", route: "collections/get_load_state", reply: &reply, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.GetLoadState(ctx, &milvuspb.GetLoadStateRequest{CollectionName: c.model.name})
		reply.Data.LoadState = result.GetState().String()
		return result, err
	}}, &reply.Data.LoadState, want.String())
}

func (c *caller) describe() error {
	type describedField struct {
		Name, Type string
		Nullable   bool
	}
	type description struct {
		CollectionName, ConsistencyLevel string
		AutoID, EnableDynamicField       bool
		Fields                           []describedField
	}
	s := c.model.spec
	want := description{c.model.name, s.level.String(), s.autoID, s.dynamic, convert(s.declaredFields(), func(f field) describedField {
		return describedField{f.name, f.kind.String(), f.nullable}
	})}
	var reply data[description]
	err := expectEqual(c, call{text: "describe", route: "collections/describe", reply: &reply, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.DescribeCollection(ctx, &milvuspb.DescribeCollectionRequest{CollectionName: c.model.name})
		schema := result.GetSchema()
		reply.Data = description{result.GetCollectionName(), result.GetConsistencyLevel().String(), schema.GetAutoID(), schema.GetEnableDynamicField(),
			convert(schema.GetFields(), func(f *schemapb.FieldSchema) describedField {
				return describedField{f.Name, f.DataType.String(), f.Nullable}
			})}
		return result, err
	}}, &reply.Data, want)
	return errors.Join(err, c.checkListed(), c.checkLoadState())
}

// releaseAndLoad makes a few calls while the collection is released. Writes must
// succeed meanwhile, and reads fail.
func (c *caller) releaseAndLoad() error {
	err := c.alter(call{text: "release", route: "collections/release", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.ReleaseCollection(ctx, &milvuspb.ReleaseCollectionRequest{CollectionName: c.model.name})
	}}, func(s *settings) { s.released = true })
	for i := 0; i < 4 && err == nil; i++ {
		err = pick(c.Rand, c.checkLoadState, c.search, c.query, c.insert, c.deleteByFilter, c.flush, c.changeVectorIndex, c.statistics)()
	}
	if err != nil {
		return err
	}
	err = c.alter(call{text: "load", route: "collections/load", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.LoadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: c.model.name})
	}}, func(s *settings) { s.released = false })
	return errors.Join(err, c.require(call{text: "loading progress", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.GetLoadingProgress(ctx, &milvuspb.GetLoadingProgressRequest{CollectionName: c.model.name})
	}}))
}

// changeVectorIndex drops any index on the vector, and usually creates one with a random metric.
func (c *caller) changeVectorIndex() error {
	if err := c.dropIndex(vectorField); err != nil || oneIn(c.Rand, 5) {
		return err
	}
	return c.createIndex(index{vectorField, pick(c.Rand, "AUTOINDEX", "HNSW", "IVF_FLAT", "DISKANN", "FLAT")}, pick(c.Rand, "L2", "IP", "COSINE"))
}

func (c *caller) changeScalarIndex() error {
	s := c.model.spec
	name := pick(c.Rand, slices.Concat([]field{s.key}, s.fields)...).name
	if _, exists := c.model.settings().indexes[indexName(name)]; exists {
		return c.dropIndex(name)
	}
	if s.field(name).kind == schemapb.DataType_Geometry {
		return c.createIndex(index{name, pick(c.Rand, "AUTOINDEX", "RTREE")}, "")
	}
	return c.createIndex(index{name, pick(c.Rand, "AUTOINDEX", "INVERTED", "BITMAP", "STL_SORT")}, "")
}

func indexName(field string) string { return field + "_index" }

func (c *caller) createIndex(x index, metric string) error {
	name := indexName(x.field)
	return c.alter(call{
		text: fmt.Sprintf("create index %v %s", x, metric), route: "indexes/create",
		body: object{"indexParams": []object{{"fieldName": x.field, "indexName": name, "indexType": x.kind, "metricType": metric}}},
		grpc: func(ctx context.Context, api stub) (any, error) {
			return api.CreateIndex(ctx, &milvuspb.CreateIndexRequest{
				CollectionName: c.model.name, FieldName: x.field, IndexName: name, ExtraParams: pairs(object{"index_type": x.kind, "metric_type": metric}),
			})
		},
	}, func(s *settings) {
		s.indexes[name] = x
		if metric != "" {
			s.metric = metric
		}
	})
}

// dropIndex succeeds even if the field has no index. The metric stays as it is.
func (c *caller) dropIndex(field string) error {
	return c.alter(call{text: "drop index " + field, grpc: func(ctx context.Context, api stub) (any, error) {
		return api.DropIndex(ctx, &milvuspb.DropIndexRequest{CollectionName: c.model.name, IndexName: indexName(field)})
	}}, func(s *settings) { delete(s.indexes, indexName(field)) })
}

func (c *caller) describeIndexes() error {
	type described struct{ IndexName, FieldName, IndexType string }
	m, indexes := c.model, c.model.settings().indexes
	names := append([]string{}, slices.Sorted(maps.Keys(indexes))...)
	var list data[[]string]
	if err := expectEqual(c, call{text: "list indexes", route: "indexes/list", reply: &list}, &list.Data, names); err != nil {
		return err
	}
	var reply data[[]described]
	k := call{text: "describe indexes", route: "indexes/describe", reply: &reply, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.DescribeIndex(ctx, &milvuspb.DescribeIndexRequest{CollectionName: m.name})
		reply.Data = convert(result.GetIndexDescriptions(), func(d *milvuspb.IndexDescription) described {
			x := described{IndexName: d.IndexName, FieldName: d.FieldName}
			for _, pair := range d.Params {
				if pair.Key == "index_type" {
					x.IndexType = pair.Value
				}
			}
			return x
		})
		return result, err
	}}
	if len(names) == 0 {
		if o := c.send(k); codeOf(o.err) != codeNoIndex {
			return fmt.Errorf("%v\nthe call should have failed with code %d", o, codeNoIndex)
		}
		return nil
	}
	return errors.Join(
		expectEqual(c, k, &reply.Data, convert(names, func(name string) described { return described{name, indexes[name].field, indexes[name].kind} })),
		c.require(call{text: "index state", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.GetIndexState(ctx, &milvuspb.GetIndexStateRequest{CollectionName: m.name, IndexName: names[0]})
		}}),
		c.require(call{text: "index progress", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.GetIndexBuildProgress(ctx, &milvuspb.GetIndexBuildProgressRequest{CollectionName: m.name, IndexName: names[0]})
		}}))
}

// flush usually waits for the seal. Otherwise the next calls race it.
func (c *caller) flush() error {
	name, await := c.model.name, !oneIn(c.Rand, 3)
	var started *milvuspb.FlushResponse
	err := c.require(call{text: "flush", route: "collections/flush", grpc: func(ctx context.Context, api stub) (_ any, err error) {
		started, err = api.Flush(ctx, &milvuspb.FlushRequest{CollectionNames: []string{name}})
		return started, err
	}})
	if err != nil || started == nil || !await {
		return err
	}
	var state *milvuspb.GetFlushStateResponse
	return c.poll(call{text: "flush state", grpc: func(ctx context.Context, api stub) (_ any, err error) {
		state, err = api.GetFlushState(ctx, &milvuspb.GetFlushStateRequest{
			CollectionName: name, SegmentIDs: started.CollSegIDs[name].GetData(), FlushTs: started.CollFlushTs[name],
		})
		return state, err
	}}, func() bool { return state.Flushed })
}

// compact usually waits for the compaction. Otherwise the next calls race it.
func (c *caller) compact() error {
	return c.compactWhile(func() (await bool) { return !oneIn(c.Rand, 3) })
}

// compactWhile starts a compaction and calls meanwhile, which says whether to wait for it.
func (c *caller) compactWhile(meanwhile func() (await bool)) error {
	var started *milvuspb.ManualCompactionResponse
	err := c.require(call{text: "compact", grpc: func(ctx context.Context, api stub) (_ any, err error) {
		started, err = api.ManualCompaction(ctx, &milvuspb.ManualCompactionRequest{CollectionName: c.model.name})
		return started, err
	}})
	if err != nil || !meanwhile() {
		return err
	}
	var state *milvuspb.GetCompactionStateResponse
	err = c.poll(call{text: "compaction state", grpc: func(ctx context.Context, api stub) (_ any, err error) {
		state, err = api.GetCompactionState(ctx, &milvuspb.GetCompactionStateRequest{CompactionID: started.CompactionID})
		return state, err
	}}, func() bool { return state.State == commonpb.CompactionState_Completed })
	return errors.Join(err, c.require(call{text: "compaction plans", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.GetCompactionStateWithPlans(ctx, &milvuspb.GetCompactionPlansRequest{CompactionID: started.CompactionID})
	}}))
}

func (c *caller) segments() error {
	_, err := c.regions()
	return errors.Join(err, c.require(call{text: "persistent segments", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.GetPersistentSegmentInfo(ctx, &milvuspb.GetPersistentSegmentInfoRequest{CollectionName: c.model.name})
	}}))
}

func (c *caller) regions() (n int, err error) {
	err = c.require(call{text: "query segments", grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.GetQuerySegmentInfo(ctx, &milvuspb.GetQuerySegmentInfoRequest{CollectionName: c.model.name})
		n = len(result.GetInfos())
		return result, err
	}})
	return n, err
}

// serverInformation makes the calls whose answers depend on nothing in the model.
func (c *caller) serverInformation() (err error) {
	name := c.model.name
	for _, k := range []call{
		{text: "connect", grpc: func(ctx context.Context, api stub) (any, error) { return api.Connect(ctx, &milvuspb.ConnectRequest{}) }},
		{text: "version", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.GetVersion(ctx, &milvuspb.GetVersionRequest{})
		}},
		{text: "health", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.CheckHealth(ctx, &milvuspb.CheckHealthRequest{})
		}},
		{text: "timestamp", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.AllocTimestamp(ctx, &milvuspb.AllocTimestampRequest{})
		}},
		{text: "databases", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.ListDatabases(ctx, &milvuspb.ListDatabasesRequest{})
		}},
		{text: "aliases", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.ListAliases(ctx, &milvuspb.ListAliasesRequest{CollectionName: name})
		}},
		{text: "partitions", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.ShowPartitions(ctx, &milvuspb.ShowPartitionsRequest{CollectionName: name})
		}},
		{text: "has partition", grpc: func(ctx context.Context, api stub) (any, error) {
			return api.HasPartition(ctx, &milvuspb.HasPartitionRequest{CollectionName: name, PartitionName: "_default"})
		}},
	} {
		err = errors.Join(err, c.require(k))
	}
	return err
}
