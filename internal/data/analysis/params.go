package analysis

import (
	"bytes"
	"encoding/json"
	"strings"
	"sync"
	"unicode"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Standard is the parameters of the default analyzer, which splits at anything but letters and digits, and lowers the case.
const Standard = "{}"

const (
	// maxParamsBytes is small because the parameters travel with each search.
	maxParamsBytes = 16 << 10
	maxFilters     = 16
	// maxCached is far more analyzers than a cluster's fields have.
	maxCached = 256
)

var cache struct {
	sync.RWMutex
	byParams map[string]*Analyzer
}

// Parse returns the analyzer that some analyzer_params describe.
func Parse(params string) (*Analyzer, error) {
	cache.RLock()
	a := cache.byParams[params]
	cache.RUnlock()
	if a != nil {
		return a, nil
	}
	a, err := parse(params)
	if err != nil {
		return nil, err
	}
	for c := range a.asciiInWord {
		a.asciiInWord[c] = a.inWord(rune(c))
	}
	cache.Lock()
	defer cache.Unlock()
	if cache.byParams == nil || len(cache.byParams) == maxCached {
		cache.byParams = map[string]*Analyzer{}
	}
	cache.byParams[strings.Clone(params)] = a
	return a, nil
}

// analyzerParams names a built-in analyzer by its Type, or else has a Tokenizer and filters.
type analyzerParams struct {
	Type      string            `json:"type"`
	StopWords []string          `json:"stop_words"`
	Tokenizer json.RawMessage   `json:"tokenizer"`
	Filter    []json.RawMessage `json:"filter"`
}

func parse(params string) (*Analyzer, error) {
	if len(params) > maxParamsBytes {
		return nil, invalid("they are over the limit of %d bytes", maxParamsBytes)
	}
	var p analyzerParams
	if err := decodeStrictly([]byte(params), &p); err != nil {
		return nil, err
	}
	switch {
	case p.Tokenizer == nil && p.Filter == nil:
		return builtIn(p.Type, p.StopWords)
	case p.Tokenizer == nil || p.Type != "" || p.StopWords != nil:
		return nil, invalid("give either a type and its stop_words, or a tokenizer and its filter")
	case len(p.Filter) > maxFilters:
		return nil, invalid("there are %d filters, over the limit of %d", len(p.Filter), maxFilters)
	}
	return custom(p)
}

func builtIn(name string, stopWords []string) (*Analyzer, error) {
	a := &Analyzer{inWord: isAlphanumeric, filters: []tokenFilter{strings.ToLower}}
	switch name {
	case "", "standard":
	case "english":
		stopWords = append(stopWords, englishList)
	default:
		return nil, unsupported("the analyzer type %.40q, or any but standard and english,", name)
	}
	if len(stopWords) > 0 {
		stop, err := stopFilter(stopWords)
		if err != nil {
			return nil, err
		}
		a.filters = append(a.filters, stop)
	}
	if name == "english" {
		a.filters = append(a.filters, stemFilter(name))
	}
	return a, nil
}

var tokenizers = map[string]func(rune) bool{
	"standard":   isAlphanumeric,
	"whitespace": func(c rune) bool { return !unicode.IsSpace(c) },
}

// isAlphanumeric includes the marks that combine with a letter, such as an accent or a virama, but not those of an emoji.
func isAlphanumeric(c rune) bool {
	return unicode.In(c, unicode.Letter, unicode.Number, unicode.Other_Alphabetic, unicode.Mn, unicode.Mc) && !unicode.Is(unicode.Variation_Selector, c)
}

func isASCIIAlphanumeric(c rune) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' }

func custom(p analyzerParams) (*Analyzer, error) {
	name, _, err := typeOf(p.Tokenizer)
	if err != nil {
		return nil, err
	}
	a := &Analyzer{inWord: tokenizers[name]}
	if a.inWord == nil {
		return nil, unsupported("the analyzer's tokenizer %.40q, or any but standard and whitespace,", name)
	}
	for _, params := range p.Filter {
		f, err := parseFilter(params)
		if err != nil {
			return nil, err
		}
		a.filters = append(a.filters, f)
	}
	return a, nil
}

// typeOf reads the type of a tokenizer or a filter, which is either a bare name or an object.
func typeOf(params json.RawMessage) (name string, bare bool, _ error) {
	if json.Unmarshal(params, &name) == nil {
		return name, true, nil
	}
	var object struct{ Type string }
	if json.Unmarshal(params, &object) != nil || object.Type == "" {
		return "", false, invalid("%.60s is neither a name nor an object with a type", params)
	}
	return object.Type, false, nil
}

func decodeStrictly(text []byte, into any) error {
	if !json.Valid(text) {
		return invalid("%.60q is not JSON", text)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return invalid("%.200v", err)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return failure.Invalid.Errorf("analyzer_params: "+format, args...)
}

func unsupported(format string, args ...any) error {
	return failure.Unsupported.Errorf(format+" is not supported by Tidewater", args...)
}
