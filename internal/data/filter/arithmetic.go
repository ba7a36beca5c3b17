package filter

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Arithmetic never rounds a large number, since that would make neighbouring keys equal.
//
// An operation is done in 64-bit integers if its operands and its result are such, however they
// were written. It is done in doubles if all three are under roundedBelow in magnitude. Anything
// else is done exactly with math/big, which is slow but rarely needed, and may give a rational.

const (
	// roundedBelow is the magnitude from which a double has no fraction.
	roundedBelow = 1 << 52
	// maxRationalBits bounds a numerator and a denominator, and so the time of one operation.
	// It has room for the sum of any two doubles.
	maxRationalBits = 2200
)

// isRational reports whether v is a number that neither an int64 nor a double can hold. Its Float
// is then the nearest double, and its Bytes are the exact number in the syntax of big.Rat.
// Such a value exists only while a row is tested. It is never a part of an Expr.
func isRational(v schema.Value) bool { return v.Type == schema.Double && len(v.Bytes) > 0 }

// asInteger returns a number as an int64, if it is exactly one.
func asInteger(v schema.Value) (n int64, ok bool) {
	if v.Type == schema.Int64 {
		return v.Int, true
	}
	if isRational(v) || v.Float != math.Trunc(v.Float) || v.Float < -1<<63 || v.Float >= 1<<63 {
		return 0, false
	}
	return int64(v.Float), true
}

// asRat returns a finite number exactly.
func asRat(v schema.Value) *big.Rat {
	exact := new(big.Rat)
	switch {
	case isRational(v):
		exact.SetString(string(v.Bytes))
	case v.Type == schema.Int64:
		exact.SetInt64(v.Int)
	default:
		exact.SetFloat64(v.Float)
	}
	return exact
}

// fromRat is the reverse of asRat. It returns null for a number that is too large or too long.
func fromRat(exact *big.Rat) schema.Value {
	if exact.IsInt() && exact.Num().IsInt64() {
		return integer(exact.Num().Int64())
	}
	nearest, isExact := exact.Float64()
	if !finite(nearest) || max(exact.Num().BitLen(), exact.Denom().BitLen()) > maxRationalBits {
		return schema.Value{}
	}
	v := double(nearest)
	if !isExact || nearest == 0 { // Float64 calls an underflow exact.
		v.Bytes = []byte(exact.RatString())
	}
	return v
}

func finite(x float64) bool { return x-x == 0 }

// calculate does the arithmetic that needs no math/big, and reports false for the rest, which
// is for calculateExactly. Where there is no answer, as in dividing by zero, it returns null.
func calculate(op op, a, b schema.Value) (result schema.Value, ok bool) {
	x, y := asFloat(a), asFloat(b)
	switch {
	case a.Null() || b.Null():
		return schema.Value{}, true
	case a.Type.Family() != schema.Double || b.Type.Family() != schema.Double:
		return missing, true
	case !finite(x) || !finite(y) || op.divides() && y == 0 && !isRational(b):
		return schema.Value{}, true
	case isRational(a) || isRational(b):
		return schema.Value{}, false
	}
	m, aIsInteger := asInteger(a)
	n, bIsInteger := asInteger(b)
	if aIsInteger && bIsInteger {
		if exact, ok := calculateIntegers(op, m, n); ok {
			return integer(exact), true
		}
	}
	var z float64
	switch op {
	case opAdd:
		z = x + y
	case opSubtract:
		z = x - y
	case opMultiply:
		z = x * y
	case opDivide:
		z = x / y
	case opModulo:
		return remainder(a, b), true
	case opPower:
		if x != math.Trunc(x) || y != math.Trunc(y) || y < 0 {
			return roundedPower(x, y), true
		}
		return schema.Value{}, false
	case opQuotient:
		return schema.Value{}, false
	}
	return double(z), max(math.Abs(x), math.Abs(y), math.Abs(z)) < roundedBelow
}

func (op op) divides() bool { return op == opDivide || op == opQuotient || op == opModulo }

// calculateIntegers reports false if the result is not an int64. A divisor must not be zero.
func calculateIntegers(op op, a, b int64) (result int64, ok bool) {
	switch op {
	case opAdd:
		return a + b, (a+b > a) == (b > 0)
	case opSubtract:
		return a - b, (a-b < a) == (b > 0)
	case opMultiply:
		return multiply(a, b)
	case opDivide, opQuotient:
		return a / b, (op == opQuotient || a%b == 0) && (a != math.MinInt64 || b != -1)
	case opModulo:
		return a % b, true
	}
	return integerPower(a, b)
}

