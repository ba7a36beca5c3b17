package filter

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// These bound the work of making and using a Sieve. What lies beyond is left to Match.
const (
	maxTests  = 8
	maxListed = 4096
	maxMeshes = 512
	// An operand is evaluated for every row of a region, and for each new row, after
	// the read that asked for it has ended. So only a small one is indexed.
	maxOperandWeight = 4 * scanWeight
	maxOperandBytes  = 1024
)

// Sieve is as much of a filter as can be decided from the ranks of a few operands,
// without reading a row. It is immutable.
//
// Invariant: a row that a Sieve rejects fails the filter. The rest are for Match.
type Sieve struct {
	Tests []*Test
	// Required has the positions of those tests that a row must pass, whatever the others say.
	Required []int
	// Complete says that the filter has no condition beyond the required tests.
	Complete bool
	root     mesh
}

// Test is a condition on one operand: a field, a JSON path, or arithmetic on them.
type Test struct {
	// Operand is equal in tests that read the same thing, whatever their filters.
	Operand string
	// MaxElements is zero unless the test is OfElements. It is then the longest array that an index lists in full.
	MaxElements int
	operand     *node
	bloom       Rank // if OfElements, a bit for each value that passes
	// may holds the ranks that can pass, and sure those that must.
	may, sure spans
	place     int // in Sieve.Tests
}

// mesh is a test, or an and or an or of meshes. With none of those it decides nothing.
type mesh struct {
	test *Test
	op   op
	args []mesh
}

// Sieve returns the sieve of a filter that is not nil.
func (e *Expr) Sieve() *Sieve {
	s := e.sieve.Load()
	if s == nil {
		s = newSieve(&e.root)
		e.sieve.Store(s)
	}
	return s
}

func newSieve(root *node) *Sieve {
	s := &Sieve{root: weave(root, false)}
	if s.root.count() > maxMeshes {
		s.root = mesh{}
	}
	s.collect(&s.root)
	conjuncts := []mesh{s.root}
	if s.root.op == opAnd {
		conjuncts = s.root.args
	}
	for _, m := range conjuncts {
		if m.test != nil {
			s.Required = append(s.Required, m.test.place)
		}
	}
	s.Complete = len(s.Required) == len(conjuncts) && !slices.ContainsFunc(s.Tests, (*Test).OfElements)
	return s
}

func (m *mesh) count() int {
	n := 1
	for i := range m.args {
		n += m.args[i].count()
	}
	return n
}

// indexable reports whether an operand is cheap to evaluate on any row.
func (n *node) indexable() bool {
	return n.weight() <= maxOperandWeight && n.size() <= maxOperandBytes && !n.anyNode((*node).isPattern)
}

func (n *node) isPattern() bool { return n.op == opLike || n.matchesText() }

// anyNode reports whether n, or any node under it, meets a condition.
func (n *node) anyNode(meets func(*node) bool) bool {
	for i := range n.args {
		if n.args[i].anyNode(meets) {
			return true
		}
	}
	return meets(n)
}

// FieldTests returns the tests by which the named attributes are indexed, for their Operands and their Ranks.
// A JSON field has none.
func FieldTests(s *schema.Schema, names []string) (tests []*Test) {
	for _, name := range names {
		i := s.Attr(name)
		if i < 0 {
			continue
		}
		switch attr := attrNode(s, i); s.Attrs[i].Type {
		case schema.JSON:
		case schema.Array:
			tests = append(tests, elementsMesh(&attr, nil, declaredElements).test)
		case schema.Geometry:
			tests = append(tests, coordinateTest(&attr, 0, 0, 0), coordinateTest(&attr, 1, 0, 0))
		default:
			tests = append(tests, weave(&attr, false).test)
		}
	}
	return tests
}

func (s *Sieve) collect(m *mesh) {
	if m.test != nil && len(s.Tests) == maxTests {
		m.test = nil
	} else if m.test != nil {
		m.test.place, s.Tests = len(s.Tests), append(s.Tests, m.test)
	}
	for i := range m.args {
		s.collect(&m.args[i])
	}
}

// Rank returns the rank of the test's operand in a row.
func (t *Test) Rank(key schema.Key, attrs []byte) Rank { return (*Meter)(nil).Rank(t, key, attrs) }

// Rank is Test.Rank, with its work counted.
func (m *Meter) Rank(t *Test, key schema.Key, attrs []byte) Rank {
	r := row{key: key, attrs: attrs, meter: m, avoidBig: true}
	switch t.operand.op {
	case opElements:
		return r.bloomOf(r.value(&t.operand.args[0]))
	case opCoordinate:
		return coordinateRank(r.value(&t.operand.args[0]), t.operand.values[0].Int)
	}
	rank := rankOf(r.value(t.operand))
	r.release()
	if r.neededBig {
		return rankUndecided
	}
	return rank
}

// Admits reports whether a row may pass, given the ranks of all rows for each test.
func (s *Sieve) Admits(ranks [][]Rank, row int) bool { return s.root.admits(ranks, row) }

