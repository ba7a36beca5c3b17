package milvus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The types of index that change only how fast, or how nearly, a query is answered.
var (
	vectorIndexes   = strings.Fields("AUTOINDEX FLAT HNSW HNSW_SQ HNSW_PQ HNSW_PRQ IVF_FLAT IVF_SQ8 IVF_PQ IVF_RABITQ SCANN DISKANN")
	scalarIndexes   = strings.Fields("AUTOINDEX STL_SORT INVERTED BITMAP TRIE NGRAM HYBRID")
	geometryIndexes = strings.Fields("AUTOINDEX RTREE")
)

func (s *server) createIndex(ctx context.Context, r *milvuspb.CreateIndexRequest) (*commonpb.Status, error) {
	return success, s.createIndexes(ctx, r.CollectionName, r)
}

// createIndexes suspects a call of being a retry only if it brings back an index that was dropped. So a caller
// that cannot answer a challenge can still replace an index with a different one.
func (s *server) createIndexes(ctx context.Context, name string, requests ...*milvuspb.CreateIndexRequest) error {
	request := fmt.Sprintf("create index %q %q %q", name, requests[0].FieldName, requests[0].IndexName)
	return s.guardAddition(ctx, request, func(attempt addition) error {
		return s.alter(ctx, name, func(c *collection) error {
			before := maps.Clone(c.Indexes)
			if err := s.addIndexes(c, requests...); err != nil || len(c.Indexes) == len(before) {
				return err
			}
			if !c.restoresDroppedIndex(before) {
				attempt.retry.ResentSince = time.Time{}
			}
			return attempt.checkLast(c, catalog.IndexDrop)
		})
	})
}

// addIndexes edits a definition that is being created or altered.
func (s *server) addIndexes(c *collection, requests ...*milvuspb.CreateIndexRequest) error {
	for _, r := range requests {
		if proto.Size(r) > maxDefinition {
			return invalid("the index's parameters are over the limit of %d bytes", maxDefinition)
		}
		params := make(map[string]string)
		if err := s.eachParam(r.ExtraParams, func(p param) error { params[p.key] = p.value; return nil }); err != nil {
			return err
		}
		params["index_type"] = strings.ToUpper(cmp.Or(params["index_type"], "AUTOINDEX"))
		x := catalog.Index{Field: r.FieldName, Params: params}
		if s.gateway.Allows(compat.Attributed) {
			x.Nested, _ = propertyIn(r.ExtraParams, "params")
		}
		if err := c.addIndex(cmp.Or(r.IndexName, c.indexNameFor(r.FieldName, params["json_path"])), x); err != nil {
			return err
		}
	}
	return nil
}

var pathSpeller = strings.NewReplacer("[", "/", "]", "", `"`, "", "'", "")

// indexNameFor names an index after its field or, if another path into that field has the name, as in info/size/eu.
func (c *collection) indexNameFor(field, path string) string {
	if first, taken := c.Indexes[field]; !taken || path == "" || first.Params["json_path"] == path {
		return field
	}
	return pathName(field, path)
}

func pathName(field, path string) string {
	return field + "/" + strings.TrimPrefix(pathSpeller.Replace(strings.TrimPrefix(path, field)), "/")
}

// indexAnswersTo reports whether an index goes by a name. One on a path that was given no name also goes by that which Milvus would give it,
// unless another index has that name.
func (c *collection) indexAnswersTo(own, name string) bool {
	if _, taken := c.Indexes[name]; taken {
		return name == own
	}
	x := c.Indexes[own]
	full := pathName(x.Field, x.Params["json_path"])
	unnamed := own == x.Field || own == full
	if c.field(x.Field) == nil {
		full = schema.DynamicField + "/" + full
	}
	return unnamed && name == strings.TrimSuffix(full, "/")
}

