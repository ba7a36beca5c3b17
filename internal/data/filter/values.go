package filter

import (
	"bytes"
	"cmp"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// asFloat returns a number of any type. Only one of its two fields is set.
func asFloat(v schema.Value) float64 { return v.Float + float64(v.Int) }

// compare orders values by family, and then by value.
func compare(a, b schema.Value) int {
	switch {
	case a.Type == schema.Int64 && b.Type == schema.Int64:
		return cmp.Compare(a.Int, b.Int)
	case a.Type.Family() != b.Type.Family():
		return cmp.Compare(a.Type.Family(), b.Type.Family())
	case a.Type == schema.Array:
		return compareArrays(a, b)
	case isRational(a) || isRational(b):
		if c := cmp.Compare(asFloat(a), asFloat(b)); c != 0 {
			return c
		}
		return asRat(a).Cmp(asRat(b))
	case a.Type == schema.Int64:
		return compareMixed(a.Int, b.Float)
	case b.Type == schema.Int64:
		return -compareMixed(b.Int, a.Float)
	}
	return cmp.Or(cmp.Compare(a.Int, b.Int), cmp.Compare(a.Float, b.Float), bytes.Compare(a.Bytes, b.Bytes))
}

// compareMixed is exact, although a float64 cannot hold every int64.
func compareMixed(n int64, x float64) int {
	if c := cmp.Compare(float64(n), x); c != 0 {
		return c
	}
	if x >= 1<<63 {
		return -1
	}
	return cmp.Compare(n, int64(x))
}

// related applies a comparison. Values of different families are in no relation,
// and JSON arrays and objects have no order.
func (r *row) related(op op, a, b schema.Value) bool {
	if op == opEqual && isComposite(a) && isComposite(b) {
		return r.equalComposites(a.Bytes, b.Bytes)
	}
	if a.Type.Family() != b.Type.Family() || a.Type == schema.JSON {
		return false
	}
	c := compare(a, b)
	return c < 0 && op != opEqual || c == 0 && op != opLess
}

// like matches s against a pattern in which % is any text, _ is any character,
// and a backslash makes the next character plain. It gives up if the meter stops.
func like(s, pattern []byte, meter *Meter) bool {
	if !meter.spend(likeStepWork * (len(s) + len(pattern))) {
		return false
	}
	var retryText, retryPattern []byte // where the last % began, to let it take more
	for wild := false; len(s) > 0; {
		head := 1
		if len(pattern) > 1 && pattern[0] == '\\' {
			head = 2
		}
		switch {
		case len(pattern) > 0 && pattern[0] == '%':
			pattern = pattern[1:]
			wild, retryText, retryPattern = true, s, pattern
		case len(pattern) > 0 && pattern[0] == '_':
			s, pattern = afterRune(s), pattern[1:]
		case len(pattern) > 0 && pattern[head-1] == s[0]:
			s, pattern = s[1:], pattern[head:]
		case wild:
			// The bytes that matched since the last % will be compared again.
			if repeated := len(retryText) - len(s); repeated > 0 && !meter.spend(likeStepWork*repeated) {
				return false
			}
			retryText = afterRune(retryText)
			s, pattern = retryText, retryPattern
		default:
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "%")) == 0
}

func afterRune(s []byte) []byte {
	_, size := utf8.DecodeRune(s)
	return s[size:]
}
