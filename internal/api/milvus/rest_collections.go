package milvus

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

func (s *server) restDrop(ctx context.Context, r inCollection) (restReply, error) {
	return done(s.dropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: r.CollectionName}))
}

func (s *server) restLoad(ctx context.Context, r inCollection) (restReply, error) {
	return done(s.loadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: r.CollectionName}))
}

func (s *server) restRelease(ctx context.Context, r inCollection) (restReply, error) {
	return done(s.releaseCollection(ctx, &milvuspb.ReleaseCollectionRequest{CollectionName: r.CollectionName}))
}

func (s *server) restFlush(ctx context.Context, r inCollection) (restReply, error) {
	return done(s.flush(ctx, &milvuspb.FlushRequest{CollectionNames: []string{r.CollectionName}}))
}

func (s *server) restHas(ctx context.Context, r inCollection) (restReply, error) {
	reply, err := s.hasCollection(ctx, &milvuspb.HasCollectionRequest{CollectionName: r.CollectionName})
	return restReply{Data: record{"has": reply.GetValue()}}, err
}

func (s *server) restList(ctx context.Context, _ inDatabase) (restReply, error) {
	reply, err := s.showCollections(ctx, &milvuspb.ShowCollectionsRequest{})
	return restReply{Data: append([]string{}, reply.GetCollectionNames()...)}, err
}

func (s *server) restStatistics(ctx context.Context, r inCollection) (restReply, error) {
	rows, err := s.liveRows(ctx, r.CollectionName)
	return restReply{Data: record{"rowCount": rows}}, err
}

func (s *server) restLoadState(ctx context.Context, r inPartitions) (restReply, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	loaded, err := c.stateOf(r.PartitionNames)
	state := record{"loadState": loaded.String()}
	if loaded == commonpb.LoadState_LoadStateLoaded {
		state["loadProgress"] = 100
	}
	return restReply{Data: state}, err
}

func (s *server) restDescribe(ctx context.Context, r inCollection) (restReply, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	return restReply{Data: s.description(ctx, c)}, nil
}

func (s *server) description(ctx context.Context, c *collection) record {
	c = c.withTTLInForce()
	fields := make([]record, len(c.declared.Fields))
	for i, f := range c.declared.Fields {
		fields[i] = record{
			"id": f.FieldID, "name": f.Name, "type": f.DataType.String(), "description": f.Description,
			"primaryKey": f.IsPrimaryKey, "autoId": f.AutoID, "nullable": f.Nullable, "partitionKey": f.IsPartitionKey, "clusteringKey": f.IsClusteringKey,
			"params": convert(f.TypeParams, pairRecord),
		}
		if placed := c.fields[i]; !placed.fallback.Null() {
			fields[i]["defaultValue"] = spellerOf(ctx).spell(shown(placed.fallback, placed.Type, &c.Schema), placed.Type)
		}
		if f.DataType == schemapb.DataType_Array {
			fields[i]["elementType"] = f.ElementType.String()
		}
	}
	return record{
		"collectionName": c.declared.Name, "collectionID": c.ID, "description": c.declared.Description,
		"autoId": c.Schema.AutoID, "enableDynamicField": c.Schema.Dynamic, "fields": fields, "functions": convert(c.declared.Functions, functionRecord),
		"indexes": convert(c.indexNames("", ""), c.indexRecord), "load": c.loadState().String(),
		"shardsNum": len(c.Shards), "partitionsNum": len(c.AllPartitions()), "consistencyLevel": c.level.String(),
		"aliases": aliasesOf(c.Collection), "properties": convert(s.describedProperties(ctx, c), pairRecord),
	}
}

func pairRecord(p *commonpb.KeyValuePair) record { return record{"key": p.Key, "value": p.Value} }

func (c *collection) indexRecord(name string) record {
	x := c.Indexes[name]
	return record{"indexName": name, "fieldName": x.Field, "indexType": x.Params["index_type"], "metricType": x.Params["metric_type"]}
}

func (s *server) restListIndexes(ctx context.Context, r inCollection) (restReply, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	return restReply{Data: append([]string{}, c.indexNames("", "")...)}, nil
}

func (s *server) restDropIndex(ctx context.Context, r struct {
	inCollection
	IndexName string
}) (restReply, error) {
	return done(s.dropIndex(ctx, &milvuspb.DropIndexRequest{CollectionName: r.CollectionName, IndexName: r.IndexName}))
}

func (s *server) restDescribeIndex(ctx context.Context, r struct {
	inCollection
	IndexName string
}) (restReply, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	reply, err := s.describeIndex(ctx, &milvuspb.DescribeIndexRequest{CollectionName: c.Name, IndexName: r.IndexName})
	return restReply{Data: convert(reply.GetIndexDescriptions(), func(d *milvuspb.IndexDescription) record {
		name := cmp.Or(append(c.indexNames("", d.IndexName), d.IndexName)...)
		x := c.indexRecord(name)
		x["totalRows"], x["indexedRows"], x["pendingRows"] = d.TotalRows, d.IndexedRows, d.PendingIndexRows
		flat := sortedPairs(c.Indexes[name].Params)
		x["indexParams"] = append(convert(flat, pairRecord), record{"key": "params", "value": buildParams(flat)})
		x["indexState"], x["failReason"] = d.State.String(), ""
		return x
	})}, err
}

// buildParams returns an index's parameters, but for its type and metric, as the JSON object in which clients give them.
func buildParams(params []*commonpb.KeyValuePair) string {
	members := object{}
	for _, p := range params {
		members[p.Key] = json.RawMessage(p.Value)
		if !json.Valid(members[p.Key]) {
			members[p.Key], _ = json.Marshal(p.Value) // It cannot fail.
		}
	}
	delete(members, "index_type")
	delete(members, "metric_type")
	return string(members.compact())
}
