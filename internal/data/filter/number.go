package filter

import (
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file reads numbers from text, so that none is rounded to some other row's key.

// parseNumber reads a number in a filter. One with a point or an exponent is the nearest double,
// unless it is a whole number from 2^53 to 2^63 in magnitude. That becomes an Int64 whose Bytes
// are its text; see writtenAsFloat.
func parseNumber(digits string) (schema.Value, error) {
	if n, err := strconv.ParseInt(digits, 0, 64); err == nil {
		if decimal, err := strconv.ParseInt(strings.ReplaceAll(digits, "_", ""), 10, 64); err == nil && decimal != n {
			return schema.Value{}, errors.New("has a leading zero, so it could be octal or decimal")
		}
		return integer(n), nil
	}
	x, err := strconv.ParseFloat(digits, 64)
	if err != nil || !strings.ContainsAny(digits, ".eE") {
		return schema.Value{}, errors.New("is neither a 64-bit integer nor a finite number")
	}
	if x != math.Trunc(x) || math.Abs(x) > 1<<63 {
		return double(x), nil
	}
	n, whole := wholeNumber(digits)
	switch {
	case whole && isLarge(x):
		return schema.Value{Type: schema.Int64, Int: n, Bytes: []byte(digits)}, nil
	case whole || x == 1<<63 && aboveEveryInteger(digits):
		return double(x), nil
	}
	return schema.Value{}, errors.New("has more digits than a Double holds, and would be rounded to an integer")
}

// aboveEveryInteger reports whether a decimal of ordinary length is at least 2^63.
func aboveEveryInteger(digits string) bool {
	if len(digits) > 64 {
		return false
	}
	exact, ok := new(big.Rat).SetString(digits)
	return ok && exact.Cmp(new(big.Rat).SetUint64(1<<63)) >= 0
}

// writtenAsFloat reports whether an integer constant was written with a point or an exponent.
func writtenAsFloat(v schema.Value) bool { return v.Type == schema.Int64 && len(v.Bytes) > 0 }

// isLarge reports whether several 64-bit integers are rounded to x.
func isLarge(x float64) bool { return math.Abs(x) >= 1<<53 && math.Abs(x) <= 1<<63 }

// FitsDouble reports whether the text of a number means the same in a filter as the nearest double does.
func FitsDouble(digits string) bool {
	v, err := parseNumber(digits)
	return err == nil && compare(v, double(asFloat(v))) == 0
}

// wholeNumber returns the value of a decimal with a point or an exponent, if that is exactly an int64.
func wholeNumber(digits string) (n int64, ok bool) {
	mantissa, exponent := digits, int64(0)
	if i := strings.IndexAny(digits, "eE"); i >= 0 {
		var err error
		mantissa = digits[:i]
		if exponent, err = strconv.ParseInt(digits[i+1:], 10, 32); err != nil {
			return 0, false
		}
	}
	mantissa, negative := strings.CutPrefix(mantissa, "-")
	before, after, _ := strings.Cut(mantissa, ".")
	all := strings.TrimLeft(before+after, "0")
	significant := strings.TrimRight(all, "0")
	zeros := exponent - int64(len(after)) + int64(len(all)-len(significant))
	switch {
	case significant == "":
		return 0, true
	case zeros < 0 || zeros > 18:
		return 0, false
	case negative:
		significant = "-" + significant
	}
	n, err := strconv.ParseInt(significant+strings.Repeat("0", int(zeros)), 10, 64)
	return n, err == nil
}

// jsonNumber reads a number in a JSON value. An integer keeps every digit, and so does a whole
// number of 64 bits that has a point or an exponent. Any other is the nearest double.
func jsonNumber(item []byte) schema.Value {
	digits := transient(item)
	plain := !strings.ContainsAny(digits, ".eE")
	if plain {
		if n, err := strconv.ParseInt(digits, 10, 64); err == nil {
			return integer(n)
		}
	}
	x, _ := strconv.ParseFloat(digits, 64) // an infinity if out of range, which still orders rightly
	if plain && finite(x) && x != 0 {
		return schema.Value{Type: schema.Double, Float: x, Bytes: item}
	}
	if isLarge(x) {
		if n, ok := wholeNumber(digits); ok {
			return integer(n)
		}
	}
	return double(x)
}

// slowToParse reports whether strconv may have needed long arithmetic to read some digits as x. It does for
// a number outside the normal range of a double, and may for one of over 19 digits. That is slow if the exponent is large.
func slowToParse(digits []byte, x float64) bool {
	size := math.Abs(x)
	if size > 1e-30 && size < 1e30 {
		return false
	}
	mantissa := transient(digits)
	if i := strings.IndexAny(mantissa, "eE"); i >= 0 {
		mantissa = mantissa[:i]
	}
	isZero := !strings.ContainsAny(mantissa, "123456789")
	return !isZero && (len(mantissa) > 19 || size < 0x1p-1022 || !finite(x))
}

// besideFloat returns a constant as it is compared with a Float field. A small number is rounded as the
// field would round it, so that a row written with 0.1 is equal to 0.1. From 2^24 that would change whole
// numbers, so there it is done only to a number with a point or an exponent that is how a Float is printed.
func besideFloat(v schema.Value) schema.Value {
	if v.Type == schema.Int64 && !writtenAsFloat(v) {
		return v
	}
	x := asFloat(v)
	rounded := float64(float32(x))
	printed, _ := strconv.ParseFloat(strconv.FormatFloat(rounded, 'g', -1, 32), 64)
	if rounded != 0 && (math.Abs(x) < 1<<24 || printed == x) {
		return double(rounded)
	}
	return double(x)
}

// besideJSON returns a constant as it is compared with a JSON value. A large double from a
// template becomes the number that its writer would have put in the JSON.
func besideJSON(v schema.Value) schema.Value {
	if v.Type == schema.Double && isLarge(v.Float) {
		return jsonNumber(strconv.AppendFloat(nil, v.Float, 'e', -1, 64))
	}
	return v
}
