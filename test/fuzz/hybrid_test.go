package fuzz

import (
	"context"
	bytesorder "encoding/binary" // The package has a flag named binary.
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// This file has analysed text, further vectors, and the searches of those. A collection has all of these fields or none.
const (
	textField   = "text" // also among spec.fields
	wordsField  = "words"
	sparseField = "sparse"
	secondField = "second"
	secondDim   = 3
)

type sparse = map[uint32]float32

var furtherFields = []field{
	{name: wordsField, kind: schemapb.DataType_SparseFloatVector},
	{name: sparseField, kind: schemapb.DataType_SparseFloatVector, nullable: true},
	{name: secondField, kind: schemapb.DataType_FloatVector, nullable: true},
}

// randomTerm draws a number by Zipf's law.
func randomTerm(r *rand.Rand) uint32 { return uint32(math.Pow(300, r.Float64())) }

func randomText(r *rand.Rand, words int) (text string) {
	for range words {
		text += fmt.Sprint(pick(r, "é", "É"), randomTerm(r), pick(r, " ", " ", ", ", "-"))
	}
	return text
}

func termsOf(text any) []string {
	s, _ := text.(string)
	return strings.FieldsFunc(strings.ToLower(s), func(c rune) bool { return strings.ContainsRune(" ,-", c) })
}

func randomSparse(r *rand.Rand) sparse {
	v := sparse{}
	for range r.IntN(6) {
		v[randomTerm(r)*1_000_003] = float32(r.IntN(20)) / 3
	}
	return v
}

// addFurther gives a row most of the fields above.
func addFurther(r *rand.Rand, row object) {
	row[textField], row[sparseField], row[secondField] = randomText(r, r.IntN(9)), randomSparse(r), gaussian(r, make([]float32, secondDim), 1)
	delete(row, pick(r, textField, sparseField, secondField, "", "", ""))
}

func furtherColumns(rows []object) []*schemapb.FieldData {
	var floats []float32
	contents := &schemapb.SparseFloatArray{}
	for _, row := range rows {
		second, _ := row[secondField].([]float32)
		floats = append(floats, second...)
		if v, ok := row[sparseField].(sparse); ok {
			var packed []byte
			for index, weight := range v {
				packed = bytesorder.LittleEndian.AppendUint64(packed, uint64(index)|uint64(math.Float32bits(weight))<<32)
			}
			contents.Contents = append(contents.Contents, packed)
		}
	}
	vectors := map[string]*schemapb.VectorField{
		sparseField: {Data: &schemapb.VectorField_SparseFloatVector{SparseFloatVector: contents}},
		secondField: packVectors(schemapb.DataType_FloatVector, secondDim, floats),
	}
	return convert(furtherFields[1:], func(f field) *schemapb.FieldData {
		valid := convert(rows, func(row object) bool { return row[f.name] != nil })
		return &schemapb.FieldData{FieldName: f.name, Type: f.kind, ValidData: valid, Field: &schemapb.FieldData_Vectors{Vectors: vectors[f.name]}}
	})
}

func unpackSparse(packed []byte) any {
	v := sparse{}
	for element := range slices.Chunk(packed, 8) {
		v[bytesorder.LittleEndian.Uint32(element)] = math.Float32frombits(bytesorder.LittleEndian.Uint32(element[4:]))
	}
	return v
}

// withNulls gives each null of a column of vectors a place.
func withNulls(values []any, column *schemapb.FieldData) []any {
	if column.GetVectors() == nil {
		return values
	}
	var all []any
	for _, valid := range column.ValidData {
		if !valid {
			all = append(all, nil)
		} else if len(values) > 0 {
			all, values = append(all, values[0]), values[1:]
		}
	}
	return append(all, values...)
}

func (b *filterBuilder) onText(o operand) condition {
	query := randomText(b.Rand, pick(b.Rand, 0, 1, 1, 2, 2, 4))
	words, least := termsOf(query), pick(b.Rand, 1, 1, 2)
	if oneIn(b.Rand, 3) {
		spaced := func(words []string) string { return " " + strings.Join(words, " ") + " " }
		return o.where(fmt.Sprintf("PHRASE_MATCH(%s, %s)", o.text, b.literal(query)), func(v any) bool {
			return len(words) > 0 && strings.Contains(spaced(termsOf(v)), spaced(words))
		})
	}
	words = slices.Compact(slices.Sorted(slices.Values(words)))
	return o.where(fmt.Sprintf("text_match(%s, %s, minimum_should_match=%d)", o.text, b.literal(query), least), func(v any) bool {
		has := termsOf(v)
		return len(slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !slices.Contains(has, word) })) >= least
	})
}