func multiply(a, b int64) (product int64, ok bool) {
	high, low := bits.Mul64(magnitude(a), magnitude(b))
	return a * b, high == 0 && (low < 1<<63 || low == 1<<63 && (a < 0) != (b < 0))
}

func magnitude(n int64) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

func integerPower(base, exponent int64) (power int64, ok bool) {
	switch {
	case base == 1 || base == -1:
		exponent &= 1
	case base == 0:
		exponent = min(exponent, 1)
	}
	power, ok = 1, exponent >= 0
	for ; ok && exponent > 0; exponent-- { // It overflows within 64 steps.
		power, ok = multiply(power, base)
	}
	return power, ok
}

// roundedPower is for a power that need not be a whole number, or even a rational one.
func roundedPower(x, y float64) schema.Value {
	if z := math.Pow(x, y); finite(z) {
		return double(z)
	}
	return schema.Value{}
}

// remainder returns a % b exactly, with the sign of a. Each is an int64 or a finite double, and
// b is not zero. It takes at most 33 divisions, where math.Mod takes a step for each of up to 2,098 bits.
func remainder(a, b schema.Value) schema.Value {
	rest, exponent := decompose(a)
	divisor, divisorExponent := decompose(b)
	if shift := divisorExponent - exponent; shift > 0 {
		if shift > bits.LeadingZeros64(divisor) {
			return a // The divisor is the larger.
		}
		divisor, divisorExponent = divisor<<shift, exponent
	}
	rest %= divisor
	for exponent > divisorExponent {
		shift := min(exponent-divisorExponent, 64)
		_, rest = bits.Div64(rest>>(64-shift), rest<<shift, divisor)
		exponent -= shift
	}
	sign := int64(1)
	if asFloat(a) < 0 {
		sign = -1
	}
	if exponent == 0 && rest < 1<<63 {
		return integer(sign * int64(rest)) // Only here can rest have more than 53 significant bits.
	}
	return double(float64(sign) * math.Ldexp(float64(rest), exponent))
}

// decompose returns the magnitude of an int64 or a finite double as mantissa × 2^exponent.
func decompose(v schema.Value) (mantissa uint64, exponent int) {
	if n, ok := asInteger(v); ok {
		return magnitude(n), 0
	}
	fraction, exponent := math.Frexp(math.Abs(v.Float))
	return uint64(fraction * (1 << 53)), exponent - 53
}

// calculateExactly does what calculate has declined.
func calculateExactly(op op, a, b schema.Value) schema.Value {
	x, y := asRat(a), asRat(b)
	switch op {
	case opAdd:
		x.Add(x, y)
	case opSubtract:
		x.Sub(x, y)
	case opMultiply:
		x.Mul(x, y)
	case opDivide:
		x.Quo(x, y)
	case opQuotient:
		x = truncatedQuotient(x, y)
	case opModulo:
		x.Sub(x, y.Mul(y, truncatedQuotient(x, y)))
	case opPower:
		estimate := roundedPower(asFloat(a), asFloat(b))
		if estimate.Null() || !x.IsInt() || !y.IsInt() || y.Sign() < 0 {
			return estimate
		}
		x.SetInt(new(big.Int).Exp(x.Num(), y.Num(), nil)) // The estimate is finite, so this has about 1,024 bits at most.
	}
	return fromRat(x)
}

func truncatedQuotient(x, y *big.Rat) *big.Rat {
	quotient := new(big.Rat).Quo(x, y)
	return quotient.SetInt(new(big.Int).Quo(quotient.Num(), quotient.Denom()))
}

// isArithmetic reports whether n is an arithmetic operator.
func (n *node) isArithmetic() bool { return n.op >= opAdd && n.op <= opPower }

// mayNeedBig reports whether n is arithmetic that can need calculateExactly. The commonest kind,
// the remainder of a declared field by a constant, cannot.
func (n *node) mayNeedBig() bool {
	if n.op == opModulo && (n.args[0].op == opIntKey || n.args[0].op == opAttr) && n.args[1].op == opLiteral {
		return false
	}
	return n.isArithmetic()
}
