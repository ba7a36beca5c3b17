package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// The attributes of a row. Each is spread evenly over the integers below attributeRange.
const (
	price    = iota // has nothing to do with the vector
	category        // the vector's cluster
	style           // where the vector lies along one direction

	attributeRange = 1_000_000
	// styleSample is how many rows show how the styles are spread.
	styleSample = 100_000
)

var (
	standardAttributes = []string{price: "price", category: "category", style: "style"}
	marketAttributes   = []string{workload.Price: "price", workload.Category: "category", workload.Seller: "seller", workload.Product: "product"}
)

// attributeNames returns the names of the rows' attributes, in the order of workload.Fields.
func (c Catalogue) attributeNames() []string {
	switch {
	case c.Marketplace:
		return marketAttributes
	case c.Attributes:
		return standardAttributes
	}
	return nil
}

// filterKinds gives the attribute that each kind of Filter tests.
var filterKinds = map[string]int{"price": price, "own": category, "other": category, "opposite": style}

// Filter is a family of filters, of which each query draws its own. The zero value is none.
type Filter struct {
	// Kind is "price" for a range that is unrelated to the vectors, "own" for the
	// query's category and others, "other" for any categories but that one, or
	// "opposite" for the side of the space that is farthest from the query.
	Kind string `json:"kind"`
	// Share is the fraction of the rows that pass.
	Share float64 `json:"share"`
}

// ParseFilter reads "none", or a kind and a share, such as "price:0.01".
func ParseFilter(text string) (Filter, error) {
	if text == "none" {
		return Filter{}, nil
	}
	kind, number, _ := strings.Cut(text, ":")
	share, err := strconv.ParseFloat(number, 64)
	if _, known := filterKinds[kind]; !known || err != nil || !(share > 0 && share <= 0.5) {
		return Filter{}, fmt.Errorf("the filter %q is not price, own, other or opposite, a colon, and a share up to 0.5", text)
	}
	return Filter{kind, share}, nil
}

// attributes works out a part's attributes, which like its vectors are never stored.
type attributes struct {
	part       Part
	names      []string
	market     *workload.Market // if set, it decides the attributes, and the rest is unused
	seed       uint64
	categories workload.Categorised
	direction  []float32
	styles     []float32 // a sample, in order
}

// newAttributes returns nil for a catalogue that has none.
func newAttributes(c Catalogue, source workload.Source, part Part) (*attributes, error) {
	market, ok := source.(*workload.Market)
	if ok {
		return &attributes{part: part, names: c.attributeNames(), market: market}, nil
	}
	if !c.Attributes {
		return nil, nil
	}
	categories, ok := source.(workload.Categorised)
	if !ok {
		return nil, fmt.Errorf("filters need the synthetic data, not %s", c.File)
	}
	a := &attributes{part: part, names: c.attributeNames(), seed: c.Seed, categories: categories, direction: source.AppendRow(nil, 0)}
	for i, x := range source.AppendRow(nil, 1) {
		a.direction[i] -= x
	}
	var v []float32
	for n := range min(c.Rows, styleSample) {
		v = source.AppendRow(v[:0], uint64(n))
		a.styles = append(a.styles, vector.Dot(a.direction, v))
	}
	slices.Sort(a.styles)
	return a, nil
}

// of returns an attribute of row n, whose vector is v.
func (a *attributes) of(attribute int, n uint32, v []float32) int64 {
	switch global := a.part.global(uint64(n)); attribute {
	case price:
		return int64(rand.NewPCG(a.seed, global).Uint64() % attributeRange)
	case category:
		return int64(a.categories.RowCategory(global) * attributeRange)
	}
	rank, _ := slices.BinarySearch(a.styles, vector.Dot(a.direction, v))
	return int64(rank) * attributeRange / int64(len(a.styles)+1)
}

// fields returns all the attributes of row n, whose vector is v.
func (a *attributes) fields(n uint32, v []float32) workload.Fields {
	switch {
	case a == nil:
		return workload.Fields{}
	case a.market != nil:
		return a.market.Fields(a.part.global(uint64(n)))
	}
	return workload.Fields{price: a.of(price, n, v), category: a.of(category, n, v), style: a.of(style, n, v)}
}

// forQuery draws the filter of query n, whose vector is v.
func (a *attributes) forQuery(f Filter, n uint64, v []float32) workload.Predicate {
	if f.Kind == "" {
		return nil
	}
	global := a.part.global(n)
	u, own := rand.New(rand.NewPCG(^a.seed, global)).Float64(), a.categories.QueryCategory(global)
	start := u * (1 - f.Share)
	switch f.Kind {
	case "own":
		start = own - u*f.Share
	case "other": // from the half that the query is not in
		if start = u * (0.5 - f.Share); own < 0.5 {
			start += 0.5
		}
	case "opposite":
		if start = 0; a.of(style, 0, v) < attributeRange/2 {
			start = 1
		}
	}
	return f.from(int64(start * attributeRange))
}

// around returns a filter that row n passes.
func (a *attributes) around(f Filter, n uint32, v []float32) workload.Predicate {
	// A marketplace looks for half of its rows with a filter, and half without.
	if a != nil && a.market != nil && n%2 == 0 {
		return workload.Where(workload.Category, workload.Equal, a.fields(n, v)[workload.Category])
	}
	if f.Kind == "" {
		return nil
	}
	return f.from(a.of(filterKinds[f.Kind], n, v))
}

// from returns the range that begins at low, or as near to it as fits.
func (f Filter) from(low int64) workload.Predicate {
	width := max(1, int64(f.Share*attributeRange))
	low = max(0, min(low, attributeRange-width))
	return workload.Between(filterKinds[f.Kind], low, low+width)
}

// columns returns the attributes of some rows, whose vectors lie end to end.
func (a *attributes) columns(rows []uint32, vectors []float32) (columns []*schemapb.FieldData) {
	if a == nil {
		return nil
	}
	fields, dim := make([]workload.Fields, len(rows)), len(vectors)/len(rows)
	for i, n := range rows {
		fields[i] = a.fields(n, vectors[i*dim:][:dim])
	}
	for attribute, name := range a.names {
		values := make([]int64, len(rows))
		for i := range rows {
			values[i] = fields[i][attribute]
		}
		columns = append(columns, integers(name, values))
	}
	return columns
}

func integers(name string, values []int64) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: schemapb.DataType_Int64, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}}},
	}}
}

func (c Catalogue) attributeFields() (fields []*schemapb.FieldSchema) {
	for _, name := range c.attributeNames() {
		fields = append(fields, &schemapb.FieldSchema{Name: name, DataType: schemapb.DataType_Int64})
	}
	return fields
}
