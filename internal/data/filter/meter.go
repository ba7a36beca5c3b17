package filter

import (
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Work is counted in units of very roughly a nanosecond. It is counted rather than
// timed so that a filter is refused or accepted whatever the load on the machine.
const (
	// operandWork is the cost of evaluating one operand.
	operandWork = 16
	// jsonByteWork is the cost of scanning one byte of JSON.
	jsonByteWork = 2
	// jsonElementWork is the cost of parsing an element of a JSON array and comparing it, and comparisonWork that of each further comparison.
	jsonElementWork = 96
	comparisonWork  = 8
	// comparedPerUnit is how many bytes of two strings are compared in one unit.
	comparedPerUnit = 16
	// likeStepWork is the cost of comparing one byte with a pattern.
	likeStepWork = 4
	// remainderWork is the most that a remainder of floats costs, and powerWork a power.
	remainderWork = 256
	powerWork     = 128
	// bigWork is the cost of an operation in math/big, and bigDigitWork that of each digit in it.
	bigWork      = 1024
	bigDigitWork = 64
	// slowNumberWork is the cost of reading a JSON number such as 5e-324.
	slowNumberWork = 1 << 14
	// pauseWork is the work between two calls of Meter.Pause.
	pauseWork = 1 << 19

	// One read on one node may do baseWork, plus rowWork and byteWork for each row
	// and each byte of attributes that it tests. So an ordinary filter may scan any
	// number of rows, and only a costly one is limited, to about ten seconds.
	baseWork = 1 << 33
	rowWork  = 4096
	byteWork = 32
)

// ErrTooCostly refuses a read whose filter has used up its allowance of work.
var ErrTooCostly = failure.Invalid.Errorf("the filter is too costly for so many rows; " +
	"use fewer like and JSON terms or simpler shapes, or use in with a list")

// Meter counts the work that a filter does for one read, and lets the owner of the
// read interrupt it, even in the middle of a row. It is for one goroutine.
//
// Once Err is not nil, Match rejects every row. The caller must therefore check Err
// before it uses anything that it has found.
type Meter struct {
	// Pause is called after about every half millisecond of work. It may block, to
	// let other reads run. If it returns an error, the read is stopped.
	Pause func() error

	work, pausedAt, earned int64
	err                    error
}

// Reset readies m for another read.
func (m *Meter) Reset() { *m = Meter{Pause: m.Pause} }

// Work returns the units of work done so far.
func (m *Meter) Work() int64 { return m.work }

// Err returns why the read was stopped, or nil. A nil *Meter never stops a read.
func (m *Meter) Err() error {
	if m == nil {
		return nil
	}
	return m.err
}

// Check calls Pause now, unless the read has been stopped, and returns Err. A reader
// calls it between pieces of work that do not involve the filter.
func (m *Meter) Check() error {
	if m == nil || m.err != nil {
		return m.Err()
	}
	m.pausedAt = m.work
	if m.work > baseWork+m.earned {
		m.err = ErrTooCostly
	} else {
		m.err = m.Pause()
	}
	return m.err
}

// spend counts some work, and reports whether the read may go on.
func (m *Meter) spend(work int) bool {
	if m == nil || m.err != nil {
		return m == nil
	}
	m.work += int64(work)
	if m.work-m.pausedAt >= pauseWork {
		m.Check()
	}
	return m.err == nil
}

// SpendOnRows counts work that finds or scores rows, and reports whether the read may go on. It is not held against the filter.
func (m *Meter) SpendOnRows(work int) bool {
	if m != nil {
		m.earned += int64(work)
	}
	return m.spend(work)
}

// Match is Expr.Match, with its work counted.
func (m *Meter) Match(e *Expr, key schema.Key, attrs []byte) bool {
	if e == nil {
		return true
	}
	if m != nil {
		if m.err != nil {
			return false
		}
		m.earned += int64(rowWork + byteWork*len(attrs))
	}
	r := row{key: key, attrs: attrs, meter: m}
	passes := r.test(&e.root) == yes
	r.release()
	return m.spend(operandWork*r.operands) && passes
}

const (
	// scanWeight is the weight of a node that scans text or JSON, and arithmeticWeight that of
	// arithmetic which is slow on large numbers. Other nodes weigh one.
	scanWeight       = 8
	arithmeticWeight = 3
	// A filter is complex above complexWeight, which is about five like or JSON terms.
	complexWeight = 48
	// A filter is costly above costlyWeight, which is several microseconds a row.
	costlyWeight = 512
	// A filter is also costly if its values take more than costlyBytes, since it is
	// encoded and decoded again for each vector and each query node.
	costlyBytes = 128 << 10
)

// Complex reports whether e takes several times as long on a row as a usual filter.
func (e *Expr) Complex() bool { return e != nil && e.weight > complexWeight }

// Costly reports whether e is so large that a read with it should not share a queue
// with ordinary searches. A filter over long values may prove costly only as it runs.
func (e *Expr) Costly() bool { return e != nil && e.costly }

// weight estimates the cost of testing a short row against n and its arguments.
func (n *node) weight() (weight int) {
	switch n.op {
	case opPath, opLike, opContainsAny, opLength, opSpatial, opElement, opTextMatch, opPhraseMatch:
		weight = scanWeight
	case opContainsAll:
		weight = scanWeight * (1 + len(n.values))
	default:
		weight = 1
		if n.mayNeedBig() {
			weight = arithmeticWeight
		}
	}
	for i := range n.args {
		weight += n.args[i].weight()
	}
	return weight
}
