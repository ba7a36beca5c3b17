package filter

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Two JSON arrays or objects are equal if they have the same canonical form. It ignores spaces, the order of
// members and the spelling of numbers and strings. It is made in one pass, however deep the value is.

// canonicalByteWork is the cost of giving one byte of JSON its canonical form.
const canonicalByteWork = 16

// AppendCanonical appends bytes that are the same for two JSON values only if those are equal, and are no prefix of another value's.
func AppendCanonical(dst, value []byte) []byte {
	var r row
	defer r.release()
	dst, _ = r.appendCanonical(dst, value)
	return dst
}

// isComposite reports whether v is a JSON array or object.
func isComposite(v schema.Value) bool { return v.Type == schema.JSON && len(v.Bytes) > 0 }

func (r *row) equalComposites(a, b []byte) bool {
	if !r.meter.spend(canonicalByteWork * (len(a) + len(b))) {
		return false
	}
	a, _ = r.appendCanonical(nil, a)
	b, _ = r.appendCanonical(nil, b)
	return bytes.Equal(a, b)
}

// appendCanonical appends the canonical form of the value that s starts with, and returns what follows it.
func (r *row) appendCanonical(dst, s []byte) (_, rest []byte) {
	s = skipSeparators(s)
	switch {
	case len(s) > 0 && s[0] == '[':
		dst = append(dst, '[')
		for s = skipSeparators(s[1:]); len(s) > 0 && s[0] != ']'; s = skipSeparators(s) {
			dst, s = r.appendCanonical(dst, s)
		}
		return append(dst, ']'), s[min(1, len(s)):]
	case len(s) > 0 && s[0] == '{':
		return r.appendObjectDigest(append(dst, '{'), s[1:])
	}
	item, rest := nextJSON(s)
	return appendScalar(dst, r.fromJSON(item)), rest
}

// appendObjectDigest reads the members of an object. A digest spares each enclosing object from copying them as it sorts its own.
func (r *row) appendObjectDigest(dst, s []byte) (_, rest []byte) {
	members := map[string][]byte{}
	for s = skipSeparators(s); len(s) > 0 && s[0] != '}'; s = skipSeparators(s) {
		var name, member []byte
		name, s = r.appendCanonical(nil, s)
		member, s = r.appendCanonical(name, s)
		members[string(name)] = member
	}
	digest := sha256.New()
	for _, member := range slices.SortedFunc(maps.Values(members), bytes.Compare) {
		digest.Write(member)
	}
	return digest.Sum(dst), s[min(1, len(s)):]
}

func appendScalar(dst []byte, v schema.Value) []byte {
	spelling := v.Bytes // of a string, or of an integer beyond 64 bits
	switch {
	case v.Type == schema.Int64 || v.Type == schema.Bool || v.Type == schema.Double && v.Float == 0:
		spelling = strconv.AppendInt(nil, v.Int, 10)
	case v.Type != schema.Double || len(v.Bytes) > 0:
	case v.Float == math.Trunc(v.Float):
		spelling = strconv.AppendFloat(nil, v.Float, 'f', 0, 64)
	default:
		spelling = strconv.AppendFloat(nil, v.Float, 'x', -1, 64)
	}
	dst = binary.AppendUvarint(append(dst, byte(v.Type.Family())), uint64(len(spelling)))
	return append(dst, spelling...)
}
