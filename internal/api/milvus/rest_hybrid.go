package milvus

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file is REST's spelling of functions, further vectors and hybrid searches.

type restFunction struct {
	Name, Description, Type           string
	InputFieldNames, OutputFieldNames list[string]
	Params                            object
}

func (f restFunction) translate() *schemapb.FunctionSchema {
	function := &schemapb.FunctionSchema{
		Name: f.Name, Description: f.Description, InputFieldNames: f.InputFieldNames, OutputFieldNames: f.OutputFieldNames, Params: f.Params.pairs(),
	}
	for name, number := range schemapb.FunctionType_value {
		if strings.EqualFold(name, f.Type) {
			function.Type = schemapb.FunctionType(number)
		}
	}
	return function
}

func functionRecord(f *schemapb.FunctionSchema) record {
	return record{
		"id": f.Id, "name": f.Name, "description": f.Description, "type": f.Type.String(),
		"inputFieldNames": f.InputFieldNames, "outputFieldNames": f.OutputFieldNames, "params": convert(f.Params, pairRecord),
	}
}

type restFunctionScore struct {
	Functions list[restFunction]
	Params    object
}

func (r *restFunctionScore) translate() *schemapb.FunctionScore {
	if r == nil {
		return nil
	}
	return &schemapb.FunctionScore{Functions: convert(r.Functions, restFunction.translate), Params: r.Params.pairs()}
}

// parseVectorAttr is parseValue for a further vector. A binary one is a list of bytes, or base64.
func parseVectorAttr(text json.RawMessage, f schema.Field) (v schema.Value, err error) {
	switch f.Type {
	case schema.Sparse:
		v, err = schema.ParseSparse(text)
	case schema.Dense:
		var floats []float32
		floats, err = parseRowVector(text, f.Precision)
		v = schema.DenseValue(floats, f.Precision)
	default:
		v.Type = f.Type
		hasNull := text[0] != '"' && bytes.Contains(text, []byte("null"))
		if len(text) > maxVectorText || hasNull || json.Unmarshal(text, &v.Bytes) != nil {
			err = invalid("%.40q is neither a list of bytes nor base64", text)
		}
	}
	if err == nil {
		err = f.Check(v) // A column has no bounds between its vectors, so each one's length is checked here.
	}
	if err != nil {
		return v, inPart(err, "field %q", f.Name)
	}
	return v, nil
}

// vectorFiller is table.filler for a column of vectors, in which a null takes no place. Its rows must be filled in order.
func vectorFiller(column *schemapb.FieldData) func(row record, i int) {
	vectors, precision, next := column.GetVectors(), vectorTypes[column.Type], 0
	floats, dim := floatsOf(vectors, precision), int(vectors.Dim)
	return func(row record, i int) {
		switch {
		case len(column.ValidData) > 0 && !column.ValidData[i]:
			row[column.FieldName] = nil
			return
		case column.Type == schemapb.DataType_SparseFloatVector:
			row[column.FieldName] = schema.FormatSparse(schema.Value{Bytes: vectors.GetSparseFloatVector().Contents[next]})
		case column.Type == schemapb.DataType_BinaryVector:
			row[column.FieldName] = vectors.GetBinaryVector()[next*dim/8:][:dim/8]
		default:
			row[column.FieldName] = spellVector(floats[next*dim:][:dim], precision)
		}
		next++
	}
}

// restQueries encodes a search's data as its field calls for.
func (c *collection) restQueries(name string, data []json.RawMessage) (*milvuspb.SearchRequest_PlaceholderGroup, error) {
	f, err := c.searchedField(&options{vectorField: name})
	if err != nil {
		return nil, err
	}
	queries := &commonpb.PlaceholderValue{Type: f.queryKind(), Values: make([][]byte, len(data))}
	for i, text := range data {
		var v schema.Value
		switch queries.Type {
		case commonpb.PlaceholderType_FloatVector:
			var floats []float32
			floats, err = parseVector[float32](text)
			v.Bytes = codec.FloatBytes(floats)
		case commonpb.PlaceholderType_VarChar:
			v, err = parseValue(text, schema.Field{Name: f.BM25Of, Type: schema.String})
		default:
			v, err = parseVectorAttr(text, f.Field)
		}
		if err != nil {
			return nil, err
		}
		queries.Values[i] = v.Bytes
	}
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{queries}})
	return &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}, err
}

