package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// readTimeout ends a read whose page is left open.
	readTimeout = 30 * time.Second
	pageRows    = 25
	// maxCell is how many characters of a value are shown.
	maxCell = 500
)

// rowsQuery is what the row browser asks for.
type rowsQuery struct {
	collection, filter string
	// like, unless empty, is a key or a vector, and asks for the nearest rows. Otherwise rows come in the order of their keys.
	like string
	// after, unless nil, is the last key of the previous page.
	after *string
}

type rowsPage struct {
	Key          string   `json:"key"`
	Columns      []string `json:"columns"`
	Rows         []row    `json:"rows"`
	More         bool     `json:"more"`
	Milliseconds float64  `json:"milliseconds"`
}

// row has its values as text, since JavaScript would round large integers.
type row struct {
	Key    string            `json:"key"`
	Score  float32           `json:"score"`
	Values map[string]string `json:"values"`
}

// rows makes a strong read of one page.
func (c *Console) rows(ctx context.Context, q rowsQuery) (rowsPage, error) {
	if c.gateway == nil {
		return rowsPage{}, errors.New("to read rows, open the console of a gateway")
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := c.searches.Acquire(ctx, 0); err != nil {
		return rowsPage{}, err
	}
	defer c.searches.Release()
	def, err := c.gateway.Collection(ctx, q.collection)
	if err != nil {
		return rowsPage{}, err
	}
	request, err := c.request(ctx, def, q)
	if err != nil {
		return rowsPage{}, err
	}
	began := time.Now()
	hits, err := c.read(ctx, def, request)
	page := rowsPage{Key: def.Schema.Key.Name, Rows: []row{}, More: len(hits) > pageRows, Milliseconds: time.Since(began).Seconds() * 1000}
	for _, hit := range hits[:min(len(hits), pageRows)] {
		page.Rows = append(page.Rows, row{keyText(&def.Schema, hit.Key), def.Metric.Score(hit.Distance), values(&def.Schema, hit.Attrs)})
	}
	page.Columns = columns(&def.Schema, page.Rows)
	return page, err
}

func (c *Console) request(ctx context.Context, def *catalog.Collection, q rowsQuery) (request read.Request, _ error) {
	which, err := filter.Parse(q.filter, &def.Schema, nil)
	if err != nil {
		return request, err
	}
	switch {
	case q.like != "" && def.Schema.PlacedByKey():
		err = errors.New("the console can search only a collection that has a dense vector in every row")
	case q.like != "":
		request = read.Request{Source: read.Source{Metric: def.Metric}, Filter: which, Collector: read.Collector{Limit: pageRows}}
		request.Vector, err = c.vector(ctx, def, q.like)
	case q.after != nil:
		var last schema.Key
		last, err = parseKey(&def.Schema, *q.after)
		request = read.Scan(which.After(&def.Schema, last), pageRows+1)
	default:
		request = read.Scan(which, pageRows+1)
	}
	request.WantAttrs = true
	return request, err
}

func parseKey(s *schema.Schema, text string) (schema.Key, error) {
	if s.Key.Type == schema.String {
		return schema.Key{Str: text}, nil
	}
	n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return schema.Key{}, fmt.Errorf("%.40q is no key of this collection, whose keys are integers", text)
	}
	return schema.Key{Int: n}, nil
}

func keyText(s *schema.Schema, key schema.Key) string {
	if s.Key.Type == schema.String {
		return key.Str
	}
	return key.String()
}

func (c *Console) read(ctx context.Context, def *catalog.Collection, request read.Request) ([]read.Hit, error) {
	request.Filter = request.Filter.And(def.Visible(c.gateway.ExpiryTime(def)))
	if !c.gateway.Allows(compat.Stamped) {
		request.Filter = request.Filter.Lenient()
	}
	answer, err := c.gateway.Read(ctx, def.ID, gateway.Query{Requests: []read.Request{request}})
	if err != nil {
		return nil, err
	}
	return answer.Results[0].Hits, nil
}

// vector returns the vector that like spells out, or that of the row that it names.
func (c *Console) vector(ctx context.Context, def *catalog.Collection, like string) (vec []float32, _ error) {
	if json.Unmarshal([]byte(like), &vec) == nil && vec != nil {
		if len(vec) != def.Schema.Dim {
			return nil, fmt.Errorf("a vector is a list of %d numbers", def.Schema.Dim)
		}
		return vec, schema.CheckVector(vec)
	}
	key, err := parseKey(&def.Schema, like)
	if err != nil {
		return nil, err
	}
	request := read.Scan((*filter.Expr)(nil).Among(&def.Schema, []schema.Key{key}), 1)
	request.WantVector = true
	rows, err := c.read(ctx, def, request)
	if len(rows) == 0 {
		return nil, cmp.Or(err, errors.New("there is no such row"))
	}
	return rows[0].Vector, nil
}
