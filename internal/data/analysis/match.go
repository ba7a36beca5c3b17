package analysis

import (
	"fmt"
	"slices"
)

// MaxPhraseTerms bounds the work of matching a phrase with one text.
const MaxPhraseTerms = 256

// Matcher tests texts for some terms, or for a phrase. It is immutable.
type Matcher struct {
	// A text that matches has at least Least of Terms, which are distinct and in order. Least is positive.
	Terms []string
	Least int

	analyzer *Analyzer
	phrase   []phraseWord // nil unless it matches a phrase
	slop     int
}

type phraseWord struct {
	term     int // in Matcher.Terms
	position int
}

// MatchTerms returns a Matcher for the texts that have at least so many of a query's terms.
func (a *Analyzer) MatchTerms(query []byte, least int) (*Matcher, error) {
	terms, _, err := a.QueryTerms(query)
	return &Matcher{Terms: terms, Least: max(least, 1), analyzer: a}, err
}

// MatchPhrase returns a Matcher for the texts that have a query's terms in its order. The terms may be out of place
// by up to slop positions, relative to each other. So one word in between takes 1, and swapping two neighbours takes 2.
func (a *Analyzer) MatchPhrase(query []byte, slop int) (*Matcher, error) {
	m, err := a.MatchTerms(query, 1)
	if err != nil {
		return nil, err
	}
	m.Least, m.slop = max(len(m.Terms), 1), slop
	for token := range a.Tokens(query) {
		term, _ := slices.BinarySearch(m.Terms, token.Term)
		m.phrase = append(m.phrase, phraseWord{term, token.Position})
	}
	if len(m.phrase) > MaxPhraseTerms {
		return nil, fmt.Errorf("the phrase has %d terms, over the limit of %d", len(m.phrase), MaxPhraseTerms)
	}
	return m, nil
}

// Match reports whether a text matches. It also returns how many positions it looked up, as a measure of its work.
func (m *Matcher) Match(text []byte) (matches bool, lookups int) {
	positions, found := make([][]int, len(m.Terms)), 0
	for token := range m.analyzer.Tokens(text) {
		term, wanted := slices.BinarySearch(m.Terms, token.Term)
		if !wanted {
			continue
		}
		if positions[term] == nil {
			found++
		}
		if found == m.Least && m.phrase == nil {
			return true, 0
		}
		positions[term] = append(positions[term], token.Position)
	}
	if found < m.Least {
		return false, 0
	}
	return m.findPhrase(positions)
}

// findPhrase looks for an occurrence of each word whose shift, its position in the text less that in the phrase,
// lies in one window of slop. The window only moves forward, to the first place that suits the word that did not fit.
func (m *Matcher) findPhrase(positions [][]int) (found bool, lookups int) {
	unused := make([]int, len(m.Terms)) // each term's first position that no earlier word of the phrase has taken
	window := -m.phrase[len(m.phrase)-1].position
	for i := 0; i < len(m.phrase); lookups++ {
		word := m.phrase[i]
		occurrences := positions[word.term]
		at, _ := slices.BinarySearch(occurrences, max(window+word.position, unused[word.term]))
		if at == len(occurrences) {
			return false, lookups
		}
		if shift := occurrences[at] - word.position; shift > window+m.slop {
			window, i = shift-m.slop, 0
			clear(unused)
		} else {
			unused[word.term] = occurrences[at] + 1
			i++
		}
	}
	return true, lookups
}
