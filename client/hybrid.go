package client

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Target is a vector field, and what to search it for.
type Target struct {
	field string
	kind  commonpb.PlaceholderType
	value []byte
}

// ByVector searches a dense vector field.
func ByVector(field string, vector []float32) Target {
	return Target{field, commonpb.PlaceholderType_FloatVector, codec.FloatBytes(vector)}
}

// ByBits searches a BinaryVector field.
func ByBits(field string, bits []byte) Target {
	return Target{field, commonpb.PlaceholderType_BinaryVector, bits}
}

// BySparse searches a SparseFloatVector field.
func BySparse(field string, vector Sparse) Target {
	return Target{field, commonpb.PlaceholderType_SparseFloatVector, vector.packed()}
}

// ByText searches a field that has a BM25Of.
func ByText(field, text string) Target {
	return Target{field, commonpb.PlaceholderType_VarChar, []byte(text)}
}

// aim makes a request search for t.
func (t Target) aim(request *milvuspb.SearchRequest) error {
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: t.kind, Values: [][]byte{t.value}},
	}})
	request.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}
	if t.field != "" {
		request.SearchParams = append(request.SearchParams, pairs("anns_field", t.field)...)
	}
	return err
}

// SearchField returns the k best rows for a target.
func (c *Collection[K]) SearchField(ctx context.Context, target Target, k int, o Options) (Result[K], error) {
	return c.searchFor(ctx, target, c.searchRequest(k, o))
}

func (c *Collection[K]) searchFor(ctx context.Context, target Target, request *milvuspb.SearchRequest) (Result[K], error) {
	if err := target.aim(request); err != nil {
		return Result[K]{}, err
	}
	return c.search(ctx, "Search", request)
}

// Branch is one of the searches in a hybrid search.
type Branch struct {
	Target
	Limit  int    // how many rows it brings to the ranker; the hybrid search's k and offset if zero
	Filter string // beside that of the Options
}

// Ranker fuses the branches of a hybrid search. Its members are the parameters of a Milvus rerank function.
type Ranker map[string]any

// RRF ranks by the sum of 1 / (k + rank) over the branches. The usual k is 60.
func RRF(k float64) Ranker { return Ranker{"reranker": "rrf", "k": k} }

// Weighted ranks by the sum of the branches' scores, each brought to between 0 and 1 and then given its weight.
func Weighted(weights ...float64) Ranker {
	return Ranker{"reranker": "weighted", "weights": weights, "norm_score": true}
}

// Decay ranks by a row's best score, halved once a field is scale away from origin. The curve is "gauss", "exp" or "linear".
// The origin is a number; or a time.Time, with a scale in seconds; or a point in well-known text, with a scale in metres.
func Decay(field, curve string, origin any, scale float64) Ranker {
	return Ranker{"reranker": "decay", inputField: field, "function": curve, "origin": origin, "scale": scale, "norm_score": true}
}

// inputField is the member of a Ranker that names the function's input.
const inputField = "input_field"

func (r Ranker) function() (*schemapb.FunctionSchema, error) {
	function := &schemapb.FunctionSchema{Name: "ranker", Type: schemapb.FunctionType_Rerank}
	for key, value := range r {
		encoded, err := json.Marshal(value)
		if err != nil {
			return nil, refuse("the ranker's %s: %v", key, err)
		}
		text := string(encoded)
		_ = json.Unmarshal(encoded, &text) // A string loses its quotes, and anything else stays as it is.
		if key == inputField {
			function.InputFieldNames = []string{text}
		} else {
			function.Params = append(function.Params, pairs(key, text)...)
		}
	}
	return function, nil
}

// HybridSearch makes several searches of one snapshot, and returns the k best of their rows by a ranker.
func (c *Collection[K]) HybridSearch(ctx context.Context, branches []Branch, ranker Ranker, k int, o Options) (Result[K], error) {
	function, err := ranker.function()
	if err != nil {
		return Result[K]{}, err
	}
	request := &milvuspb.HybridSearchRequest{
		CollectionName: c.name, OutputFields: o.Fields, RankParams: o.params("limit", strconv.Itoa(k)),
		PartitionNames: c.partitions(o), ConsistencyLevel: levels[o.Level], GuaranteeTimestamp: c.guarantee(o.Level),
		FunctionScore: &schemapb.FunctionScore{Functions: []*schemapb.FunctionSchema{function}},
	}
	for _, b := range branches {
		search := &milvuspb.SearchRequest{Dsl: cmp.Or(o.Filter, b.Filter), SearchParams: pairs("topk", strconv.Itoa(cmp.Or(b.Limit, k+o.Offset)))}
		if o.Filter != "" && b.Filter != "" {
			search.Dsl = "(" + o.Filter + ") and (" + b.Filter + ")"
		}
		if err := b.aim(search); err != nil {
			return Result[K]{}, err
		}
		request.Requests = append(request.Requests, search)
	}
	return c.search(ctx, "HybridSearch", request)
}

// Analyze returns the terms that an analyzer, as in Field.Analyzer, makes of a text.
func (c *Client) Analyze(ctx context.Context, analyzer, text string) (terms []string, err error) {
	var reply milvuspb.RunAnalyzerResponse
	err = c.call(ctx, "RunAnalyzer", reads, &milvuspb.RunAnalyzerRequest{AnalyzerParams: analyzer, Placeholder: [][]byte{[]byte(text)}}, &reply)
	for _, result := range reply.Results {
		for _, token := range result.Tokens {
			terms = append(terms, token.Token)
		}
	}
	return terms, err
}
