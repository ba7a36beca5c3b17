package filter

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file tests a value against a set or a pattern of which only digests are known.

// digested returns the opDigested that passes the same rows as an opIn, opLike, opContainsAny or opContainsAll.
func (n node) digested() node {
	var digests []schema.Value
	if n.op == opLike {
		digests = digestPattern(n.values[0].Bytes)
	} else {
		digests = new(row).digestSet(n.values)
	}
	return node{op: opDigested, args: n.args, values: slices.Insert(digests, 0, integer(int64(n.op)))}
}

// fitsDigests is fits for an opDigested.
func (r *row) fitsDigests(v schema.Value, n *node) bool {
	test, digests := op(n.values[0].Int), n.values[1:]
	switch test {
	case opIn:
		return inSet(digests, r.digest(v, maxDepth))
	case opLike:
		return v.Type == schema.String && likeDigests(v.Bytes, digests)
	}
	elements, isList := r.elementsOf(v)
	found := 0
	for _, digest := range r.digestSet(elements) {
		if inSet(digests, digest) {
			found++
		}
	}
	if test == opContainsAny {
		return found > 0
	}
	return isList && found == len(digests)
}

func (r *row) digestSet(values []schema.Value) []schema.Value {
	digests := make([]schema.Value, len(values))
	for i, v := range values {
		digests[i] = r.digest(v, maxDepth)
	}
	return sortedSet(digests)
}

// digest is the same for a value and a constant only if they are equal. It reads lists down to a depth.
func (r *row) digest(v schema.Value, depth int) schema.Value {
	family, spelling := v.Type.Family(), v.Bytes
	elements, isList := r.elementsOf(v)
	switch {
	case isList && depth > 0:
		family, spelling = schema.Array, nil
		for _, element := range elements {
			spelling = append(spelling, r.digest(element, depth-1).Bytes...)
		}
	case v.Type == schema.Bool:
		spelling = []byte{byte(v.Int)}
	case family == schema.Double && finite(v.Float):
		spelling = []byte(asRat(v).String())
	}
	sum := sha256.Sum256(append([]byte{byte(family)}, spelling...))
	return text(string(sum[:]))
}

// elementsOf returns the elements of an Array or of a JSON array.
func (r *row) elementsOf(v schema.Value) (elements []schema.Value, isList bool) {
	if v.Type == schema.Array {
		return slices.Collect(v.Elements()), true
	}
	if !isArray(v) {
		return nil, false
	}
	for item, rest := nextJSON(v.Bytes[1:]); item != nil; item, rest = nextJSON(rest) {
		elements = append(elements, r.fromJSON(item))
	}
	return elements, true
}

// A digested pattern has two values for each part: the length of some plain text and its digest,
// or one of these and a null.
const (
	anyText      = -1
	anyCharacter = -2
)

func digestPattern(pattern []byte) (parts []schema.Value) {
	var plain []byte
	endPlain := func() {
		if len(plain) > 0 {
			sum := sha256.Sum256(plain)
			parts, plain = append(parts, integer(int64(len(plain))), text(string(sum[:]))), nil
		}
	}
	for i := 0; i < len(pattern); i++ {
		switch {
		case pattern[i] == '%':
			endPlain()
			parts = append(parts, integer(anyText), schema.Value{})
		case pattern[i] == '_':
			endPlain()
			parts = append(parts, integer(anyCharacter), schema.Value{})
		case pattern[i] == '\\' && i+1 < len(pattern):
			i++
			fallthrough
		default:
			plain = append(plain, pattern[i])
		}
	}
	endPlain()
	return parts
}

// likeDigests is like for the result of digestPattern.
func likeDigests(s []byte, parts []schema.Value) bool {
	var retryText []byte // where the last % ended, to let it take more
	var retryParts []schema.Value
	for len(s) > 0 || len(parts) > 1 {
		length := int64(0)
		if len(parts) > 1 {
			length = parts[0].Int
		}
		switch {
		case length == anyText:
			parts = parts[2:]
			retryText, retryParts = s, parts
		case length == anyCharacter && len(s) > 0:
			s, parts = afterRune(s), parts[2:]
		case length > 0 && length <= int64(len(s)) && hasDigest(s[:length], parts[1].Bytes):
			s, parts = s[length:], parts[2:]
		case len(retryText) > 0:
			retryText = afterRune(retryText)
			s, parts = retryText, retryParts
		default:
			return false
		}
	}
	return true
}

func hasDigest(s, digest []byte) bool {
	sum := sha256.Sum256(s)
	return bytes.Equal(sum[:], digest)
}
