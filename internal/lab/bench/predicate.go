package bench

import (
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

var operatorSymbols = [...]string{
	workload.Equal: "==", workload.NotEqual: "!=", workload.AtLeast: ">=", workload.Below: "<", workload.In: "in",
}

// expression writes a filter in Milvus's syntax.
func (c Catalogue) expression(predicate workload.Predicate) string {
	var terms []string
	for _, condition := range predicate {
		operand := strconv.FormatInt(condition.Values[0], 10)
		if condition.Operator == workload.In {
			operand = jsonText(condition.Values)
		}
		terms = append(terms, c.attributeNames()[condition.Field]+" "+operatorSymbols[condition.Operator]+" "+operand)
	}
	return strings.Join(terms, " and ")
}

// shape returns a filter without its values, as Tidewater labels its recall metric.
// It uses the server's own parser, because that rewrites some operators.
func (c Catalogue) shape(predicate workload.Predicate) string {
	if len(predicate) == 0 {
		return ""
	}
	s := &schema.Schema{}
	for _, name := range c.attributeNames() {
		s.Attrs = append(s.Attrs, schema.Field{Name: name, Type: schema.Int64})
	}
	parsed, err := filter.Parse(c.expression(predicate), s, nil)
	if err != nil {
		panic(err) // only the workload's own filters come here
	}
	return parsed.Shape(s)
}
