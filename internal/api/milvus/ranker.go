package milvus

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/fusion"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// rankerParams are those of one ranker. Each is taken out as it is read, so that any left over can be refused.
type rankerParams struct {
	values map[string]string
	err    error // the first
}

func (p *rankerParams) take(key, fallback string) param {
	value := cmp.Or(p.values[key], fallback)
	delete(p.values, key)
	return param{key, value}
}

func (p *rankerParams) number(key, fallback string, least, most float64) float64 {
	x, err := p.take(key, fallback).number(least, most)
	p.err = cmp.Or(p.err, err)
	return x
}

func (p *rankerParams) boolean(key, fallback string) bool {
	b, err := p.take(key, fallback).boolean()
	p.err = cmp.Or(p.err, err)
	return b
}

// choice returns the position of a parameter's value among some names.
func (p *rankerParams) choice(key, fallback string, names []string) int {
	value := p.take(key, fallback).value
	i := slices.Index(names, strings.ToLower(value))
	if i < 0 {
		p.fail("the ranker's %s must be one of %s, not %.40q", key, strings.Join(names, ", "), value)
	}
	return max(i, 0)
}

func (p *rankerParams) fail(format string, args ...any) {
	p.err = cmp.Or(p.err, invalid(format, args...))
}

var (
	combineNames = []string{fusion.Max: "max", fusion.Sum: "sum", fusion.Average: "avg"}
	curveNames   = []string{fusion.Gauss: "gauss", fusion.Exponential: "exp", fusion.Linear: "linear"}
)

// maxRankConstant is the limit on the k of reciprocal rank fusion, as in Milvus.
const maxRankConstant = 16384

// functionRanker returns the ranker that a request has as a function, for so many branches.
func (c *collection) functionRanker(score *schemapb.FunctionScore, branches int) (*fusion.Ranker, error) {
	function := score.Functions[0]
	if len(score.Functions) > 1 || len(score.Params) > 0 {
		return nil, unsupported("reranking or boosting by several functions")
	}
	if function.Type != schemapb.FunctionType_Rerank || len(function.OutputFieldNames) > 0 {
		return nil, invalid("ranker %.80q must be a function of the type Rerank, with no output field", function.Name)
	}
	p := &rankerParams{values: map[string]string{}}
	for _, pair := range function.Params {
		p.values[strings.ToLower(pair.Key)] = pair.Value
	}
	return c.ranker(p.take("reranker", "").value, p, function.InputFieldNames, branches)
}

// ranker returns the ranker with a name.
func (c *collection) ranker(name string, p *rankerParams, inputs []string, branches int) (*fusion.Ranker, error) {
	r := &fusion.Ranker{Branches: fusion.Sum}
	switch strings.ToLower(name) {
	case "rrf":
		r.K = p.number("k", "60", 0, maxRankConstant)
		if r.K == 0 || r.K == maxRankConstant {
			p.fail("the ranker's k must be over 0 and under %d", maxRankConstant)
		}
	case "weighted":
		r.Weights, r.Normalize = p.weights(branches), p.boolean("norm_score", "false")
	case "decay":
		r.Decay, r.Normalize = c.decay(p, inputs), p.boolean("norm_score", "false")
		r.Branches = fusion.Combine(p.choice("score_mode", "max", combineNames))
	case "boost", "model":
		return nil, unsupported("reranking or boosting by the ranker %q, or any but rrf, weighted and decay,", name)
	default:
		return nil, invalid("the ranker must be rrf, weighted or decay, not %.40q", name)
	}
	if r.Decay == nil && len(inputs) > 0 {
		p.fail("the ranker %s takes no input field", name)
	}
	if len(p.values) > 0 {
		p.fail("the ranker %s has no parameter %.40q", name, slices.Min(slices.Collect(maps.Keys(p.values))))
	}
	return r, p.err
}

func (p *rankerParams) weights(branches int) (weights []float64) {
	text := p.take("weights", "").value
	valid := len(text) <= maxParams && !strings.Contains(text, "null") && json.Unmarshal([]byte(text), &weights) == nil
	if len(weights) > branches && slices.Min(weights) == 1 && slices.Max(weights) == 1 {
		weights = weights[:branches] // langchain-milvus 0.4.0 adds to its default weights with every BM25 search.
	}
	if !valid || len(weights) != branches || slices.Min(weights) < 0 || slices.Max(weights) > 1 {
		p.fail("the ranker's weights must list a number from 0 to 1 for each of the %d searches, not %.80q", branches, text)
	}
	return weights
}

// decay reads a decay ranker. Its distances are in seconds for a Timestamptz, in metres for a Geometry, and otherwise in the field's own unit.
func (c *collection) decay(p *rankerParams, inputs []string) *fusion.Decay {
	const most = math.MaxFloat64
	d := &fusion.Decay{
		Curve: fusion.Curve(p.choice("function", "", curveNames)), AtScale: p.number("decay", "0.5", 0, 1),
		Offset: p.number("offset", "0", 0, most), Scale: p.number("scale", "", 0, most),
	}
	if d.Scale == 0 || d.AtScale == 0 || d.AtScale == 1 {
		p.fail("a decay ranker needs a scale over 0, and a decay over 0 and under 1")
	}
	if len(inputs) != 1 || c.field(inputs[0]) == nil {
		p.fail("a decay ranker needs one of the schema's fields as its input, not %.80q", inputs[:min(len(inputs), 4)])
		return d
	}
	f := c.field(inputs[0])
	scalar, _ := filter.ParseField(f.Name, &c.Schema) // It fails only for types that do not use it below.
	switch f.Type.Family() {
	case schema.Double:
		d.Distance = fusion.FromNumber(scalar, p.number("origin", "", -most, most), 1)
	case schema.Timestamp:
		origin, err := schema.ParseTimestamp(p.take("origin", "").value, c.Schema.Zone())
		if err != nil {
			p.fail("the ranker's origin: %v", err)
		}
		d.Distance = fusion.FromNumber(scalar, float64(origin.Int), float64(time.Second/time.Microsecond))
	case schema.Geometry:
		origin, _ := schema.ParseGeometry(p.take("origin", "").value)
		x, y, isPoint := geo.Point(origin.Bytes)
		if !isPoint {
			p.fail("the ranker's origin must be a point, such as POINT (-0.12 51.5)")
		}
		d.Distance = fusion.FromPoint(f.attr, x, y)
	default:
		p.fail("a decay ranker needs a number, a Timestamptz or a Geometry, and field %q has type %v", f.Name, f.dataType)
	}
	return d
}
