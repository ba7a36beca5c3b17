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

// maxJSONDigits is the most digits in a row that a JSON number may have. Python's parser fails on a longer integer.
const maxJSONDigits = 4300

// CheckNew is Check for a value that is not yet in any collection. It adds the rules that rows
// written by earlier versions may break, and which must not keep those from being restored.
func (f *Field) CheckNew(v Value) error {
	if f.Lowered != nil {
		lowered := *f
		lowered.MaxLength, lowered.MaxCapacity = f.Lowered.MaxLength, f.Lowered.MaxCapacity
		return lowered.Check(v)
	}
	if err := f.Check(v); err != nil || v.Type != JSON {
		return err
	}
	if err := checkJSONLimits(v.Bytes); err != nil {
		return err
	}
	return CheckJSONEscapes(v.Bytes)
}

// checkJSONLimits refuses valid JSON that nests too deeply, or has too long a number.
func checkJSONLimits(text []byte) error {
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
			if depth > MaxJSONDepth {
				return invalid("the JSON is nested over %d deep", MaxJSONDepth)
			}
		case c == ']' || c == '}':
			depth--
		case isDigit(c):
			start := i
			for i+1 < len(text) && isDigit(text[i+1]) {
				i++
			}
			if i+1-start > maxJSONDigits {
				return invalid("the JSON has a number of over %d digits", maxJSONDigits)
			}
		}
	}
	return nil
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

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
