package milvus

import (
	"context"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// maxAggregates bounds the columns of a query for aggregates, and so its memory.
const maxAggregates = 64

var aggregateCall = regexp.MustCompile(`^\s*(\w+)\s*\(\s*(.*?)\s*\)\s*$`)

var aggregateFunctions = map[string]read.Function{"count": read.CountValues, "min": read.Min, "max": read.Max, "sum": read.Sum, "avg": read.Average}

func isAggregate(name string) bool {
	return strings.Contains(name, "(") && aggregateCall.MatchString(name)
}

// aggregation is a query for aggregates, perhaps by group.
type aggregation struct {
	*collection
	facets             read.Facets
	table              read.Table
	groups, summarised []string // the names of facets.By and facets.Of
}

func (c *collection) aggregation(outputs []string, o options) (*aggregation, error) {
	switch {
	case len(outputs) > maxAggregates:
		return nil, invalid("a query for aggregates has %d output fields, over the limit of %d", len(outputs), maxAggregates)
	case len(o.groupBy) == 0 && (o.offset != 0 || o.limit != unset && slices.ContainsFunc(outputs, isCount)):
		return nil, invalid("without group_by_fields, %s cannot have a limit, and no aggregate an offset", countField)
	}
	a := &aggregation{collection: c, groups: o.groupBy}
	for _, name := range o.groupBy {
		f, err := c.scalar("group_by_fields", name)
		if err != nil {
			return nil, err
		}
		a.facets.By = append(a.facets.By, f)
	}
	for _, name := range outputs {
		column, err := a.column(name)
		if err != nil {
			return nil, err
		}
		a.table.Columns = append(a.table.Columns, column)
	}
	for _, item := range o.orderBy {
		name, direction, err := parseSortItem(item)
		if err != nil {
			return nil, err
		}
		column, err := a.column(name)
		if err != nil {
			return nil, err
		}
		a.table.Order = append(a.table.Order, read.SortColumn{Column: column, Direction: direction})
	}
	return a, nil
}

// column reads a name such as "seller" or "sum(price)", and adds to the facets what it needs.
func (a *aggregation) column(name string) (read.Column, error) {
	if i := slices.Index(a.groups, name); i >= 0 {
		return read.Column{Function: read.GroupValue, Field: i}, nil
	}
	call := aggregateCall.FindStringSubmatch(name)
	if call == nil {
		return read.Column{}, invalid("%.80q is neither in group_by_fields nor an aggregate, such as %s", name, countField)
	}
	function, known := aggregateFunctions[strings.ToLower(call[1])]
	if !known {
		return read.Column{}, unsupported("the aggregate %.40q; there are count, min, max, sum and avg", call[1])
	}
	if function == read.CountValues && call[2] == "*" {
		return read.Column{Function: read.CountRows}, nil
	}
	f, err := a.scalar(name, call[2])
	if err != nil {
		return read.Column{}, err
	}
	if function >= read.Sum && f.Type.Family() != schema.Double && f.Type != schema.JSON {
		return read.Column{}, invalid("%.80s needs a number, and the field is a %v", name, f.Type)
	}
	if !slices.Contains(a.summarised, call[2]) {
		a.summarised, a.facets.Of = append(a.summarised, call[2]), append(a.facets.Of, f)
	}
	return read.Column{Function: function, Field: slices.Index(a.summarised, call[2])}, nil
}

// aggregate answers a query for aggregates. One that names no output fields lists its groups.
func (s *server) aggregate(ctx context.Context, c *collection, q gateway.Query, which *filter.Expr, outputs []string, o options) (*milvuspb.QueryResults, error) {
	if len(outputs) == 0 {
		outputs = o.groupBy
	}
	outputs = convert(outputs, strings.TrimSpace)
	a, err := c.aggregation(outputs, o)
	if err != nil {
		return nil, err
	}
	request := read.Count(which)
	if len(a.facets.By)+len(a.facets.Of) > 0 {
		request.Collector = read.Collector{Facets: &a.facets}
	}
	q.Requests = []read.Request{request}
	answer, err := s.read(ctx, c, q)
	if err != nil {
		return nil, err
	}
	if o.limit == unset {
		o.limit = read.MaxBuckets
	}
	rows, err := a.table.Rows(&a.facets, answer.Results[0], int(o.offset), int(o.limit))
	if err != nil {
		return nil, err
	}
	builder := &replyBuilder{schema: &c.Schema}
	if err := builder.charge(ctx, int64(len(rows)*len(outputs))*filter.ValueBytes); err != nil {
		return nil, err
	}
	reply := &milvuspb.QueryResults{Status: answered(answer.Token), CollectionName: c.Name, SessionTs: uint64(answer.Snapshot), OutputFields: outputs}
	for i, column := range a.table.Columns {
		data, err := computedColumn(ctx, builder, outputs[i], column.Type(&a.facets), convert(rows, func(row []schema.Value) schema.Value { return row[i] }))
		if err != nil {
			return nil, err
		}
		reply.FieldsData = append(reply.FieldsData, data)
	}
	return reply, nil
}

// computedColumn returns a column of values that are not simply a field's.
func computedColumn(ctx context.Context, reply *replyBuilder, name string, t schema.Type, values []schema.Value) (*schemapb.FieldData, error) {
	data, err := reply.scalars(ctx, &schema.Field{Type: t}, len(values), func(i int) (schema.Value, error) {
		if t == schema.JSON {
			return scalarAsJSON(values[i])
		}
		return values[i], nil
	})
	if err != nil {
		return nil, err
	}
	data.FieldName, data.Type = name, schemapb.DataType(schemapb.DataType_value[t.String()])
	return data, nil
}

// scalarAsJSON turns what was found at a path back into JSON.
func scalarAsJSON(v schema.Value) (schema.Value, error) {
	var scalar any = v.Float
	switch {
	case v.Null():
		return v, nil
	case v.Type == schema.Bool:
		scalar = v.Int != 0
	case v.Type == schema.Int64:
		scalar = v.Int
	case v.Type == schema.String:
		scalar = string(v.Bytes)
	case len(v.Bytes) > 0:
		return jsonValue(v.Bytes), nil
	case math.Abs(v.Float) >= 1<<63: // Without an exponent, its rounded digits would be read as an exact integer.
		scalar = json.Number(strconv.FormatFloat(v.Float, 'e', -1, 64))
	}
	text, err := json.Marshal(scalar)
	if err != nil {
		return v, invalid("a row's JSON has a number that does not fit in 64 bits")
	}
	return jsonValue(text), nil
}
