package filter

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// lexer holds one token of a filter at a time. After the first error it is at
// the end, so the parser winds down by itself and checks once.
type lexer struct {
	schema *schema.Schema
	source string
	token  string // empty at the end
	start  int    // where token is in source
	err    error
}

// IsReserved reports whether a filter would take a field's name for a keyword.
func IsReserved(name string) bool {
	switch strings.ToLower(name) {
	case "true", "false", "null", "not", "exists":
		return true
	}
	return false
}

func isDigit(c byte) bool  { return c >= '0' && c <= '9' }
func isLetter(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' || c == '_' || c == '$' }

// next moves on, and returns the token that it left.
func (l *lexer) next() string {
	left := l.token
	if l.err == nil {
		rest := strings.TrimLeft(l.source[l.start+len(left):], " \t\r\n")
		l.start, l.token = len(l.source)-len(rest), rest[:tokenLength(rest)]
	}
	return left
}

func tokenLength(s string) int {
	n := 1
	switch {
	case s == "":
		return 0
	case isLetter(s[0]):
		for n < len(s) && (isLetter(s[n]) || isDigit(s[n])) {
			n++
		}
	case isNumber(s):
		for n < len(s) && (isDigit(s[n]) || isLetter(s[n]) || s[n] == '.' || (s[n] == '-' || s[n] == '+') && s[n-1]|0x20 == 'e') {
			n++
		}
	case isString(s):
		for ; n < len(s) && s[n] != s[0]; n++ {
			if s[n] == '\\' {
				n++
			}
		}
		if n >= len(s) {
			return 1 // a lone quote
		}
		n++
	case len(s) > 1:
		switch s[:2] {
		case "==", "!=", "<>", "<=", ">=", "&&", "||", "**":
			n++
		}
	}
	return n
}

func isNumber(s string) bool {
	return s != "" && (isDigit(s[0]) || s[0] == '.' && len(s) > 1 && isDigit(s[1]))
}

func isString(s string) bool { return s != "" && (s[0] == '"' || s[0] == '\'') }

// accept moves on if the token is want, in any case.
func (l *lexer) accept(want string) bool {
	if len(l.token) != len(want) || !strings.EqualFold(l.token, want) {
		return false
	}
	l.next()
	return true
}

// keyword is accept for a word that stands where the name of a field could. An old collection
// may have a field of that name, and then there is no telling which is meant.
func (l *lexer) keyword(want string) bool {
	word := l.token
	if !l.accept(want) {
		return false
	}
	if word == l.schema.Key.Name || l.schema.Attr(word) >= 0 {
		l.fail("%s is both a keyword and the name of a field; the field cannot be filtered, and the keyword needs other capitals", word)
	}
	return true
}

func (l *lexer) expect(want string) {
	if !l.accept(want) {
		l.unexpected(strconv.Quote(want))
	}
}

func (l *lexer) unexpected(want string) {
	if l.token == "" {
		l.fail("expected %s, but the filter ends", want)
	} else {
		l.fail("expected %s, but found %.40q", want, l.token)
	}
}

func (l *lexer) fail(format string, args ...any) { l.failWith(failure.Invalid, format, args...) }

func (l *lexer) failWith(code failure.Code, format string, args ...any) {
	if l.err == nil {
		l.err = code.Errorf("cannot parse filter expression %.120q at offset %d: %s", l.source, l.start, fmt.Sprintf(format, args...))
	}
	l.token = ""
}

// literal reads a number with its sign, a string or a Bool, if one is next.
func (l *lexer) literal() (v schema.Value, ok bool) {
	switch {
	case isNumber(l.token):
		return l.number(l.token), true
	case l.token == "-" && isNumber(l.source[l.start+1:]) && !l.beforePower():
		minus := l.start
		l.next()
		return l.number(l.source[minus : l.start+len(l.token)]), true
	case isString(l.token):
		return l.quoted(), true
	case l.keyword("true"):
		return schema.BoolValue(true), true
	case l.keyword("false"):
		return schema.BoolValue(false), true
	}
	return v, false
}

// peek returns the next token.
func (l *lexer) peek() string {
	ahead := *l
	ahead.next()
	return ahead.token
}

// beforePower reports whether the next token is followed by "**", which binds more tightly than a sign.
func (l *lexer) beforePower() bool {
	ahead := *l
	ahead.next()
	ahead.next()
	return ahead.token == "**"
}

// spacedAsOperator reports whether the token is a + or a - that is written as if it stood between two
// operands, as in "a - 1" and "a-1", and not as a sign, as in "not -1".
func (l *lexer) spacedAsOperator() bool {
	if l.token != "-" && l.token != "+" {
		return false
	}
	spaceAt := func(i int) bool { return i >= 0 && i < len(l.source) && l.source[i] <= ' ' }
	return !spaceAt(l.start-1) || spaceAt(l.start+1)
}

func (l *lexer) number(digits string) schema.Value {
	defer l.next()
	v, err := parseNumber(digits)
	if err != nil {
		l.fail("%.40s %v", digits, err)
	}
	return v
}

func (l *lexer) quoted() schema.Value {
	defer l.next()
	if len(l.token) == 1 {
		l.fail("the string has no closing quote")
		return text("")
	}
	inside := l.token[1 : len(l.token)-1]
	if !strings.Contains(inside, `\`) {
		return text(inside)
	}
	plain, ok := unescape(nil, inside)
	if !ok {
		l.fail("the string has an unknown escape; write a backslash twice")
	} else if !utf8.Valid(plain) {
		l.fail("the string has half of a surrogate pair")
	}
	return schema.Value{Type: schema.String, Bytes: plain}
}
