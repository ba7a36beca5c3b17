package analysis

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/arabic"
	"github.com/blevesearch/snowballstem/danish"
	"github.com/blevesearch/snowballstem/dutch"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/finnish"
	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/german"
	"github.com/blevesearch/snowballstem/hungarian"
	"github.com/blevesearch/snowballstem/italian"
	"github.com/blevesearch/snowballstem/norwegian"
	"github.com/blevesearch/snowballstem/portuguese"
	"github.com/blevesearch/snowballstem/romanian"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
	"github.com/blevesearch/snowballstem/swedish"
	"github.com/blevesearch/snowballstem/tamil"
	"github.com/blevesearch/snowballstem/turkish"
)

// stemmers has the Snowball algorithm of each language.
var stemmers = map[string]func(*snowballstem.Env) bool{
	"arabic":     arabic.Stem,
	"danish":     danish.Stem,
	"dutch":      dutch.Stem,
	"english":    english.Stem,
	"finnish":    finnish.Stem,
	"french":     french.Stem,
	"german":     german.Stem,
	"hungarian":  hungarian.Stem,
	"italian":    italian.Stem,
	"norwegian":  norwegian.Stem,
	"portuguese": portuguese.Stem,
	"romanian":   stemRomanian,
	"russian":    russian.Stem,
	"spanish":    spanish.Stem,
	"swedish":    swedish.Stem,
	"tamil":      tamil.Stem,
	"turkish":    turkish.Stem,
}

// The library has Snowball's algorithms from before its version 2, which know only one spelling of some words. The respellings give them that one.
// See journal/search/folding-and-stemming.md.
var respellings = map[string]func(string) string{
	"english":  straightenApostrophes,
	"french":   func(word string) string { return frenchElision.ReplaceAllString(word, "$1") },
	"german":   restoreUmlauts,
	"romanian": strings.NewReplacer("ș", "ş", "ț", "ţ").Replace, // a cedilla for a comma
	"russian":  strings.NewReplacer("ё", "е").Replace,
	"spanish":  restoreSpanishAccent,
	"turkish":  cutTurkishSuffixes,
}

// stemRomanian gives a stem the modern spelling, with commas below.
func stemRomanian(env *snowballstem.Env) bool {
	stemmed := romanian.Stem(env)
	env.SetCurrent(commasBelow.Replace(env.Current()))
	return stemmed
}

var commasBelow = strings.NewReplacer("ş", "ș", "ţ", "ț")

var frenchElision = regexp.MustCompile(`^(?:[cdjlmnst]|qu)['’](.)`)

func straightenApostrophes(word string) string { return strings.ReplaceAll(word, "’", "'") }

// restoreUmlauts spells "mueller" as "müller". The u of "quelle", "bauer" and "feuer" belongs to the letter before it.
var restoreUmlauts = strings.NewReplacer("qu", "qu", "aue", "aue", "eue", "eue", "äue", "äue", "aeue", "äue", "oue", "oue", "ae", "ä", "oe", "ö", "ue", "ü").Replace

// restoreSpanishAccent spells "decoracion" as "decoración".
func restoreSpanishAccent(word string) string {
	if strings.HasSuffix(word, "acion") || strings.HasSuffix(word, "ucion") {
		return strings.TrimSuffix(word, "on") + "ón"
	}
	return word
}

// cutTurkishSuffixes drops what follows the apostrophe that ends a name, as in "ankara'da". One letter is no name, as in "o'connor".
func cutTurkishSuffixes(word string) string {
	name, _, _ := strings.Cut(strings.TrimLeft(straightenApostrophes(word), "'"), "'")
	if utf8.RuneCountInString(name) < 2 {
		return word
	}
	return name
}

// maxStemmedBytes is longer than any word. Some algorithms take quadratic time on a longer run of letters.
const maxStemmedBytes = 256

// stemFilter takes one of the languages of stemmers.
func stemFilter(language string) tokenFilter {
	stem, respell := stemmers[language], respellings[language]
	return func(term string) string {
		if len(term) > maxStemmedBytes {
			return term
		}
		if respell != nil {
			term = respell(term)
		}
		env := snowballstem.NewEnv(term)
		stem(env)
		return keepDigits(term, env.Current())
	}
}

// keepDigits returns a word's stem, with any digit that it has lost. Danish and Finnish take the end of "2000" for a double consonant.
func keepDigits(word, stem string) string {
	cut, isPrefix := strings.CutPrefix(word, stem)
	if isPrefix && cut != "" && '0' <= cut[0] && cut[0] <= '9' {
		return word[:len(stem)+1]
	}
	return stem
}