type restHybridRequest struct {
	restRead
	restPage
	restSearchPage
	Search list[restBranch]
	Rerank struct {
		Strategy string
		Params   json.RawMessage
	}
	FunctionScore *restFunctionScore
}

// restBranch is one search of a hybrid one. Its parameters go by either name.
type restBranch struct {
	restFilter
	restPage
	Data                  list[json.RawMessage]
	AnnsField, MetricType string
	Params, SearchParams  object
	OutputFields          list[string] // Only those of the whole call are returned, as in Milvus.
}

// UnmarshalJSON refuses unknown members, as the decoder of a whole request does. A misspelt filter must not be ignored.
func (b *restBranch) UnmarshalJSON(text []byte) error {
	type plain restBranch
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*plain)(b))
}

func (b *restBranch) translate(c *collection) (_ *milvuspb.SearchRequest, err error) {
	if b.Offset != 0 {
		return nil, unsupported("an offset for one search of a hybrid one")
	}
	named := []*commonpb.KeyValuePair{{Key: "anns_field", Value: b.AnnsField}, {Key: "metric_type", Value: b.MetricType}}
	request := &milvuspb.SearchRequest{Dsl: b.Filter, SearchParams: slices.Concat(b.pairs(unset), b.Params.pairs(), b.SearchParams.pairs(), named)}
	request.ExprTemplateValues, err = b.templates()
	if err != nil {
		return nil, err
	}
	request.SearchInput, err = c.restQueries(b.AnnsField, b.Data)
	return request, err
}

func (s *server) restHybridSearch(ctx context.Context, r restHybridRequest) (restReply, error) {
	if len(r.IDs) > 0 {
		return restReply{}, unsupported("a hybrid search by ids")
	}
	if slices.Contains(r.OutputFields, scoreMember) {
		return restReply{}, errScoreHidesField
	}
	c, err := s.collection(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	ranker := []*commonpb.KeyValuePair{{Key: "strategy", Value: r.Rerank.Strategy}, {Key: "params", Value: string(r.Rerank.Params)}}
	request := &milvuspb.HybridSearchRequest{
		CollectionName: r.CollectionName, PartitionNames: r.PartitionNames, OutputFields: r.OutputFields, UseDefaultConsistency: r.ConsistencyLevel == "",
		RankParams: slices.Concat(r.pairs(restLimit), r.pagePairs(), ranker), FunctionScore: r.FunctionScore.translate(),
	}
	request.ConsistencyLevel, err = parseLevel(r.ConsistencyLevel)
	request.Requests = make([]*milvuspb.SearchRequest, len(r.Search))
	for i := 0; i < len(r.Search) && err == nil; i++ {
		request.Requests[i], err = r.Search[i].translate(c)
	}
	if err != nil {
		return restReply{}, err
	}
	reply, err := s.hybridSearch(ctx, request)
	if err != nil {
		return restReply{}, err
	}
	return r.hitsReply(ctx, reply), nil
}

func (s *server) restRunAnalyzer(ctx context.Context, r struct {
	inDatabase
	CollectionName, FieldName string
	AnalyzerParams            json.RawMessage
	Text                      list[string]
	WithDetail, WithHash      bool
}) (restReply, error) {
	reply, err := s.runAnalyzer(ctx, &milvuspb.RunAnalyzerRequest{
		CollectionName: r.CollectionName, FieldName: r.FieldName, AnalyzerParams: textOf(r.AnalyzerParams), WithDetail: r.WithDetail, WithHash: r.WithHash,
		Placeholder: convert(r.Text, func(text string) []byte { return []byte(text) }),
	})
	type token struct {
		Token       string `json:"token"`
		StartOffset int64  `json:"startOffset"`
		EndOffset   int64  `json:"endOffset"`
		Position    int64  `json:"position"`
		Hash        uint32 `json:"hash"`
	}
	return restReply{Data: record{"results": convert(reply.GetResults(), func(result *milvuspb.AnalyzerResult) record {
		return record{"tokens": convert(result.Tokens, func(t *milvuspb.AnalyzerToken) token {
			return token{t.Token, t.StartOffset, t.EndOffset, t.Position, t.Hash}
		})}
	})}}, err
}
