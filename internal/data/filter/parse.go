package filter

import (
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// These bound the memory that one filter takes, and the time it takes on a row.
const (
	maxOperands = 1 << 16
	maxPattern  = 1024
	// MaxValues is the most values in all of a filter's lists.
	MaxValues = 1 << 20
	// maxTemplateBytes bounds the strings that templates add, counting each use of one.
	maxTemplateBytes = 64 << 20
	// Each use of a template is a copy once the filter is encoded. So that a short request cannot become a
	// long filter, the uses after the first may add freeRepeatBytes, and maxRepeats times what the first ones did.
	freeRepeatBytes = 1 << 20
	maxRepeats      = 3
)

// These estimate the memory that parsing takes.
const (
	// ValueBytes is for a value in a list, and the key that may be made from it.
	ValueBytes   = 80
	operandBytes = 384
	// reserveStep is how much a parser uses before it asks for it. Most filters never do.
	reserveStep = 16 << 10
)

// valuesPerCheck is how many values of a list are read between two chances to stop. Some numbers take 20 µs each.
const valuesPerCheck = 1024

// Template is what a {name} in a filter stands for: a list, or else one value.
type Template struct {
	Values []schema.Value
	List   bool
	// MayBeTruncated says that the client may have dropped the values' fractions. They are then not compared with floats.
	MayBeTruncated bool
}

// Parse compiles a filter over rows of s. An empty filter gives nil.
func Parse(source string, s *schema.Schema, templates map[string]Template) (*Expr, error) {
	return ParseWithin(source, s, templates, func(int64) error { return nil })
}

// ParseWithin is Parse for a filter from a client, which can take 40 times its length in
// memory. It calls reserve for each further piece of that, and stops if reserve fails.
// It also calls reserve now and then during a long list, so that the caller can stop it.
func ParseWithin(source string, s *schema.Schema, templates map[string]Template, reserve func(bytes int64) error) (*Expr, error) {
	if strings.TrimSpace(source) == "" {
		return nil, nil
	}
	p := parser{lexer: lexer{schema: s, source: source}, templates: templates, reserve: reserve}
	p.next()
	root := p.disjunction()
	if p.token != "" {
		p.unexpected("an operator")
	}
	if p.condition(root); p.err != nil {
		return nil, p.err
	}
	return newExpr(root.node), nil
}

// parser descends through the levels of precedence, loosest first.
type parser struct {
	lexer
	templates map[string]Template
	reserve   func(bytes int64) error

	nesting, operands, values int
	templateBytes, unreserved int
	shapeWork                 int
	truncatedList             bool // the list that has just been read is a template that MayBeTruncated

	used                    map[string]bool // templates
	firstBytes, repeatBytes int             // of their first uses and their others, when encoded
}

// use accounts for memory that the parser is about to take.
func (p *parser) use(bytes int) {
	p.unreserved += bytes
	if p.unreserved >= reserveStep {
		p.reserveUsed()
	}
}

// reserveUsed asks for the memory used since it last did, and stops the parser if that fails.
func (p *parser) reserveUsed() {
	if p.err != nil {
		return
	}
	p.err, p.unreserved = p.reserve(int64(p.unreserved)), 0
	if p.err != nil {
		p.token = ""
	}
}

func (p *parser) disjunction() term { return p.chain(opOr, "or", "||", (*parser).conjunction) }
func (p *parser) conjunction() term { return p.chain(opAnd, "and", "&&", (*parser).negation) }

func (p *parser) chain(op op, word, symbol string, operand func(*parser) term) term {
	first := operand(p)
	var rest []term
	for p.accept(word) || p.accept(symbol) {
		rest = append(rest, p.condition(operand(p)))
	}
	if rest == nil {
		return first
	}
	return p.apply(op, schema.Bool, slices.Insert(rest, 0, p.condition(first))...)
}

// nested guards the places where the grammar recurses.
func (p *parser) nested(parse func(*parser) term) term {
	if p.nesting++; p.nesting > maxDepth {
		p.fail("it is nested over %d deep", maxDepth)
		return term{}
	}
	t := parse(p)
	p.nesting--
	return t
}

func (p *parser) negation() term {
	switch {
	case p.keyword("not"):
		if p.schema.Dynamic && p.spacedAsOperator() {
			p.fail(`put the condition after not in parentheses, or write $meta["not"] for a dynamic field of that name`)
		}
		fallthrough
	case p.accept("!"):
		return p.not(p.condition(p.nested((*parser).negation)))
	case p.keyword("exists"):
		return p.not(p.isNull(p.operand()))
	}
	return p.predicate()
}

func (p *parser) predicate() term {
	left := p.sum()
	switch {
	case p.accept("is"):
		negated := p.accept("not")
		p.expect("null")
		isNull := p.isNull(left)
		if negated {
			return p.not(isNull)
		}
		return isNull
	case p.accept("not"):
		return p.not(p.membership(left))
	case strings.EqualFold(p.token, "in") || strings.EqualFold(p.token, "like"):
		return p.membership(left)
	case p.token == "=":
		p.unexpected(`"=="`)
	}
	return p.comparisons(left)
}

func (p *parser) membership(left term) term {
	if !p.accept("like") {
		p.expect("in")
		return p.in(left, p.list())
	}
	pattern := p.constant()
	if pattern.Type != schema.String || len(pattern.Bytes) > maxPattern {
		p.fail("like needs a string of at most %d bytes as its pattern", maxPattern)
	}
	p.comparable(left, literal(pattern))
	t := p.apply(opLike, schema.Bool, left)
	t.values = []schema.Value{pattern}
	return t
}

// comparisons reads a < b < c as a < b and b < c.
func (p *parser) comparisons(left term) term {
	var links []term
	for slices.Contains([]string{"==", "!=", "<>", "<", "<=", ">", ">="}, p.token) {
		if links != nil && left.typ == schema.Bool {
			// b is used twice, so chains within chains would double at each level.
			p.fail("a chain of comparisons cannot have a condition in its middle")
		}
		relation, right := p.next(), p.sum()
		links, left = append(links, p.relate(relation, left, right)), right
	}
	switch len(links) {
	case 0:
		return left
	case 1:
		return links[0]
	}
	return p.apply(opAnd, schema.Bool, links...)
}

var operators = map[string]op{"+": opAdd, "-": opSubtract, "*": opMultiply, "/": opDivide, "%": opModulo}

func (p *parser) sum() term {
	t := p.product()
	for p.token == "+" || p.token == "-" {
		if op := operators[p.next()]; t.typ == schema.Timestamp {
			t = p.shiftTime(t, op)
		} else {
			t = p.arithmetic(op, t, p.product())
		}
	}
	return t
}

func (p *parser) product() term {
	t := p.power()
	for p.token == "*" || p.token == "/" || p.token == "%" {
		t = p.arithmetic(operators[p.next()], t, p.power())
	}
	return t
}

func (p *parser) power() term {
	t := p.operand()
	if p.accept("**") {
		t = p.arithmetic(opPower, t, p.exponent())
	}
	if p.token == "**" {
		p.fail("a ** b ** c is read from the left by some and from the right by others; add parentheses")
	}
	return t
}

// exponent reads an operand whose signs do not reach over a further power.
func (p *parser) exponent() term {
	if p.token == "-" || p.token == "+" {
		return p.arithmetic(operators[p.next()], literal(integer(0)), p.nested((*parser).exponent))
	}
	return p.operand()
}