func (c *collection) addIndex(name string, x catalog.Index) error {
	types, f := scalarIndexes, c.field(x.Field)
	isVector := f != nil && f.isVector()
	if isVector {
		types, _ = f.indexChoices()
		if err := c.setMetric(f, x.Params); err != nil {
			return err
		}
	} else if f != nil && f.Type == schema.Geometry {
		types = geometryIndexes
	}
	switch {
	case f == nil && (!c.Schema.Dynamic || x.Params["json_cast_type"] == ""):
		return invalid("field %.80q does not exist", x.Field)
	case !slices.Contains(types, x.Params["index_type"]):
		return unsupported("the index type %.40q on field %.80q", x.Params["index_type"], x.Field)
	case len(c.Indexes) >= schema.MaxFields:
		return invalid("a collection can have %d indexes at most", schema.MaxFields)
	}
	for otherName, other := range c.Indexes {
		clashes := otherName == name || other.Field == x.Field && isVector
		if same := otherName == name && other.Field == x.Field && maps.Equal(other.Params, x.Params); clashes && !same {
			return failure.Exists.Errorf("field %q already has a different index, %q; drop it first", other.Field, otherName)
		}
	}
	c.Indexes[name] = x
	c.touch(indexPart(name))
	return nil
}

// indexNames returns, in order, the indexes with that field and name. Either may
// be empty to match any.
func (c *collection) indexNames(field, name string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Indexes)), func(other string) bool {
		return name != "" && !c.indexAnswersTo(other, name) || field != "" && field != c.Indexes[other].Field
	})
}

// dropIndex leaves the metric as it is, until another index sets it.
func (s *server) dropIndex(ctx context.Context, r *milvuspb.DropIndexRequest) (*commonpb.Status, error) {
	request := fmt.Sprintf("drop index %q %q %q", r.CollectionName, r.FieldName, r.IndexName)
	return success, s.guardRemoval(ctx, request, func(attempt removal) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error { return c.dropIndex(r, attempt) })
	})
}

func (c *collection) dropIndex(r *milvuspb.DropIndexRequest, attempt removal) error {
	names := c.indexNames(r.FieldName, r.IndexName)
	if len(names) > 1 {
		return invalid("there are %d such indexes; give an index name", len(names))
	}
	if len(names) == 0 {
		return nil
	}
	c.noteDropped(names[0])
	c.touch(indexPart(names[0]))
	delete(c.Indexes, names[0])
	return attempt.record(c, catalog.IndexDrop)
}

func indexPart(name string) string { return "index/" + name }

// maxDroppedIndexes bounds a collection's list of them. Once it is full, every index counts as listed.
const maxDroppedIndexes = 64

func (c *collection) indexDigest(name string) uint64 {
	x := c.Indexes[name]
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %q", name, x.Field, x.Params)) // fmt sorts a map's keys.
}

func (c *collection) wasDropped(name string) bool {
	return len(c.DroppedIndexes) >= maxDroppedIndexes || slices.Contains(c.DroppedIndexes, c.indexDigest(name))
}

func (c *collection) noteDropped(name string) {
	if !c.wasDropped(name) {
		c.DroppedIndexes = append(slices.Clip(c.DroppedIndexes), c.indexDigest(name))
	}
}

// restoresDroppedIndex reports whether an index that has just been added equals one that was dropped.
func (c *collection) restoresDroppedIndex(before map[string]catalog.Index) bool {
	for name := range c.Indexes {
		if _, old := before[name]; !old && c.wasDropped(name) {
			return true
		}
	}
	return false
}

// describeIndex reports every index as finished, because every row can be
// searched from the moment that it is written. Pending rows await a seal or a compaction.
func (s *server) describeIndex(ctx context.Context, r *milvuspb.DescribeIndexRequest) (*milvuspb.DescribeIndexResponse, error) {
	return withCurrentDefinition(ctx, func() (*milvuspb.DescribeIndexResponse, error) { return s.describeIndexOnce(ctx, r) })
}

func (s *server) describeIndexOnce(ctx context.Context, r *milvuspb.DescribeIndexRequest) (*milvuspb.DescribeIndexResponse, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	names := c.indexNames(r.FieldName, r.IndexName)
	if len(names) == 0 {
		return nil, coded{failure.NotFound.Errorf("index not found[collection=%s]", c.Name), indexNotFound}
	}
	rows, err := s.gateway.EstimateRows(ctx, c.ID)
	if err != nil {
		return nil, err
	}
	pending, err := s.gateway.PendingRows(ctx, c.ID)
	reply := &milvuspb.DescribeIndexResponse{Status: success}
	for i, name := range names {
		x := c.Indexes[name]
		description := &milvuspb.IndexDescription{
			IndexName: cmp.Or(r.IndexName, name), IndexID: int64(i + 1), FieldName: x.Field, Params: sortedPairs(paramsAsGiven(x)),
			State: commonpb.IndexState_Finished, IndexedRows: rows, TotalRows: rows, PendingIndexRows: int64(pending),
		}
		reply.IndexDescriptions = append(reply.IndexDescriptions, description)
	}
	return reply, err
}