// branch is a field, and what it is searched for.
type branch struct {
	field  string
	query  any
	weight float64 // in a hybrid search
}

// furtherSearch searches one of the fields above, or fuses several by their weights. Each branch of a
// hybrid search brings every row that it scores, so that a row's fused score depends on no rank.
func (c *caller) furtherSearch() error {
	if !c.model.spec.further {
		return nil
	}
	s := c.randomSearch()
	s.vectors, s.exact, s.params["exact"] = s.vectors[:1], true, true
	s.branches = []branch{
		{wordsField, randomText(c.Rand, 1+c.IntN(4)), 0.5}, {sparseField, randomSparse(c.Rand), 0.125},
		{secondField, gaussian(c.Rand, make([]float32, secondDim), 1), 1},
	}
	c.Shuffle(len(s.branches), reflect.Swapper(s.branches))
	if c.background || len(c.model.rows) > maxLimit/2 || oneIn(c.Rand, 2) {
		s.branches = s.branches[:1]
		s.params["exact"] = oneIn(c.Rand, 2)
		s.exact = s.params["exact"] == true || s.branches[0].field != secondField
	}
	c.runSearch(s)
	return nil
}

func (b branch) aim(request *milvuspb.SearchRequest) {
	value := &commonpb.PlaceholderValue{}
	switch query := b.query.(type) {
	case string:
		value.Type, value.Values = commonpb.PlaceholderType_VarChar, [][]byte{[]byte(query)}
	case sparse:
		value.Type = commonpb.PlaceholderType_SparseFloatVector
		value.Values = furtherColumns([]object{{sparseField: query}})[0].GetVectors().GetSparseFloatVector().Contents
	case []float32:
		value.Type, value.Values = commonpb.PlaceholderType_FloatVector, [][]byte{codec.FloatBytes(query)}
	}
	group, _ := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{value}})
	request.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}
	request.SearchParams = append(request.SearchParams, pairs(object{"anns_field": b.field})...)
}

// sendFurther sends a search of a collection that has further fields, given the request for its first vector.
func (s search) sendFurther(ctx context.Context, api stub, r *milvuspb.SearchRequest) (*milvuspb.SearchResults, error) {
	switch len(s.branches) {
	case 0:
		r.SearchParams = append(r.SearchParams, pairs(object{"anns_field": vectorField})...)
		return api.Search(ctx, r)
	case 1:
		s.branches[0].aim(r)
		return api.Search(ctx, r)
	}
	ranker := pairs(object{"reranker": "weighted", "weights": string(encodeJSON(s.weights()))})
	params := maps.Clone(s.params)
	params["limit"], params["offset"] = s.limit, s.offset
	return api.HybridSearch(ctx, &milvuspb.HybridSearchRequest{
		CollectionName: r.CollectionName, OutputFields: r.OutputFields, RankParams: pairs(params),
		ConsistencyLevel: r.ConsistencyLevel, UseDefaultConsistency: r.UseDefaultConsistency, GuaranteeTimestamp: r.GuaranteeTimestamp,
		FunctionScore: &schemapb.FunctionScore{Functions: []*schemapb.FunctionSchema{{Type: schemapb.FunctionType_Rerank, Params: ranker}}},
		Requests: convert(s.branches, func(b branch) *milvuspb.SearchRequest {
			one := &milvuspb.SearchRequest{Dsl: r.Dsl, ExprTemplateValues: r.ExprTemplateValues, SearchParams: pairs(object{"topk": maxLimit})}
			b.aim(one)
			return one
		}),
	})
}

func (s search) weights() []float64 {
	return convert(s.branches, func(b branch) float64 { return b.weight })
}

// restFurther is sendFurther for REST.
func (s search) restFurther(k *call) {
	switch len(s.branches) {
	case 0:
		k.body["annsField"] = vectorField
	case 1:
		k.body["annsField"], k.body["data"] = s.branches[0].field, []any{s.branches[0].query}
	default:
		shared := object{"limit": maxLimit}
		for _, name := range []string{"filter", "exprParams", "searchParams", "data"} {
			shared[name] = k.body[name]
			delete(k.body, name)
		}
		k.route, k.body["rerank"] = "entities/hybrid_search", object{"strategy": "weighted", "params": object{"weights": s.weights(), "norm_score": false}}
		k.body["search"] = convert(s.branches, func(b branch) object {
			one := maps.Clone(shared)
			one["annsField"], one["data"] = b.field, []any{b.query}
			return one
		})
	}
}

