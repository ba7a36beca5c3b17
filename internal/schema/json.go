package schema

import (
	"bytes"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// MaxJSONDepth is how deeply the arrays and objects of a JSON value may nest. Clients' parsers give
// up at about a thousand levels, and one such row would fail every read that includes it.
const MaxJSONDepth = 256

// CheckNew is Check for a value that is not yet in any collection. It adds the rules that rows
// written by earlier versions may break, and which must not keep those from being restored.
func (f *Field) CheckNew(v Value) error {
	if err := f.Check(v); err != nil || v.Type != JSON {
		return err
	}
	if jsonDepth(v.Bytes) > MaxJSONDepth {
		return invalid("the JSON is nested over %d deep", MaxJSONDepth)
	}
	return CheckJSONEscapes(v.Bytes)
}

// jsonDepth returns how deeply valid JSON nests.
func jsonDepth(text []byte) (deepest int) {
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
			deepest = max(deepest, depth)
		case c == ']' || c == '}':
			depth--
		}
	}
	return deepest
}

// CheckJSONEscapes refuses JSON text that has half of a surrogate pair, such as \ud83d alone. That is
// no character, and Go's decoder would turn every such half into the same U+FFFD.
func CheckJSONEscapes(text []byte) error {
	for {
		i := bytes.IndexByte(text, '\\')
		if i < 0 || i+2 > len(text) {
			return nil
		}
		text = text[i:]
		switch first := escapedCodeUnit(text); {
		case !utf16.IsSurrogate(first):
			text = text[2:]
		case utf16.DecodeRune(first, escapedCodeUnit(text[6:])) != utf8.RuneError:
			text = text[12:]
		default:
			return invalid("a string has %s, which is half of a surrogate pair; it may have been cut in the middle of a character", text[:6])
		}
	}
}

// escapedCodeUnit returns the number in a leading \uXXXX, or 0.
func escapedCodeUnit(text []byte) rune {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	n, _ := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(n)
}