// paramsAsGiven nests the parameters that came nested. Clients look for the type and the metric at the top, so those stay there.
func paramsAsGiven(x catalog.Index) map[string]string {
	members, err := parseParams(x.Nested)
	if err != nil {
		return x.Params // None came nested.
	}
	given := maps.Clone(x.Params)
	given["params"] = x.Nested
	for _, p := range members {
		switch {
		case p.key == "index_type" || p.key == "metric_type":
		case x.Params[p.key] != p.value:
			return x.Params // It has been altered since.
		default:
			delete(given, p.key)
		}
	}
	return given
}

func sortedPairs(params map[string]string) []*commonpb.KeyValuePair {
	return convert(slices.Sorted(maps.Keys(params)), func(key string) *commonpb.KeyValuePair {
		return &commonpb.KeyValuePair{Key: key, Value: params[key]}
	})
}

func (s *server) indexState(ctx context.Context, r *milvuspb.GetIndexStateRequest) (*milvuspb.GetIndexStateResponse, error) {
	_, err := s.describeIndex(ctx, &milvuspb.DescribeIndexRequest{CollectionName: r.CollectionName, FieldName: r.FieldName, IndexName: r.IndexName})
	return &milvuspb.GetIndexStateResponse{Status: success, State: commonpb.IndexState_Finished}, err
}

func (s *server) indexProgress(ctx context.Context, r *milvuspb.GetIndexBuildProgressRequest) (*milvuspb.GetIndexBuildProgressResponse, error) {
	found, err := s.describeIndex(ctx, &milvuspb.DescribeIndexRequest{CollectionName: r.CollectionName, FieldName: r.FieldName, IndexName: r.IndexName})
	if err != nil {
		return nil, err
	}
	rows := found.IndexDescriptions[0].TotalRows
	return &milvuspb.GetIndexBuildProgressResponse{Status: success, IndexedRows: rows, TotalRows: rows}, nil
}

// alterIndex sets or drops an index's hints.
func (s *server) alterIndex(ctx context.Context, r *milvuspb.AlterIndexRequest) (*commonpb.Status, error) {
	if err := checkAlteration(r.ExtraParams, r.DeleteKeys); err != nil {
		return nil, err
	}
	for _, key := range alteredKeys(r.ExtraParams, r.DeleteKeys) {
		if !isHint(key) {
			return nil, invalid("%.80q is not a property of an index that can be altered", key)
		}
	}
	request := fmt.Sprintf("alter index %q %q %s", r.CollectionName, r.IndexName, alterationText(r.ExtraParams, r.DeleteKeys))
	return success, s.guardRemoval(ctx, request, func(attempt removal) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error { return c.alterIndex(r, attempt) })
	})
}

func (c *collection) alterIndex(r *milvuspb.AlterIndexRequest, attempt removal) error {
	x, found := c.Indexes[r.IndexName]
	if !found {
		return coded{failure.NotFound.Errorf("index not found[collection=%s][index=%.80s]", c.Name, r.IndexName), indexNotFound}
	}
	before := x.Params
	x.Params = maps.Collect(maps.All(x.Params))
	for _, p := range r.ExtraParams {
		x.Params[p.Key] = p.Value
	}
	for _, key := range r.DeleteKeys {
		delete(x.Params, key)
	}
	c.Indexes[r.IndexName] = x
	c.touch(convert(alteredKeys(r.ExtraParams, r.DeleteKeys), func(key string) string { return indexPart(r.IndexName) + "/" + key })...)
	if !c.recordsTouches || maps.Equal(before, x.Params) {
		return nil
	}
	return attempt.record(c, catalog.IndexChange)
}

// restAlterIndex serves both alter_properties and drop_properties.
func (s *server) restAlterIndex(ctx context.Context, r struct {
	inCollection
	IndexName    string
	Properties   object
	PropertyKeys []string
}) (restReply, error) {
	return done(s.alterIndex(ctx, &milvuspb.AlterIndexRequest{
		CollectionName: r.CollectionName, IndexName: r.IndexName, ExtraParams: r.Properties.pairs(), DeleteKeys: r.PropertyKeys,
	}))
}
