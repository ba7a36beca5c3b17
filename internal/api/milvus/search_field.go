package milvus

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/fusion"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// This file says how each vector field is searched, and reads a search's queries.

// scorer is what a vector field's index says about its scores.
type scorer struct {
	metricName string
	// metric turns distances into scores. It is L2 wherever those are the same, and IP wherever one is the other negated.
	metric vector.Metric
	scale  fusion.Scale
	// An index of type FLAT makes every search exact. It is not the default because an exact search took about
	// 0.7 s at 10M rows under load; FLAT itself was not measured. Choose it only if no search of the collection
	// may miss a row. journal/search/exact-search.md covers the search, but does not name this type.
	flat bool
	// query is nil for the vector that places rows. It lacks only the client's value or text.
	query *read.FieldQuery
}

var (
	sparseIndexes = strings.Fields("AUTOINDEX SPARSE_INVERTED_INDEX SPARSE_WAND")
	binaryIndexes = strings.Fields("AUTOINDEX BIN_FLAT BIN_IVF_FLAT")
	allMetrics    = strings.Fields("L2 IP COSINE BM25 HAMMING JACCARD")

	scales = [...]fusion.Scale{vector.L2: fusion.Distance, vector.IP: fusion.Product, vector.Cosine: fusion.Cosine}
)

func (f *field) isVector() bool { return isVectorType(f.dataType) }

// indexChoices returns the types of index that a vector field takes, and its metrics. The first metric is the default, as in Milvus.
func (f *field) indexChoices() (types, metrics []string) {
	switch {
	case f.Computed():
		return sparseIndexes, []string{"BM25"}
	case f.Type == schema.Sparse:
		return sparseIndexes, []string{"IP"}
	case f.Type == schema.Binary:
		return binaryIndexes, []string{"HAMMING", "JACCARD"}
	}
	return vectorIndexes, []string{"COSINE", "L2", "IP"}
}

// setMetric checks the metric and the parameters of a vector field's new index, and spells the metric in its usual way.
func (c *collection) setMetric(f *field, params map[string]string) error {
	_, metrics := f.indexChoices()
	name := strings.ToUpper(cmp.Or(params["metric_type"], metrics[0]))
	if !slices.Contains(metrics, name) && slices.Contains(allMetrics, name) {
		return invalid("the metric type %s does not suit field %q, which takes %s", name, f.Name, strings.Join(metrics, ", "))
	}
	if !slices.Contains(metrics, name) {
		return unsupported("the metric type %.40q on field %q, or any but %s,", params["metric_type"], f.Name, strings.Join(metrics, ", "))
	}
	params["metric_type"] = name
	s, err := c.scorerOf(f, params)
	if f == c.vector {
		c.Metric, _ = vector.ParseMetric(s.metricName)
	}
	return err
}

// placeScorers gives each vector field its scorer, and chooses the field of a search that names none.
func (c *collection) placeScorers() (err error) {
	var all, required []*field
	for i := range c.fields {
		f := &c.fields[i]
		if !f.isVector() {
			continue
		}
		f.scorer, err = c.scorerOf(f, c.indexParams(f))
		if err != nil {
			return err
		}
		all = append(all, f)
		if !f.Nullable || f.Computed() {
			required = append(required, f)
		}
	}
	// Nullable fields come second, so that adding one to a live collection breaks no search.
	if len(required) == 1 {
		c.searched = required[0]
	} else if len(all) == 1 {
		c.searched = all[0]
	}
	return nil
}

// indexParams returns the parameters of a vector field's index.
func (c *collection) indexParams(f *field) map[string]string {
	params := map[string]string{}
	for _, name := range c.indexNames(f.Name, "") {
		maps.Copy(params, c.Indexes[name].Params)
	}
	if f.Name == c.Schema.Vector { // whose metric outlasts its index
		params["metric_type"] = c.Metric.String()
	}
	return params
}

// metricsByField returns what decides each vector field's scores, by c's indexes as they are now.
func (c *collection) metricsByField() map[string]string {
	metrics := map[string]string{}
	for i := range c.fields {
		f := &c.fields[i]
		if !f.isVector() {
			continue
		}
		params := c.indexParams(f)
		s, _ := c.scorerOf(f, params) // They were checked when the index was made.
		metrics[f.Name] = s.metricName + " " + params["bm25_k1"] + " " + params["bm25_b"]
	}
	return metrics
}

