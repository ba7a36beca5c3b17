package analysis

import (
	"testing"
	"unicode"
)

// See bug 1143. test/sdk compares every character with tantivy.
func TestFoldingToASCII(t *testing.T) {
	for term, want := range map[string]string{
		"women’s": "women's", "“27″”": `"27""`, "«x»": `"x"`, "t–shirt": "t-shirt", "−5": "-5", "STRAẞE": "STRASSE", "Łódź": "Lodz",
		"Þórður": "THordur", "Ærø": "AEro", "ħaŋı": "hani", "ɴɪᴋᴇ": "NIKE", "❶⓴": "120", "ｘﬁ": "xfi", "ẹ\u0301ja": "eja",
		"1½": "1½", "€5£": "€5£", "йё北京が": "йё北京が", "क्रिकेट": "क्रिकेट", "🚲": "🚲", "ↀ": "ↀ",
	} {
		if got := foldToASCII(term); got != want {
			t.Errorf("%q is folded to %q, want %q", term, got, want)
		}
	}
	for c := range unicode.MaxRune / 8 {
		if ascii := asciiFor(c); !isASCII(ascii) {
			t.Errorf("%U is folded to %q", c, ascii)
		}
	}
}

// See bug 1144. Each stem is Snowball 3's for the first word.
func TestStemmersKnowEachSpelling(t *testing.T) {
	for _, c := range []struct {
		language, stem string
		words          []string
	}{
		{"russian", "елк", []string{"ёлка", "ёлки", "елка"}},
		{"romanian", "condițion", []string{"condiționarea", "condiţionarea"}},
		{"german", "mull", []string{"müller", "mueller"}},
		{"german", "haus", []string{"häuser", "haeuser"}},
		{"german", "quell", []string{"quelle"}},
		{"german", "feu", []string{"feuer"}},
		{"spanish", "decor", []string{"decoración", "decoracion"}},
		{"french", "armoir", []string{"armoire", "l'armoire", "d’armoires"}},
		{"english", "women", []string{"women's", "women’s"}},
		{"turkish", "şırnak", []string{"şırnak", "şırnak'ta", "şırnak’ta"}},
		{"finnish", "2000", []string{"2000"}},
		{"danish", "model500", []string{"model500"}},
	} {
		for _, word := range c.words {
			if got := stemFilter(c.language)(word); got != c.stem {
				t.Errorf("%s stems %q to %q, want %q", c.language, word, got, c.stem)
			}
		}
	}
}
