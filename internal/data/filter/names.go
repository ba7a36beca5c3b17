package filter

import (
	"iter"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Names yields every word of a filter that could name a field, under any schema. Keywords are among them.
func Names(source string) iter.Seq[string] {
	return func(yield func(string) bool) {
		l := lexer{source: source}
		var last, beforeLast string
		for l.next(); l.token != ""; beforeLast, last = last, l.next() {
			isMember := isString(l.token) && last == "[" && beforeLast == schema.DynamicField
			if (isMember || isLetter(l.token[0]) && last != "{") && !yield(strings.Trim(l.token, `"'`)) {
				return
			}
		}
	}
}
