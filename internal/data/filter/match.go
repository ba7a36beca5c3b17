package filter

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// truth is ordered so that "and" is the minimum and "or" the maximum.
type truth uint8

const (
	no truth = iota
	unknown
	yes
)

func truthOf(b bool) truth {
	if b {
		return yes
	}
	return no
}

// missing is the value of a JSON path that leads nowhere, or to null.
var missing = schema.Value{Type: schema.JSON}

// row is the subject of one Match.
type row struct {
	key     schema.Key
	attrs   []byte
	scratch *[]byte // from scratches, once a JSON string has needed unescaping

	meter    *Meter // or nil
	operands int    // evaluated so far; the meter is told at the end of the row

	// No caller pays for building an index, so that sets avoidBig. Arithmetic that needs math/big
	// then sets neededBig instead, and its result means nothing.
	avoidBig, neededBig bool
}

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// release gives back the scratch, into which the row's values may point.
func (r *row) release() {
	if r.scratch != nil {
		scratches.Put(r.scratch)
	}
}

// test evaluates a condition.
func (r *row) test(n *node) truth {
	switch n.op {
	case opAnd:
		result := yes
		for i := 0; i < len(n.args) && result != no; i++ {
			result = min(result, r.test(&n.args[i]))
		}
		return result
	case opOr:
		result := no
		for i := 0; i < len(n.args) && result != yes; i++ {
			result = max(result, r.test(&n.args[i]))
		}
		return result
	case opNot:
		return yes - r.test(&n.args[0])
	case opIsNull:
		v := r.value(&n.args[0])
		return truthOf(v.Null() || v.Type == schema.JSON && v.Bytes == nil)
	case opIn, opLike, opContainsAny, opContainsAll, opSpatial, opTextMatch, opPhraseMatch:
		v := r.value(&n.args[0])
		if v.Null() {
			return unknown
		}
		if r.fits(v, n) {
			return yes
		}
		if !n.strict || n.suits(v) {
			return no
		}
	case opEqual, opLess, opAtMost:
		a, b := r.value(&n.args[0]), r.value(&n.args[1])
		if !a.Null() && !b.Null() && (!n.strict || canRelate(n.op, a, b)) {
			return truthOf(r.meter.spend(len(a.Bytes)/comparedPerUnit) && r.related(n.op, a, b))
		}
	default:
		if v := r.value(n); !v.Null() {
			return truthOf(v.Int != 0)
		}
	}
	return unknown
}

// fits tests v against n's set or pattern.
func (r *row) fits(v schema.Value, n *node) bool {
	switch n.op {
	case opIn:
		return r.meter.spend(len(v.Bytes)/comparedPerUnit) && r.isListed(n.values, v)
	case opLike:
		return v.Type == schema.String && like(v.Bytes, n.values[0].Bytes, r.meter)
	case opContainsAny:
		return r.containsAny(v, n.values)
	case opSpatial:
		return r.relates(v, n.spatial)
	case opTextMatch, opPhraseMatch:
		return r.hasText(v, n.matcher)
	}
	return r.containsAll(v, n.values)
}

func inSet(set []schema.Value, v schema.Value) bool {
	_, found := slices.BinarySearchFunc(set, v, compare)
	return found
}

// value evaluates an operand.
func (r *row) value(n *node) schema.Value {
	r.operands++
	switch n.op {
	case opLiteral:
		return n.values[0]
	case opIntKey:
		return integer(r.key.Int)
	case opStringKey:
		return text(r.key.Str)
	case opAttr:
		if len(n.values) > 0 && schema.Attr(r.attrs, n.attr).Null() {
			return n.values[0]
		}
		return schema.Attr(r.attrs, n.attr)
	case opElement:
		array := r.value(&n.args[0])
		r.meter.spend(arrayByteWork * min(len(array.Bytes), int(n.values[0].Int)))
		return array.Element(int(n.values[0].Int))
	case opShiftTime:
		return shiftTime(r.value(&n.args[0]), n.values[0].Int, n.values[1].Int)
	case opBucket:
		return bucketOf(r.value(&n.args[0]), n.values[0].Int)
	case opPath:
		document := schema.Attr(r.attrs, n.attr)
		if !n.dynamic && (document.Null() || isJSONNull(document.Bytes)) {
			return schema.Value{}
		}
		return r.follow(document.Bytes, n.values)
	case opLength:
		if v := r.value(&n.args[0]); !v.Null() && r.meter.spend(jsonByteWork*len(v.Bytes)) {
			return arrayLength(v)
		}
		return schema.Value{}
	case opAdd, opSubtract, opMultiply, opDivide, opQuotient, opModulo, opPower:
		return r.calculate(n.op, r.value(&n.args[0]), r.value(&n.args[1]))
	}
	if result := r.test(n); result != unknown {
		return schema.BoolValue(result == yes)
	}
	return schema.Value{}
}

// calculate does one step of arithmetic, and counts its work.
func (r *row) calculate(op op, a, b schema.Value) schema.Value {
	if op == opModulo && (a.Type != schema.Int64 || b.Type != schema.Int64) {
		r.meter.spend(remainderWork)
	} else if op == opPower {
		r.meter.spend(powerWork)
	}
	result, ok := calculate(op, a, b)
	if ok {
		return result
	}
	r.neededBig = true
	if r.avoidBig || !r.meter.spend(bigWork+bigDigitWork*(digitsOf(a)+digitsOf(b))) {
		return schema.Value{}
	}
	result = calculateExactly(op, a, b)
	r.meter.spend(bigDigitWork * len(result.Bytes))
	return result
}

// digitsOf returns about how many digits a number has beyond those of an int64, when written in full.
func digitsOf(v schema.Value) int {
	_, exponent := math.Frexp(v.Float)
	return max(len(v.Bytes), exponent/3, -exponent/3)
}

func integer(n int64) schema.Value  { return schema.Value{Type: schema.Int64, Int: n} }
func double(x float64) schema.Value { return schema.Value{Type: schema.Double, Float: x} }

// text shares the memory of s, which is safe because a Value is never written to.
func text(s string) schema.Value {
	return schema.Value{Type: schema.String, Bytes: unsafe.Slice(unsafe.StringData(s), len(s))}
}