// interval is the least and the greatest that a figure can be.
type interval [2]float64

// count adds what a key contributes to a sum over the rows, given what each version of it does.
func (sum *interval) count(c candidate, of func(terms []string) float64) {
	values := convert(c.versions, func(v *version) float64 { return of(termsOf(v.row[textField])) })
	if !c.certain {
		values = append(values, 0)
	}
	sum[0], sum[1] = sum[0]+slices.Min(values), sum[1]+slices.Max(values)
}

func occurrences(terms []string, word string) (n float64) {
	for _, term := range terms {
		if term == word {
			n++
		}
	}
	return n
}

// bm25 returns bounds on a row's score. The statistics are those of the snapshot, which may
// still count rows that later deletes hide. The bounds meet if no write raced the read.
func (m *model) bm25(w window, query string) func(row object) interval {
	w.deletesFrom = min(w.deletesFrom, w.from)
	var texts, tokens interval
	words := termsOf(query)
	having := make([]interval, len(words))
	for _, c := range m.candidates(w, filter{}) {
		texts.count(c, func(terms []string) float64 { return float64(min(len(terms), 1)) })
		tokens.count(c, func(terms []string) float64 { return float64(len(terms)) })
		for i, word := range words {
			having[i].count(c, func(terms []string) float64 { return min(occurrences(terms, word), 1) })
		}
	}
	return func(row object) (score interval) {
		terms := termsOf(row[textField])
		for i, word := range words {
			tf := occurrences(terms, word)
			for end := range score {
				idf := max(math.Log((texts[end]+1)/(having[i][1-end]+0.5)), 0)
				average := max(tokens[end]/max(texts[1-end], 1), 1)
				score[end] += idf * tf * 2.2 / (tf + 1.2*(0.25+0.75*float64(len(terms))/average))
			}
		}
		return score
	}
}

// scorer returns bounds on a row's score in a search that has branches, and whether any of them finds the row.
func (m *model) scorer(w window, s search) func(row object) (interval, bool) {
	var bm25 func(object) interval
	if i := slices.IndexFunc(s.branches, func(b branch) bool { return b.field == wordsField }); i >= 0 {
		bm25 = m.bm25(w, s.branches[i].query.(string))
	}
	return func(row object) (total interval, found bool) {
		for _, b := range s.branches {
			var score interval
			switch stored := row[b.field].(type) {
			case sparse:
				for index, weight := range b.query.(sparse) {
					score[0] += float64(weight) * float64(stored[index])
				}
				score[1] = score[0]
			case []float32:
				score[0], found = localtest.Score("L2", b.query.([]float32), stored), true
				if len(s.branches) > 1 {
					score[0] = 1 - 2*math.Atan(score[0])/math.Pi
				}
				score[1] = score[0]
			}
			if b.field == wordsField {
				score = bm25(row)
			}
			if len(s.branches) == 1 {
				b.weight = 1
			}
			total, found = interval{total[0] + b.weight*score[0], total[1] + b.weight*score[1]}, found || score[1] > 0
		}
		return total, found
	}
}

// scoreBranches sets s.bounds. It returns the candidates that the branches can find, and a metric that orders their scores.
func (m *model) scoreBranches(w window, s *search, all []candidate) (found []candidate, metric string) {
	score, metric := m.scorer(w, *s), "IP"
	if len(s.branches) == 1 && s.branches[0].field == secondField {
		metric = "L2"
	}
	s.bounds = func(v *version) (least, greatest float64) {
		scores, _ := score(v.row)
		a, b := distance(metric, scores[0]*(1-1e-4)), distance(metric, scores[1]*(1+1e-4))
		return min(a, b), max(a, b)
	}
	for _, c := range all {
		scored := slices.DeleteFunc(slices.Clone(c.versions), func(v *version) bool {
			_, ok := score(v.row)
			return !ok
		})
		if len(scored) > 0 {
			found = append(found, candidate{c.key, scored, c.certain && len(scored) == len(c.versions)})
		}
	}
	return found, metric
}
