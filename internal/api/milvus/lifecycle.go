package milvus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// maxDefinition bounds a schema or an index's parameters, since every node
// reads the whole catalog.
const maxDefinition = 64 << 10

func (s *server) createCollection(ctx context.Context, r *milvuspb.CreateCollectionRequest) (*commonpb.Status, error) {
	return s.createIndexed(ctx, r, nil)
}

// requestedCollection returns the collection that a request asks for, which has no indexes yet.
func requestedCollection(ctx context.Context, r *milvuspb.CreateCollectionRequest) (*collection, error) {
	declared, err := declaredSchema(ctx, r)
	if err != nil {
		return nil, err
	}
	def := catalog.Collection{Name: fullName(ctx, r.CollectionName), Consistency: r.ConsistencyLevel.String(), Indexes: map[string]catalog.Index{}}
	if def.Schema, err = define(declared); err != nil {
		return nil, err
	}
	if err := cmp.Or(defineKeys(&def, declared, r.NumPartitions), takeProperties(&def, declared)); err != nil {
		return nil, err
	}
	text, err := protojson.Marshal(declared)
	if err != nil {
		return nil, invalid("the schema: %v", err)
	}
	def.Declared = string(text)
	def.Notes = map[string]string{catalog.NoteCreated: strconv.FormatUint(uint64(hlc.At(failpoint.Wall())), 10)}
	return newCollection(&def)
}

// createIndexed creates a collection and its indexes in one step.
func (s *server) createIndexed(ctx context.Context, r *milvuspb.CreateCollectionRequest, indexes []*milvuspb.CreateIndexRequest) (*commonpb.Status, error) {
	c, err := requestedCollection(ctx, r)
	if err == nil {
		err = s.addIndexes(c, indexes...)
	}
	if err != nil {
		return nil, err
	}
	err = s.guardAddition(ctx, "create "+r.CollectionName, func(attempt addition) error {
		check := func(_ uint64, earlier []catalog.Drop) error { return attempt.check(earlier) }
		return s.gateway.CreateIf(ctx, *c.Collection, int(r.ShardsNum), permitted(ctx, gateway.CatalogCall{Check: check}, s.layer.PermitHeir))
	})
	if !errors.Is(err, failure.Exists) {
		return success, err
	}
	// Creating the same collection twice succeeds, so that it is safe to retry.
	wanted, def := c.declared, c.Collection
	if c, err = s.described(ctx, r.CollectionName); err != nil {
		return nil, err
	}
	if !sameSchema(c.declared, wanted) || c.PartitionKey != def.PartitionKey ||
		c.level != r.ConsistencyLevel || r.ShardsNum != 0 && int(r.ShardsNum) != len(c.Shards) {
		return nil, failure.Exists.Errorf("collection %q was created with different parameters", c.Name)
	}
	if len(indexes) > 0 {
		err = s.createIndexes(ctx, c.Name, indexes...)
	}
	return success, err
}

func declaredSchema(ctx context.Context, r *milvuspb.CreateCollectionRequest) (*schemapb.CollectionSchema, error) {
	switch {
	case r.ShardsNum < 0:
		return nil, invalid("shards_num is %d; 0 asks for the default", r.ShardsNum)
	case commonpb.ConsistencyLevel_name[int32(r.ConsistencyLevel)] == "":
		return nil, invalid("there is no consistency level %d", r.ConsistencyLevel)
	case proto.Size(r) > maxDefinition:
		return nil, invalid("the schema is over the limit of %d bytes", maxDefinition)
	}
	if err := schema.CheckName("collection", r.CollectionName); err != nil {
		return nil, err
	}
	declared := &schemapb.CollectionSchema{}
	if err := decode(ctx, r.Schema, declared); err != nil {
		return nil, err
	}
	declared.Name, declared.Properties = r.CollectionName, append(declared.Properties, r.Properties...)
	return declared, nil
}

