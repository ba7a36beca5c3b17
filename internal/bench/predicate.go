package bench

import (
	"fmt"
	"strings"

	"github.com/parcelbright/tidewater/internal/workload"
)

// operators gives each operator's format in an expression, and in a shape.
var operators = [...]struct{ expression, shape string }{
	workload.Equal:    {"%s == %d", "eq(%s,?)"},
	workload.NotEqual: {"%s != %d", "not(eq(%s,?))"},
	workload.AtLeast:  {"%s >= %d", "le(?,%s)"},
	workload.Below:    {"%s < %d", "lt(%s,?)"},
	workload.In:       {"%s in %s", "in(%s)"},
}

// expression writes a filter in Milvus's syntax.
func (c Catalogue) expression(filter workload.Predicate) string {
	var terms []string
	for _, condition := range filter {
		var operand any = condition.Values[0]
		if condition.Operator == workload.In {
			operand = jsonText(condition.Values)
		}
		terms = append(terms, fmt.Sprintf(operators[condition.Operator].expression, c.attributeNames()[condition.Field], operand))
	}
	return strings.Join(terms, " and ")
}

// shape writes a filter without its values, as Tidewater labels its recall metric.
func (c Catalogue) shape(filter workload.Predicate) string {
	var terms []string
	for _, condition := range filter {
		terms = append(terms, fmt.Sprintf(operators[condition.Operator].shape, c.attributeNames()[condition.Field]))
	}
	shape := strings.Join(terms, ",")
	if len(terms) > 1 {
		return "and(" + shape + ")"
	}
	return shape
}
