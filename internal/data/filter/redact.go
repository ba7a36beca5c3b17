package filter

import (
	"fmt"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxRedactedBytes is about where a redacted filter is cut off.
const maxRedactedBytes = 300

var infixOperators = map[op]string{
	opAnd: "and", opOr: "or", opEqual: "==", opLess: "<", opAtMost: "<=",
	opAdd: "+", opSubtract: "-", opMultiply: "*", opDivide: "/", opQuotient: "/", opModulo: "%", opPower: "**",
}

// Redacted returns a filter for people to read, with a question mark for each value, such as "category in [?] and price < ?".
// It is the filter as it runs, so "price > 5" reads "? < price". A nil filter's is empty.
func (e *Expr) Redacted(s *schema.Schema) string {
	if e == nil {
		return ""
	}
	r := redactor{schema: s}
	r.write(&e.root, nil)
	return r.String()
}

type redactor struct {
	strings.Builder
	schema *schema.Schema
}

func (r *redactor) write(n, parent *node) {
	if r.Len() > maxRedactedBytes {
		r.WriteString("…")
		return
	}
	switch infix := infixOperators[n.op]; {
	case n.op == opPath:
		r.writePath(n)
	case n.op < opPath:
		r.Write(n.appendShape(nil, r.schema))
	case infix != "" && n.needsParentheses(parent):
		r.writeOperands(n, "(", " "+infix+" ", ")")
	case infix != "":
		r.writeOperands(n, "", " "+infix+" ", "")
	case n.op == opIn && len(n.values) == 1:
		r.writeOperands(n, "", "", " == ?")
	case n.op == opIn:
		r.writeOperands(n, "", "", " in [?]")
	case n.op == opLike:
		r.writeOperands(n, "", "", " like ?")
	case n.op == opIsNull:
		r.writeOperands(n, "", "", " is null")
	case len(n.values) > 0:
		r.writeOperands(n, operatorNames[n.op]+"(", ", ", ", ?)")
	default:
		r.writeOperands(n, operatorNames[n.op]+"(", ", ", ")")
	}
}

// needsParentheses is true of any infix operation within another, except for a comparison within "and" or "or".
func (n *node) needsParentheses(parent *node) bool {
	return parent != nil && infixOperators[parent.op] != "" && (n.op <= opOr || parent.op > opOr)
}

func (r *redactor) writeOperands(n *node, before, between, after string) {
	r.WriteString(before)
	for i := range n.args {
		if i > 0 {
			r.WriteString(between)
		}
		full := r.Len() > maxRedactedBytes
		r.write(&n.args[i], n)
		if full {
			break
		}
	}
	r.WriteString(after)
}

func (r *redactor) writePath(n *node) {
	steps := n.values
	if n.dynamic && len(steps) > 0 {
		fmt.Fprintf(r, "%.64s", steps[0].Bytes)
		steps = steps[1:]
	} else {
		r.Write(appendAttrName(nil, r.schema, n.attr))
	}
	for i := 0; i < len(steps) && r.Len() <= maxRedactedBytes; i++ {
		if steps[i].Type == schema.String {
			fmt.Fprintf(r, "[%.64q]", steps[i].Bytes)
		} else {
			r.WriteString("[?]")
		}
	}
}