// dropCollection succeeds if there is no such collection, as in Milvus.
func (s *server) dropCollection(ctx context.Context, r *milvuspb.DropCollectionRequest) (*commonpb.Status, error) {
	err := schema.CheckName("collection", r.CollectionName)
	if err == nil {
		err = s.guardRemoval(ctx, "drop "+r.CollectionName, func(attempt removal) error {
			return s.gateway.Drop(ctx, fullName(ctx, r.CollectionName), attempt.idempotencyKey(), attempt.check)
		})
	}
	if errors.Is(err, failure.NotFound) {
		err = nil
	}
	return success, err
}

func (s *server) describeCollection(ctx context.Context, r *milvuspb.DescribeCollectionRequest) (*milvuspb.DescribeCollectionResponse, error) {
	s.callers.Measure(ctx)
	c, err := s.collectionNamedOrNumbered(ctx, r.CollectionName, r.CollectionID)
	if err != nil {
		return nil, err
	}
	s.iterations.noteDescribe(ctx, c)
	s.noteRefresh(ctx, c)
	c = c.withTTLInForce()
	return &milvuspb.DescribeCollectionResponse{
		Status: success, Schema: c.describedSchema(ctx), CollectionID: int64(c.ID), CollectionName: c.declared.Name, DbName: databaseOf(ctx), Aliases: aliasesOf(c.Collection),
		ShardsNum: int32(len(c.Shards)), NumPartitions: int64(len(c.AllPartitions())), ConsistencyLevel: c.describedLevel(ctx), Properties: s.describedProperties(ctx, c),
		CreatedTimestamp: uint64(c.created), CreatedUtcTimestamp: c.createdMillis(), UpdateTimestamp: uint64(c.schemaTime()),
		UpdateTimestampStr: strconv.FormatUint(uint64(c.schemaTime()), 10),
	}, nil
}

// describedLevel returns the level at which the caller's reads are served if they name none. For the Node SDK that
// is always Strong. Its queries send no level, which means Strong. Its searches send the level described here, and do
// so for ConsistencyLevelEnum.Strong too, since they take that zero for no level.
func (c *collection) describedLevel(ctx context.Context) commonpb.ConsistencyLevel {
	if sdkretry.MayBeNodeCall(ctx) {
		return commonpb.ConsistencyLevel_Strong
	}
	return c.level
}

func (s *server) collectionNamedOrNumbered(ctx context.Context, name string, id int64) (*collection, error) {
	if name == "" && id != 0 {
		return s.collectionByID(ctx, id)
	}
	return s.described(ctx, name)
}

func (s *server) hasCollection(ctx context.Context, r *milvuspb.HasCollectionRequest) (*milvuspb.BoolResponse, error) {
	_, err := s.described(ctx, r.CollectionName)
	if errors.Is(err, failure.NotFound) {
		return &milvuspb.BoolResponse{Status: success}, nil
	}
	return &milvuspb.BoolResponse{Status: success, Value: true}, err
}

func (s *server) showCollections(ctx context.Context, r *milvuspb.ShowCollectionsRequest) (*milvuspb.ShowCollectionsResponse, error) {
	reply := &milvuspb.ShowCollectionsResponse{Status: success}
	names, onlyLoaded := r.CollectionNames, r.Type == milvuspb.ShowType_InMemory
	all, err := s.collectionsInDatabase(ctx)
	if err != nil {
		return nil, err
	}
	for _, def := range all {
		c, err := s.collections.get(def, newCollection)
		if err != nil {
			return nil, err
		}
		if len(names) > 0 && !slices.Contains(names, c.Name) || onlyLoaded && c.Released {
			continue
		}
		reply.CollectionNames = append(reply.CollectionNames, c.Name)
		reply.CollectionIds = append(reply.CollectionIds, int64(c.ID))
		reply.CreatedTimestamps = append(reply.CreatedTimestamps, uint64(c.created))
		reply.CreatedUtcTimestamps = append(reply.CreatedUtcTimestamps, c.createdMillis())
		reply.ShardsNum = append(reply.ShardsNum, int32(len(c.Shards)))
		if onlyLoaded {
			reply.InMemoryPercentages = append(reply.InMemoryPercentages, 100)
			reply.QueryServiceAvailable = append(reply.QueryServiceAvailable, true)
		}
	}
	return reply, nil
}

