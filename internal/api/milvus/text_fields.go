package milvus

import (
	"cmp"
	"context"
	"hash/crc32"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file defines analysed fields and BM25 functions, and serves RunAnalyzer.

// textParams are the parameters that only a VarChar can have.
var textParams = []string{"enable_analyzer", "enable_match", "analyzer_params"}

// defineText sets a field's Analyzer and Match.
func defineText(field *schema.Field, declared *schemapb.FieldSchema) (err error) {
	analysed, params := false, analysis.Standard
	for _, pair := range declared.TypeParams {
		if isOff(pair.Value) {
			continue
		}
		switch p := (param{pair.Key, pair.Value}); p.key {
		case "enable_analyzer":
			analysed, err = p.boolean()
		case "enable_match":
			field.Match, err = p.boolean()
		case "analyzer_params":
			params = p.value
		}
		if err != nil {
			return err
		}
	}
	switch {
	case !analysed && (field.Match || params != analysis.Standard):
		return invalid("field %.80q needs enable_analyzer, since it has enable_match or analyzer_params", field.Name)
	case !analysed:
		return nil
	case field.Type != schema.String:
		return invalid("field %.80q has enable_analyzer, but is not a VarChar", field.Name)
	case declared.IsPrimaryKey && field.Match:
		return unsupported("enable_match on the primary key")
	}
	field.Analyzer = params
	_, err = analysis.Parse(params)
	return err
}

// defineFunctions marks the output of each of a schema's functions.
func defineFunctions(s *schema.Schema, declared *schemapb.CollectionSchema) error {
	names := map[string]bool{}
	for i, function := range declared.Functions {
		if err := cmp.Or(schema.CheckName("function", function.Name), checkKnown(function), defineBM25(s, function)); err != nil {
			return err
		}
		if names[function.Name] {
			return invalid("duplicate function name %q", function.Name)
		}
		names[function.Name], function.Id = true, int64(schema.FirstFieldID)+int64(i)
	}
	for _, f := range declared.Fields {
		attr := s.Attr(f.Name)
		f.IsFunctionOutput = attr >= 0 && s.Attrs[attr].Computed()
	}
	return nil
}

func defineBM25(s *schema.Schema, function *schemapb.FunctionSchema) error {
	switch {
	case function.Type != schemapb.FunctionType_BM25:
		return unsupported("a function in a schema of the type %v, or any but BM25,", function.Type)
	case len(function.InputFieldNames) != 1 || len(function.OutputFieldNames) != 1 || len(function.Params) > 0:
		return invalid("BM25 function %.80q needs one input field, one output field and no parameters", function.Name)
	}
	in, out := s.Attr(function.InputFieldNames[0]), s.Attr(function.OutputFieldNames[0])
	switch {
	case in < 0 || s.Attrs[in].Analyzer == "":
		return invalid("the input of BM25 function %.80q must be a VarChar field, other than the key, that has enable_analyzer", function.Name)
	case out < 0 || s.Attrs[out].Type != schema.Sparse || s.Attrs[out].Nullable:
		return invalid("the output of BM25 function %.80q must be a SparseFloatVector field of its own that is not nullable", function.Name)
	}
	input, output := &s.Attrs[in], &s.Attrs[out]
	output.BM25Of, output.Nullable = input.Name, true
	function.InputFieldIds, function.OutputFieldIds = []int64{int64(input.ID)}, []int64{int64(output.ID)}
	return nil
}

const (
	// maxAnalysedBytes bounds the texts of one RunAnalyzer, counting a byte more for each.
	maxAnalysedBytes = 1 << 20
	// tokenBytesPerByte is the most memory that the reply takes for a byte of text.
	tokenBytesPerByte = 80
)

func (s *server) runAnalyzer(ctx context.Context, r *milvuspb.RunAnalyzerRequest) (*milvuspb.RunAnalyzerResponse, error) {
	analyzer, err := s.analyzerFor(ctx, r)
	if err != nil {
		return nil, err
	}
	size := 0
	for i, text := range r.Placeholder {
		size += 1 + len(text)
		if size > maxAnalysedBytes || len(text) > schema.MaxString || !utf8.Valid(text) {
			return nil, invalid("text %d: each must be UTF-8 of at most %d bytes, and all together at most %d", i, schema.MaxString, maxAnalysedBytes)
		}
	}
	if err := ops.From(ctx).ReserveResult(tokenBytesPerByte * int64(size)); err != nil {
		return nil, err
	}
	reply := &milvuspb.RunAnalyzerResponse{Status: success}
	for _, text := range r.Placeholder {
		if err := checkStillWanted(ctx); err != nil {
			return nil, err
		}
		result := &milvuspb.AnalyzerResult{}
		for token := range analyzer.Tokens(text) {
			shown := &milvuspb.AnalyzerToken{Token: token.Term}
			if r.WithDetail {
				shown.StartOffset, shown.EndOffset = int64(token.Start), int64(token.End)
				shown.Position, shown.PositionLength = int64(token.Position), 1
			}
			if r.WithHash {
				shown.Hash = crc32.ChecksumIEEE([]byte(token.Term))
			}
			result.Tokens = append(result.Tokens, shown)
		}
		reply.Results = append(reply.Results, result)
	}
	return reply, nil
}

func (s *server) analyzerFor(ctx context.Context, r *milvuspb.RunAnalyzerRequest) (*analysis.Analyzer, error) {
	params := cmp.Or(r.AnalyzerParams, analysis.Standard)
	switch {
	case len(r.AnalyzerNames) > 0:
		return nil, unsupported("a field with several analyzers (analyzer_names)")
	case r.CollectionName == "" && r.FieldName == "":
		return analysis.Parse(params)
	case params != analysis.Standard:
		return nil, invalid("give either analyzer_params, or a collection and a field")
	}
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	f := c.field(r.FieldName)
	if f == nil || f.Analyzer == "" {
		return nil, invalid("collection %q has no field %.80q with enable_analyzer", c.Name, r.FieldName)
	}
	return analysis.Parse(f.Analyzer)
}