// Next returns the first row from one number up to another that may pass, or else the latter.
func (s *Sieve) Next(ranks [][]Rank, row, end int) int {
	for ; row < end; row++ {
		if len(s.Required) > 0 && !s.Tests[s.Required[0]].OfElements() {
			test := s.Required[0]
			row += s.Tests[test].may.skip(ranks[test][row:end])
		}
		if row < end && s.Admits(ranks, row) {
			return row
		}
	}
	return end
}

func (m *mesh) admits(ranks [][]Rank, row int) bool {
	if m.test != nil && m.test.OfElements() {
		return m.test.bloom&ranks[m.test.place][row] != 0
	}
	if m.test != nil {
		return m.test.may.has(ranks[m.test.place][row])
	}
	for i := range m.args {
		if admits := m.args[i].admits(ranks, row); admits == (m.op == opOr) {
			return admits
		}
	}
	return m.op != opOr
}

// weave returns the mesh for the rows where n is true, or if negated, where it is false.
func weave(n *node, negated bool) mesh {
	switch {
	case n.op == opNot:
		return weave(&n.args[0], !negated)
	case (n.op == opAnd || n.op == opOr) && len(n.args) <= maxTests*maxTests:
		m := mesh{op: opAnd}
		if (n.op == opOr) != negated {
			m.op = opOr
		}
		for i := range n.args {
			m.join(weave(&n.args[i], negated))
		}
		if len(m.args) == 1 {
			return m.args[0]
		}
		return m
	case n.op == opSpatial && !negated:
		return weaveSpatial(n)
	case (n.op == opContainsAny || n.op == opContainsAll) && n.args[0].op == opAttr && !negated:
		return weaveContains(n)
	}
	t := testOf(n)
	if t == nil || t.operand.op == opLiteral || !t.operand.indexable() {
		return mesh{}
	}
	if t.operand.anyNode((*node).mayNeedBig) {
		t.may = union(t.may, spans{{rankUndecided, rankUndecided}})
	}
	if negated {
		t.may, t.sure = t.sure.others(), t.may.others()
	}
	if negated && n.needsValue() { // Most rows may lack a member. Those of other types are left to Match.
		present := spans{{rankMissing + 1, mostRank}}
		t.may, t.sure = intersection(t.may, present), intersection(t.sure, present)
	}
	return mesh{test: t.named()}
}

// named sets t.Operand, and returns t.
func (t *Test) named() *Test {
	var name codec.Writer
	t.operand.encode(&name)
	t.Operand = string(name.Buf)
	return t
}

// join adds an argument. Tests of one operand become one, since each half of a
// price range says far less than both.
func (m *mesh) join(arg mesh) {
	if arg.op == m.op {
		for _, inner := range arg.args {
			m.join(inner)
		}
		return
	}
	i := slices.IndexFunc(m.args, func(old mesh) bool {
		return old.test != nil && arg.test != nil && old.test.Operand == arg.test.Operand
	})
	if i < 0 || m.op == opAnd && arg.test.OfElements() { // Different elements can pass the two.
		m.args = append(m.args, arg)
		return
	}
	t, combine := m.args[i].test, union
	if m.op == opAnd {
		combine = intersection
	}
	t.may, t.sure = combine(t.may, arg.test.may), combine(t.sure, arg.test.sure)
	t.bloom |= arg.test.bloom
}

// testOf returns the test that a condition amounts to, or nil.
func testOf(n *node) *Test {
	switch {
	case n.op == opAttr:
		return &Test{operand: n, may: spans{{rankTrue, rankTrue}}, sure: spans{{rankTrue, rankTrue}}}
	case n.op == opIsNull:
		return &Test{operand: &n.args[0], may: spans{{rankNull, rankMissing}}, sure: spans{{rankNull, rankMissing}}}
	case n.op == opIn && len(n.values) <= maxListed:
		return listTest(&n.args[0], n.values)
	case n.op == opLess || n.op == opAtMost:
		return orderTest(n)
	}
	return nil
}

func listTest(operand *node, values []schema.Value) *Test {
	var may, sure spans
	for _, v := range values {
		rank := rankOf(v)
		if may = append(may, span{rank, rank}); rank < rankFalse {
			return nil
		} else if !sharesRank(v) {
			sure = append(sure, span{rank, rank})
		}
	}
	return &Test{operand: operand, may: union(may, nil), sure: union(sure, nil)}
}

func orderTest(n *node) *Test {
	operand, bound := &n.args[0], &n.args[1]
	below := bound.op == opLiteral
	if !below {
		operand, bound = bound, operand
	}
	if bound.op != opLiteral || bound.values[0].Type.Family() != schema.Double {
		return nil
	}
	rank := rankOf(bound.values[0])
	if rank == leastNumber || rank == mostNumber {
		return nil
	}
	closed, open := span{leastNumber, rank}, span{leastNumber, rank - 1}
	if !below {
		closed, open = span{rank, mostNumber}, span{rank + 1, mostNumber}
	}
	switch {
	case sharesRank(bound.values[0]):
	case n.op == opLess:
		closed = open
	default:
		open = closed
	}
	return &Test{operand: operand, may: spans{closed}, sure: spans{open}}
}