// loadCollection undoes a release. Otherwise a collection is always loaded, all
// of it, in two copies.
func (s *server) loadCollection(ctx context.Context, r *milvuspb.LoadCollectionRequest) (*commonpb.Status, error) {
	if err := checkPlacement(r.ReplicaNumber, r.ResourceGroups); err != nil {
		return nil, err
	}
	if c, err := s.described(ctx, r.CollectionName); err != nil || !c.Released && !c.PartlyReleased() {
		return success, err
	}
	return success, s.guardAddition(ctx, "load "+r.CollectionName, func(attempt addition) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error {
			if !c.setReleased(convert(c.AllPartitions(), partitionName), false) {
				return nil
			}
			return attempt.checkLast(c, catalog.Release)
		})
	})
}

func checkPlacement(replicas int32, groups []string) error {
	if replicas > 2 {
		return unsupported("a replica_number over 2")
	}
	if slices.ContainsFunc(groups, func(name string) bool { return name != "__default_resource_group" }) {
		return unsupported("a resource group")
	}
	return nil
}

// releaseCollection stops searches and queries until the next load. It frees no memory.
func (s *server) releaseCollection(ctx context.Context, r *milvuspb.ReleaseCollectionRequest) (*commonpb.Status, error) {
	return success, s.guardRemoval(ctx, "release "+r.CollectionName, func(attempt removal) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error {
			c.touchLoaded(convert(c.AllPartitions(), partitionName))
			if c.Released {
				return nil
			}
			c.Released = true
			return attempt.record(c, catalog.Release)
		})
	})
}

func (s *server) loadingProgress(ctx context.Context, r *milvuspb.GetLoadingProgressRequest) (*milvuspb.GetLoadingProgressResponse, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	state, err := c.stateOf(r.PartitionNames)
	if err == nil && state != commonpb.LoadState_LoadStateLoaded {
		return nil, c.errNotLoaded()
	}
	return &milvuspb.GetLoadingProgressResponse{Status: success, Progress: 100, RefreshProgress: 100}, err
}

func (s *server) loadState(ctx context.Context, r *milvuspb.GetLoadStateRequest) (*milvuspb.GetLoadStateResponse, error) {
	reply := &milvuspb.GetLoadStateResponse{Status: success}
	switch c, err := s.described(ctx, r.CollectionName); {
	case errors.Is(err, failure.NotFound):
		reply.State = commonpb.LoadState_LoadStateNotExist
	case err != nil:
		return nil, err
	default:
		reply.State, err = c.stateOf(r.PartitionNames)
		return reply, err
	}
	return reply, nil
}

func (c *collection) loadState() commonpb.LoadState {
	if c.Released {
		return commonpb.LoadState_LoadStateNotLoad
	}
	return commonpb.LoadState_LoadStateLoaded
}

func (s *server) statistics(ctx context.Context, r *milvuspb.GetCollectionStatisticsRequest) (*milvuspb.GetCollectionStatisticsResponse, error) {
	rows, err := s.liveRows(ctx, r.CollectionName)
	stats := []*commonpb.KeyValuePair{{Key: "row_count", Value: strconv.FormatInt(rows, 10)}}
	return &milvuspb.GetCollectionStatisticsResponse{Status: success, Stats: stats}, err
}

// liveRows counts at the Strong level, in some partitions or else in all.
func (s *server) liveRows(ctx context.Context, name string, partitions ...string) (int64, error) {
	return withCurrentDefinition(ctx, func() (int64, error) {
		c, err := s.described(ctx, name)
		if err != nil {
			return 0, err
		}
		named, err := c.partitions(partitions)
		if err != nil {
			return 0, err
		}
		answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{read.Count(c.visibleIn(named, s.gateway.ExpiryTime(c.Collection)))}})
		if err != nil {
			return 0, err
		}
		return answer.Results[0].Count, nil
	})
}
