package filter

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/schema"
)

// lexer holds one token of a filter at a time. After the first error it is at
// the end, so the parser winds down by itself and checks once.
type lexer struct {
	source string
	token  string // empty at the end
	start  int    // where token is in source
	err    error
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
	case l.token == "-" && isNumber(l.source[l.start+1:]):
		minus := l.start
		l.next()
		return l.number(l.source[minus : l.start+len(l.token)]), true
	case isString(l.token):
		return l.quoted(), true
	case l.accept("true"):
		return schema.BoolValue(true), true
	case l.accept("false"):
		return schema.BoolValue(false), true
	}
	return v, false
}

func (l *lexer) number(digits string) schema.Value {
	defer l.next()
	n, err := strconv.ParseInt(digits, 0, 64)
	if err == nil {
		return integer(n)
	}
	// An integer that is too big must not be rounded to some other row's key.
	x, err := strconv.ParseFloat(digits, 64)
	if err != nil || !strings.ContainsAny(digits, ".eE") {
		l.fail("%.40s is neither a 64-bit integer nor a finite number", digits)
	}
	return double(x)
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
	}
	return schema.Value{Type: schema.String, Bytes: plain}
}
