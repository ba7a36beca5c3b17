package filter

import (
	"errors"
	"math"

	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file parses and evaluates text_match and phrase_match.

// These are the costs of analysing one byte of text, of one term of the query, and of looking up one position of a phrase.
const textByteWork, queryTermWork, phraseLookupWork = 16, 2, 16

// textQueryBytes is about the most memory that a byte of a query takes once it is analysed.
const textQueryBytes = 32

// textCall reads a VarChar field, some text and, optionally, a slop or a minimum_should_match.
func (p *parser) textCall(function string, op op) term {
	field := p.nested((*parser).sum)
	if field.op != opAttr || p.err != nil || !p.schema.Attrs[field.attr].Match {
		p.fail("%s needs a VarChar field that has enable_analyzer and enable_match as its first argument", function)
		return term{}
	}
	p.expect(",")
	query, number := p.constant(), integer(0)
	if query.Type != schema.String {
		p.fail("%s needs a string as its second argument", function)
	}
	if p.accept(",") {
		number = p.textOption(op)
	}
	analyzer := p.schema.Attrs[field.attr].Analyzer
	p.use(textQueryBytes*len(query.Bytes) + len(analyzer))
	if p.err != nil {
		return term{}
	}
	t := p.apply(op, schema.Bool, field)
	t.values = []schema.Value{text(analyzer), query, number}
	if err := t.prepareText(); err != nil {
		p.fail("%s: %v", function, err)
	}
	return t
}

func (p *parser) textOption(op op) schema.Value {
	name, least := "slop", int64(0)
	if op == opTextMatch {
		name, least = "minimum_should_match", 1
		p.expect(name)
		p.expect("=")
	}
	number := p.constant()
	if number.Type != schema.Int64 || number.Int < least || number.Int > math.MaxUint32 {
		p.fail("%s must be a whole number from %d to %d", name, least, uint32(math.MaxUint32))
	}
	return number
}

func (n *node) matchesText() bool { return n.op == opTextMatch || n.op == opPhraseMatch }

// prepareText sets n.matcher from the values: an analyzer's parameters, a query and a number.
func (n *node) prepareText() error {
	if len(n.values) != 3 || n.values[2].Int < 0 {
		return errors.New("a text match lacks its values")
	}
	analyzer, err := analysis.Parse(string(n.values[0].Bytes))
	if err != nil {
		return err
	}
	build := analyzer.MatchTerms
	if n.op == opPhraseMatch {
		build = analyzer.MatchPhrase
	}
	matcher, err := build(n.values[1].Bytes, int(n.values[2].Int))
	if err == nil {
		n.matcher = matcher
	}
	return err
}

func (r *row) hasText(v schema.Value, m *analysis.Matcher) bool {
	if !r.meter.spend(textByteWork*len(v.Bytes) + queryTermWork*len(m.Terms)) {
		return false
	}
	matches, lookups := m.Match(v.Bytes)
	return r.meter.spend(phraseLookupWork*lookups) && matches
}

// TextPlan is a condition on terms that every row which passes a filter meets, so that postings can rule out the others.
// A row must have at least Least of Terms in one field or, if there are Args, meet at least Least of those.
type TextPlan struct {
	Least int
	Args  []*TextPlan

	Attr     int
	Analyzer string
	Terms    []string
}

// TextPlan returns nil if no row can be ruled out by its terms. The filter may be nil.
func (e *Expr) TextPlan() *TextPlan {
	if e == nil {
		return nil
	}
	return e.textPlan
}

func (n *node) textPlan() *TextPlan {
	if n.matchesText() && n.args[0].op == opAttr && len(n.args[0].values) == 0 { // Postings know nothing of a backfill.
		return &TextPlan{Least: n.matcher.Least, Attr: n.args[0].attr, Analyzer: transient(n.values[0].Bytes), Terms: n.matcher.Terms}
	}
	if n.op != opAnd && n.op != opOr {
		return nil
	}
	var args []*TextPlan
	for i := range n.args {
		if arg := n.args[i].textPlan(); arg != nil {
			args = append(args, arg)
		} else if n.op == opOr {
			return nil
		}
	}
	switch {
	case len(args) == 0:
		return nil
	case len(args) == 1:
		return args[0]
	case n.op == opOr:
		return &TextPlan{Least: 1, Args: args}
	}
	return &TextPlan{Least: len(args), Args: args}
}
