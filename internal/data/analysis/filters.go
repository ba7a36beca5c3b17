package analysis

import (
	"encoding/json"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// plainFilters are those that take no parameters.
var plainFilters = map[string]tokenFilter{
	"lowercase":      strings.ToLower,
	"asciifolding":   foldToASCII,
	"alphanumonly":   keepIfAll(isASCIIAlphanumeric),
	"cncharonly":     keepIfAll(func(c rune) bool { return unicode.Is(unicode.Han, c) }),
	"cnalphanumonly": keepIfAll(func(c rune) bool { return unicode.Is(unicode.Han, c) || isASCIIAlphanumeric(c) }),
	"removepunct":    keepIfAll(func(c rune) bool { return !unicode.IsPunct(c) }),
}

type filterParams struct {
	Type      string   `json:"type"`
	StopWords []string `json:"stop_words"`
	Language  string   `json:"language"`
	Max       int      `json:"max"`
	Expr      string   `json:"expr"`
}

// maxPatternSize bounds a regex filter's text and its compiled program, and so its work for each byte of a text.
const maxPatternSize = 128

func regexFilter(p filterParams) (tokenFilter, error) {
	tooLarge := invalid("a regex filter needs an expr of 1 to %d bytes, counting each repetition in full", maxPatternSize)
	if p.Expr == "" || len(p.Expr) > maxPatternSize {
		return nil, tooLarge
	}
	parsed, err := syntax.Parse(p.Expr, syntax.Perl)
	if err != nil {
		return nil, invalid("%v", err)
	}
	if program, err := syntax.Compile(parsed.Simplify()); err != nil || len(program.Inst) > maxPatternSize {
		return nil, tooLarge
	}
	return keepIf(regexp.MustCompile(p.Expr).MatchString), nil
}

func parseFilter(params json.RawMessage) (tokenFilter, error) {
	name, bare, err := typeOf(params)
	if err != nil {
		return nil, err
	}
	build := configuredFilters[name]
	if build == nil && plainFilters[name] == nil {
		return nil, unsupported("the analyzer's filter %.40q", name)
	}
	var p filterParams
	if !bare {
		err = decodeStrictly(params, &p)
	}
	if err != nil || build == nil {
		return plainFilters[name], err
	}
	return build(p)
}

var configuredFilters = map[string]func(filterParams) (tokenFilter, error){
	"stop": func(p filterParams) (tokenFilter, error) {
		if p.StopWords == nil {
			return nil, invalid("a stop filter needs stop_words")
		}
		return stopFilter(p.StopWords)
	},
	"stemmer": func(p filterParams) (tokenFilter, error) {
		language := strings.ToLower(p.Language)
		if stemmers[language] == nil {
			return nil, invalid("a stemmer's language must be one of %v, not %.40q", slices.Sorted(maps.Keys(stemmers)), p.Language)
		}
		return stemFilter(language), nil
	},
	"length": func(p filterParams) (tokenFilter, error) {
		if p.Max < 1 {
			return nil, invalid("a length filter needs a positive max")
		}
		return keepIf(func(term string) bool { return utf8.RuneCountInString(term) <= p.Max }), nil
	},
	"regex": regexFilter,
}

func keepIf(wanted func(term string) bool) tokenFilter {
	return func(term string) string {
		if wanted(term) {
			return term
		}
		return ""
	}
}

func keepIfAll(wanted func(rune) bool) tokenFilter {
	return keepIf(func(term string) bool { return strings.TrimLeftFunc(term, wanted) == "" })
}

// englishList stands for englishStopWords among stop_words. They are the 33 that search engines usually leave out.
const (
	englishList      = "_english_"
	englishStopWords = "a an and are as at be but by for if in into is it no not of on or such that the their then there these they this to was will with"
)

func stopFilter(words []string) (tokenFilter, error) {
	stopped := map[string]bool{}
	for _, word := range words {
		switch {
		case word == englishList:
			for listed := range strings.FieldsSeq(englishStopWords) {
				stopped[listed] = true
			}
		case len(word) > 2 && word[0] == '_' && word[len(word)-1] == '_':
			return nil, unsupported("the analyzer's list of stop words %.40q, or any but %s,", word, englishList)
		default:
			stopped[norm.NFC.String(word)] = true
		}
	}
	return keepIf(func(term string) bool { return !stopped[term] }), nil
}
