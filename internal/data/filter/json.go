package filter

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// JSON is checked when it is written, so this file only finds its way through it.
// Given anything else it returns nonsense, but it returns.

// nextJSON splits off the next value or member name of a document, or of the
// inside of an array or object. At the end, item is nil.
func nextJSON(s []byte) (item, rest []byte) {
	s = skipSeparators(s)
	end := 0
	for depth := 0; end < len(s); end++ {
		c := s[end]
		if depth == 0 && (c <= ' ' || c == ',' || c == ':' || c == ']' || c == '}') {
			break
		}
		switch c {
		case '[', '{':
			depth++
		case ']', '}':
			depth--
		case '"':
			for end++; end < len(s) && s[end] != '"'; end++ {
				if s[end] == '\\' {
					end++
				}
			}
		}
	}
	if end == 0 || end > len(s) {
		return nil, nil
	}
	return s[:end], s[end:]
}

func skipSeparators(s []byte) []byte {
	for len(s) > 0 && (s[0] <= ' ' || s[0] == ',' || s[0] == ':') {
		s = s[1:]
	}
	return s
}

// follow returns the value at the end of a path of member names and positions.
func (r *row) follow(document []byte, path []schema.Value) schema.Value {
	if !r.meter.spend(jsonByteWork * len(document)) {
		return missing
	}
	item, _ := nextJSON(document)
	for _, step := range path {
		switch {
		case !r.meter.spend(jsonByteWork * len(item)):
			return missing
		case item != nil && item[0] == '{' && step.Type == schema.String:
			item = r.member(item, step.Bytes)
		case item != nil && item[0] == '[' && step.Type == schema.Int64:
			item = element(item, step.Int)
		default:
			return missing
		}
	}
	return r.fromJSON(item)
}

// member returns an object's member. If the name is given twice it returns the last, as the
// JSON parsers of clients do.
func (r *row) member(object, name []byte) (last []byte) {
	for key, rest := nextJSON(object[1:]); key != nil; key, rest = nextJSON(rest) {
		var item []byte
		item, rest = nextJSON(rest)
		if bytes.Equal(r.fromJSON(key).Bytes, name) {
			last = item
		}
	}
	return last
}

// SelectMembers returns a copy of a JSON object with only the members whose names are wanted.
// It keeps their text as it is, so the copy is never longer than the object.
func SelectMembers(object []byte, wanted map[string]bool) []byte {
	return selectMembers(object, wanted, true)
}

// DropMembers is SelectMembers for the members whose names are not listed.
func DropMembers(object []byte, unwanted map[string]bool) []byte {
	return selectMembers(object, unwanted, false)
}

func selectMembers(object []byte, listed map[string]bool, keepListed bool) []byte {
	var r row
	defer r.release()
	object, _ = nextJSON(object)
	selected := []byte{'{'}
	for key, rest := nextJSON(object[min(1, len(object)):]); key != nil; key, rest = nextJSON(rest) {
		var item []byte
		item, rest = nextJSON(rest)
		if listed[string(r.fromJSON(key).Bytes)] != keepListed {
			continue
		}
		if len(selected) > 1 {
			selected = append(selected, ',')
		}
		selected = append(append(append(selected, key...), ':'), item...)
	}
	return append(selected, '}')
}

func isJSONNull(document []byte) bool { return string(bytes.TrimSpace(document)) == "null" }

func element(array []byte, position int64) []byte {
	item, rest := nextJSON(array[1:])
	for ; item != nil && position > 0; position-- {
		item, rest = nextJSON(rest)
	}
	return item
}

func isArray(v schema.Value) bool {
	return v.Type == schema.JSON && len(v.Bytes) > 0 && v.Bytes[0] == '['
}

func arrayLength(v schema.Value) schema.Value {
	if v.Type == schema.Array {
		return integer(int64(v.Len()))
	}
	if !isArray(v) {
		return missing
	}
	var n int64
	for item, rest := nextJSON(v.Bytes[1:]); item != nil; item, rest = nextJSON(rest) {
		n++
	}
	return integer(n)
}

// fromJSON gives a scalar its own type, and leaves an array or object as JSON.
func (r *row) fromJSON(item []byte) schema.Value {
	switch {
	case item == nil || item[0] == 'n':
		return missing
	case item[0] == '[' || item[0] == '{':
		return schema.Value{Type: schema.JSON, Bytes: item}
	case item[0] == 't' || item[0] == 'f':
		return schema.BoolValue(item[0] == 't')
	case item[0] == '"' && len(item) >= 2:
		return schema.Value{Type: schema.String, Bytes: r.unquote(item[1 : len(item)-1])}
	}
	number := jsonNumber(item)
	if number.Type == schema.Double && slowToParse(item, number.Float) {
		r.meter.spend(slowNumberWork)
	}
	return number
}

// maxScratch bounds the unescaped strings that pile up while a long filter tests one row.
const maxScratch = 1 << 20

func (r *row) unquote(s []byte) []byte {
	if bytes.IndexByte(s, '\\') < 0 {
		return s
	}
	if r.scratch == nil {
		r.scratch = scratches.Get().(*[]byte)
		*r.scratch = (*r.scratch)[:0]
	}
	if len(*r.scratch) > maxScratch {
		*r.scratch = nil // Values that are still in use keep the old memory alive.
	}
	start := len(*r.scratch)
	*r.scratch, _ = unescape(*r.scratch, transient(s))
	return (*r.scratch)[start:]
}

// transient views b as a string that must not outlive the call.
func transient(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// unescape appends s with the escapes of JSON, Go and Python resolved. It keeps
// \% and \_ for like, and reports whether it knew every other escape.
func unescape(dst []byte, s string) (_ []byte, ok bool) {
	for {
		plain, rest, found := strings.Cut(s, `\`)
		if dst = append(dst, plain...); !found || rest == "" {
			return dst, !found
		}
		switch rest[0] {
		case '\'', '"', '/':
			dst, s = append(dst, rest[0]), rest[1:]
		case '%', '_':
			dst, s = append(dst, '\\', rest[0]), rest[1:]
		default:
			var c rune
			if c, s, ok = escapedRune(s[len(plain):]); !ok {
				return dst, false
			}
			dst = appendCodePoint(dst, c)
		}
	}
}

// appendCodePoint is utf8.AppendRune, except that half of a surrogate pair, which an old row may
// have, is encoded like any other number. That is not valid UTF-8, but it equals no other text.
func appendCodePoint(dst []byte, c rune) []byte {
	if utf16.IsSurrogate(c) {
		return append(dst, 0xe0|byte(c>>12), 0x80|byte(c>>6)&0x3f, 0x80|byte(c)&0x3f)
	}
	return utf8.AppendRune(dst, c)
}

// escapedRune reads the escape that s starts with, or both of a surrogate pair.
func escapedRune(s string) (c rune, rest string, ok bool) {
	if high := hexEscape(s); utf16.IsSurrogate(high) {
		if c := utf16.DecodeRune(high, hexEscape(s[6:])); c != utf8.RuneError {
			return c, s[12:], true
		}
		return high, s[6:], true
	}
	c, _, rest, err := strconv.UnquoteChar(s, 0)
	return c, rest, err == nil
}

// hexEscape returns the number in a leading \uXXXX, or 0.
func hexEscape(s string) rune {
	if len(s) < 6 || s[:2] != `\u` {
		return 0
	}
	n, _ := strconv.ParseUint(s[2:6], 16, 16)
	return rune(n)
}
