// Package analysis turns text into terms, as a field's analyzer_params describe, and matches terms and phrases.
//
// Invariant: terms are never stored. Rows and queries go through the same Analyzer in the same process.
package analysis

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/text/unicode/norm"
)

// Token is one term of a text.
type Token struct {
	Term string
	// Position counts the tokenizer's tokens, so a word that a filter has dropped leaves a gap.
	Position int
	// Start and End are the offsets of its word in the text, in bytes.
	Start, End int
}

// Analyzer is a tokenizer and some filters. It is immutable.
type Analyzer struct {
	inWord      func(rune) bool
	asciiInWord [utf8.RuneSelf]bool // a table of inWord
	filters     []tokenFilter
}

// tokenFilter returns what a term becomes, or "" to drop it.
type tokenFilter func(term string) string

// Tokens yields the terms of a text, with their accents composed. They may point into it.
func (a *Analyzer) Tokens(text []byte) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		source := unsafe.String(unsafe.SliceData(text), len(text))
		ascii := !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf })
		for position, end := 0, 0; ; position++ {
			start := a.skip(source, end, false)
			if start == len(source) {
				return
			}
			end = a.skip(source, start, true)
			word := source[start:end]
			if !ascii {
				word = norm.NFC.String(word)
			}
			term := a.filter(word)
			if term != "" && !yield(Token{term, position, start, end}) {
				return
			}
		}
	}
}

// skip returns the end of the run of word characters, or of other characters, that begins at an offset.
func (a *Analyzer) skip(text string, from int, inWord bool) int {
	for i, c := range text[from:] {
		if c < utf8.RuneSelf && a.asciiInWord[c] != inWord || c >= utf8.RuneSelf && a.inWord(c) != inWord {
			return from + i
		}
	}
	return len(text)
}

func (a *Analyzer) filter(term string) string {
	for i := 0; i < len(a.filters) && term != ""; i++ {
		term = a.filters[i](term)
	}
	return term
}

// Limits on the text of a search or a match.
const (
	MaxQueryBytes = 65535
	MaxQueryTerms = 4096
)

// QueryTerms returns the distinct terms of a query, in order, and how often each occurs.
func (a *Analyzer) QueryTerms(text []byte) (terms []string, counts []float64, err error) {
	if len(text) > MaxQueryBytes || !utf8.Valid(text) {
		return nil, nil, fmt.Errorf("the text must be UTF-8, of at most %d bytes", MaxQueryBytes)
	}
	seen := map[string]float64{}
	for token := range a.Tokens(bytes.Clone(text)) {
		seen[token.Term]++
	}
	if len(seen) > MaxQueryTerms {
		return nil, nil, fmt.Errorf("the text has %d different terms, over the limit of %d", len(seen), MaxQueryTerms)
	}
	terms = slices.Sorted(maps.Keys(seen))
	for _, term := range terms {
		counts = append(counts, seen[term])
	}
	return terms, counts, nil
}
