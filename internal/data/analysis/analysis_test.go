package analysis

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestAnalyzers(t *testing.T) {
	const text = "The Cafés' RUNNING-shoes, größe 42 ½ 北京"
	for params, want := range map[string]string{
		Standard: "the cafés running shoes größe 42 ½ 北京",
		`{"type":"standard","stop_words":["shoes","_english_"]}`: "cafés running größe 42 ½ 北京",
		`{"type":"english"}`:                                                                                      "café run shoe größe 42 ½ 北京",
		`{"tokenizer":"whitespace"}`:                                                                              text,
		`{"tokenizer":"whitespace","filter":["removepunct"]}`:                                                     "The größe 42 ½ 北京",
		`{"tokenizer":{"type":"standard"},"filter":["asciifolding"]}`:                                             "The Cafes RUNNING shoes grosse 42 ½ 北京",
		`{"tokenizer":"standard","filter":["alphanumonly"]}`:                                                      "The RUNNING shoes 42",
		`{"tokenizer":"standard","filter":["cncharonly"]}`:                                                        "北京",
		`{"tokenizer":"standard","filter":[{"type":"length","max":2}]}`:                                           "42 ½ 北京",
		`{"tokenizer":"standard","filter":[{"type":"regex","expr":"^g"},{"type":"stemmer","language":"german"}]}`: "gross",
	} {
		a, err := Parse(params)
		if err != nil {
			t.Fatal(params, err)
		}
		var terms []string
		for token := range a.Tokens([]byte(text)) {
			terms = append(terms, token.Term)
		}
		if got := strings.Join(terms, " "); got != want {
			t.Errorf("%s gives %q, want %q", params, got, want)
		}
	}
}

func TestBadParamsAreNamed(t *testing.T) {
	for params, want := range map[string]string{
		`{} x`: "not JSON", `{"typo":1}`: "typo", `{"type":"chinese"}`: "chinese", `{"filter":["lowercase"]}`: "tokenizer",
		`{"stop_words":["_french_"]}`: "_french_", `{"tokenizer":7}`: "neither", strings.Repeat(" ", maxParamsBytes) + "{}": "limit",
		`{"tokenizer":"standard","filter":["synonym"]}`: "synonym", `{"tokenizer":"standard","filter":["stemmer"]}`: "language",
		`{"tokenizer":"standard","filter":[{"type":"regex","expr":"("}]}`:           "regexp",
		`{"tokenizer":"standard","filter":[{"type":"regex","expr":"(a*b?){999}"}]}`: "repetition",
	} {
		if _, err := Parse(params); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: got %v, want an error with %q", params, err, want)
		}
	}
}

// fitsSomehow tries every way to give the rest of a phrase's words places of their own in a text.
func fitsSomehow(text, phrase []string, places []int, slop int) bool {
	if len(places) == len(phrase) {
		var shifts []int
		for i, place := range places {
			shifts = append(shifts, place-i)
		}
		return slices.Max(shifts)-slices.Min(shifts) <= slop
	}
	for place, word := range text {
		if word == phrase[len(places)] && !slices.Contains(places, place) && fitsSomehow(text, phrase, append(places, place), slop) {
			return true
		}
	}
	return false
}

func TestPhrasesAgreeWithExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words := func(n int) (list []string) {
		for range n {
			list = append(list, string(rune('a'+random.IntN(4))))
		}
		return list
	}
	a, _ := Parse(Standard)
	for range 20_000 {
		text, phrase, slop := words(random.IntN(10)), words(1+random.IntN(4)), random.IntN(4)
		m, _ := a.MatchPhrase([]byte(strings.Join(phrase, " ")), slop)
		if got, _ := m.Match([]byte(strings.Join(text, " "))); got != fitsSomehow(text, phrase, nil, slop) {
			t.Fatalf("%q in %q with slop %d: got %v", phrase, text, slop, got)
		}
	}
}

// A stemmer that panicked on some row would stop every region that holds it from loading.
func TestStemmersTakeAnyWord(t *testing.T) {
	random, letters := rand.New(rand.NewPCG(1, 2)), []rune("aeiouynstlrdgYIéüßıİğşãõţаеийностьاليةونهகமள்ைுா'-1北\u0301")
	for language := range stemmers {
		for range 5000 {
			word := make([]rune, 1+random.IntN(8))
			around := random.IntN(len(letters))
			for i := range word {
				word[i] = letters[(around+random.IntN(14))%len(letters)]
			}
			if stemmed := stemFilter(language)(string(word)); !utf8.ValidString(stemmed) {
				t.Fatalf("%s makes %q of %q", language, stemmed, string(word))
			}
		}
	}
}

// See bug 344.
func TestCombiningMarksStayInTheirWords(t *testing.T) {
	for _, c := range []struct{ params, text, want string }{
		{Standard, "Mu\u0308ller cafe\u0301", "m\u00fcller caf\u00e9"},
		{Standard, "क्रिकेट பட்டு", "क्रिकेट பட்டு"},
		{Standard, "\u2764\ufe0fbike 1\ufe0f\u20e3", "bike 1"}, // The marks of an emoji are in no word.
		{`{"tokenizer":"whitespace"}`, "Mu\u0308ller", "M\u00fcller"},
		{`{"tokenizer":"standard","filter":["asciifolding"]}`, "Mu\u0308ller", "Muller"},
		{`{"stop_words":["fu\u0308r"]}`, "f\u00fcr dich", "dich"},
	} {
		a, err := Parse(c.params)
		if err != nil {
			t.Fatal(c.params, err)
		}
		var terms []string
		for token := range a.Tokens([]byte(c.text)) {
			terms = append(terms, token.Term)
		}
		if got := strings.Join(terms, " "); got != c.want {
			t.Errorf("%s gives %+q, want %+q", c.params, got, c.want)
		}
	}
}