// scorerOf returns a vector field's scorer, given the parameters of its index. A dense field with no index is searched by L2.
func (c *collection) scorerOf(f *field, params map[string]string) (s *scorer, err error) {
	name := params["metric_type"]
	s = &scorer{metricName: name, flat: params["index_type"] == "FLAT", query: &read.FieldQuery{Attr: f.attr, Precision: f.Precision}}
	switch {
	case f.Computed():
		s.metricName, s.metric, s.scale = "BM25", vector.IP, fusion.BM25
		s.query, err = c.bm25Query(f, params)
	case f.Type == schema.Sparse:
		s.metricName, s.metric, s.scale, s.query.Scoring = "IP", vector.IP, fusion.Product, read.SparseProduct
	case f.Type == schema.Binary && name == "JACCARD":
		s.query.Scoring = read.Jaccard
	case f.Type == schema.Binary:
		s.metricName, s.query.Scoring = "HAMMING", read.Hamming
	default:
		s.metric, _ = vector.ParseMetric(name)
		s.metricName, s.scale = s.metric.String(), scales[s.metric]
	}
	if f == c.vector {
		s.query = nil
	}
	return s, err
}

func (c *collection) bm25Query(f *field, params map[string]string) (*read.FieldQuery, error) {
	attr := c.Schema.Attr(f.BM25Of)
	k1, badK1 := param{"bm25_k1", cmp.Or(params["bm25_k1"], "1.2")}.number(0, 3)
	b, badB := param{"bm25_b", cmp.Or(params["bm25_b"], "0.75")}.number(0, 1)
	text := read.TextQuery{Analyzer: c.Schema.Attrs[attr].Analyzer, K1: k1, B: b}
	return &read.FieldQuery{Attr: attr, Scoring: read.BM25, Text: text}, cmp.Or(badK1, badB)
}

// searchedField returns the field that a search's anns_field means.
func (c *collection) searchedField(o *options) (*field, error) {
	f := c.searched
	if o.vectorField != "" {
		f = c.field(o.vectorField)
	}
	switch {
	case f == nil && o.vectorField == "":
		return nil, invalid("collection %q has several vector fields, so a search must name one as its anns_field", c.Name)
	case f == nil || f.scorer == nil:
		return nil, invalid("anns_field is %.80q, which is not a vector field of collection %q", o.vectorField, c.Name)
	case o.metric != "" && !strings.EqualFold(o.metric, f.metricName):
		return nil, invalid("metric type not match: the search asks for %.40s and field %q uses %s, which its index sets", o.metric, f.Name, f.metricName)
	}
	return f, nil
}

// source returns the source of a search of f, as yet without its query.
func (f *field) source() read.Source {
	if f.query == nil {
		return read.Source{Metric: f.metric}
	}
	return read.Source{From: read.ByField, Metric: f.metric, Field: f.query}
}

// queryBytesPerByte is the most memory that a byte of a text query takes once it is analysed and encoded.
const queryBytesPerByte = 24

// setQuery gives a source of f one of a search's values, which are of some kind.
func (c *collection) setQuery(ctx context.Context, source *read.Source, f *field, kind commonpb.PlaceholderType, encoded []byte) (err error) {
	if f.Type != schema.Sparse && f.Type != schema.Binary {
		source.Vector, err = f.denseQuery(kind, encoded)
		return err
	}
	query, wanted := *f.query, f.queryKind()
	source.Field = &query
	switch {
	case kind != wanted:
		return invalid("field %q is searched with a %v, not a %v", f.Name, wanted, kind)
	case f.Computed():
		if err := ops.From(ctx).Reserve(int64(queryBytesPerByte*min(len(encoded), analysis.MaxQueryBytes) + len(query.Text.Analyzer))); err != nil {
			return err
		}
		return query.Text.SetText(encoded)
	case f.Type == schema.Sparse:
		query.Value = schema.UnsortedSparse(encoded)
	default:
		query.Value = schema.Value{Type: f.Type, Bytes: encoded}
	}
	return f.Check(query.Value)
}

// queryKind returns what a field is searched with. A dense one also takes vectors of its own precision.
func (f *field) queryKind() commonpb.PlaceholderType {
	switch {
	case f.Computed():
		return commonpb.PlaceholderType_VarChar
	case f.Type == schema.Sparse:
		return commonpb.PlaceholderType_SparseFloatVector
	case f.Type == schema.Binary:
		return commonpb.PlaceholderType_BinaryVector
	}
	return commonpb.PlaceholderType_FloatVector
}

func (f *field) denseQuery(kind commonpb.PlaceholderType, encoded []byte) ([]float32, error) {
	precision, err := f.searchPrecision(kind)
	if err != nil {
		return nil, err
	}
	if size := precision.Size(); len(encoded) != size*f.Dim {
		return nil, invalid("it has dimension %g, but field %q has dimension %d", float64(len(encoded))/float64(size), f.Name, f.Dim)
	}
	query := make([]float32, f.Dim)
	precision.Unpack(query, encoded)
	return query, schema.CheckVector(query)
}
