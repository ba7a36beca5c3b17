package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// searchTimeout ends a search whose page is left open.
const searchTimeout = 30 * time.Second

type found struct {
	Hits         []hit   `json:"hits"`
	Milliseconds float64 `json:"milliseconds"`
}

type hit struct {
	Key    string  `json:"key"` // as text, since JavaScript would round it
	Score  float32 `json:"score"`
	Fields string  `json:"fields"`
}

// search makes a strong search for the rows like a vector, or like the row with a key.
func (c *Console) search(ctx context.Context, name, like, where string) (found, error) {
	if c.gateway == nil {
		return found{}, errors.New("to search, open the console of a gateway")
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	if err := c.searches.Acquire(ctx, 0); err != nil {
		return found{}, err
	}
	defer c.searches.Release()
	def, err := c.gateway.Collection(ctx, name)
	if err != nil {
		return found{}, err
	}
	request := read.Request{
		Source:     read.Source{Metric: def.Metric},
		Collector:  read.Collector{Limit: 10},
		Projection: read.Projection{WantAttrs: true},
	}
	if request.Filter, err = filter.Parse(where, &def.Schema, nil); err != nil {
		return found{}, err
	}
	if !c.gateway.Allows(compat.Stamped) {
		request.Filter = request.Filter.Lenient()
	}
	if request.Vector, err = c.vector(ctx, def, strings.TrimSpace(like)); err != nil {
		return found{}, err
	}
	began := time.Now()
	hits, err := c.read(ctx, def, request)
	f := found{Hits: []hit{}, Milliseconds: time.Since(began).Seconds() * 1000}
	for _, h := range hits {
		f.Hits = append(f.Hits, hit{h.Key.String(), def.Metric.Score(h.Distance), fields(&def.Schema, h.Attrs)})
	}
	return f, err
}

func (c *Console) read(ctx context.Context, def *catalog.Collection, request read.Request) ([]read.Hit, error) {
	request.Filter = request.Filter.And(def.Visible(c.gateway.ExpiryTime(def)))
	answer, err := c.gateway.Read(ctx, def.ID, gateway.Query{Requests: []read.Request{request}})
	if err != nil {
		return nil, err
	}
	return answer.Results[0].Hits, nil
}

// vector returns the vector that like spells out, or that of the row it names,
// or else that of the first row.
func (c *Console) vector(ctx context.Context, def *catalog.Collection, like string) (vec []float32, err error) {
	if strings.HasPrefix(like, "[") {
		if json.Unmarshal([]byte(like), &vec) != nil || len(vec) != def.Schema.Dim {
			return nil, fmt.Errorf("a vector is a list of %d numbers", def.Schema.Dim)
		}
		return vec, schema.CheckVector(vec)
	}
	var byKey *filter.Expr
	if like != "" {
		if def.Schema.Key.Type == schema.String {
			like = strconv.Quote(like)
		}
		byKey, err = filter.Parse(def.Schema.Key.Name+" == "+like, &def.Schema, nil)
	}
	if err != nil {
		return nil, errors.New("give a row's key, or a vector in brackets")
	}
	rows, err := c.read(ctx, def, read.Request{
		Source:     read.Source{From: read.AllRows},
		Filter:     byKey,
		Collector:  read.Collector{Limit: 1},
		Projection: read.Projection{WantVector: true},
	})
	if len(rows) == 0 {
		return nil, errors.Join(errors.New("there is no such row"), err)
	}
	return rows[0].Vector, nil
}

// fields shows a row's attributes as text.
func fields(s *schema.Schema, attrs []byte) string {
	var shown []string
	for i, field := range s.Attrs {
		if v := field.Filled(schema.Attr(attrs, i)); !v.Null() && !field.Hidden() {
			shown = append(shown, strings.TrimPrefix(fmt.Sprintf("%s: %.200s", field.Name, spell(v, field.Type, s)), schema.DynamicField+": "))
		}
	}
	return strings.Join(shown, ", ")
}

func spell(v schema.Value, t schema.Type, s *schema.Schema) string {
	switch t {
	case schema.Bool:
		return fmt.Sprint(v.Int != 0)
	case schema.Float, schema.Double:
		return fmt.Sprintf("%.7g", v.Float)
	case schema.String, schema.JSON:
		return string(v.Bytes)
	case schema.Timestamp:
		return string(schema.FormatTimestamp(v, s.Zone()))
	case schema.Geometry:
		return string(geo.Format(v.Bytes))
	case schema.Array:
		var elements []string
		for element := range v.Elements() {
			elements = append(elements, spell(element, element.Type, s))
		}
		return "[" + strings.Join(elements, ", ") + "]"
	}
	return fmt.Sprint(v.Int)
}
