package analysis

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/runenames"
)

// A character's ASCII equivalent comes from Unicode's own data: from its decomposition, or else from its name.
// See journal/search/folding-and-stemming.md.

// foldToASCII replaces each character that has an ASCII equivalent, and keeps the others.
func foldToASCII(term string) string {
	if isASCII(term) {
		return term
	}
	var folded strings.Builder
	afterASCII := false
	for _, c := range norm.NFC.String(term) {
		if afterASCII && unicode.Is(unicode.Mn, c) { // an accent that has no composed form with its letter
			continue
		}
		ascii := asciiFor(c)
		afterASCII = ascii != ""
		folded.WriteString(cmp.Or(ascii, string(c)))
	}
	return folded.String()
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c >= utf8.RuneSelf })
}

// asciiFor returns "" if a character has no equivalent.
func asciiFor(c rune) string {
	if c < utf8.RuneSelf {
		return string(c)
	}
	base := strings.TrimRightFunc(norm.NFKD.String(string(c)), unicode.IsMark)
	switch {
	case isASCII(base):
		return base
	case unicode.Is(unicode.Latin, c) && unicode.IsLetter(c):
		return letterNamed(runenames.Name(c), unicode.IsUpper(c))
	case unicode.Is(unicode.No, c):
		return numberNamed(runenames.Name(c))
	case unicode.Is(unicode.Common, c):
		return signNamed(runenames.Name(c))
	}
	return ""
}

// spelledLetters has the letters whose names are words. Any other is named by the one or two ASCII letters that it resembles.
var spelledLetters = map[string]string{
	"ENG": "N", "ETH": "D", "HWAIR": "HV", "IOTA": "I", "KRA": "Q", "SCHWA": "A", "THORN": "TH", "VEND": "V", "WYNN": "W", "YOGH": "Z",
}

// letterNamed takes a name such as LATIN SMALL LETTER TURNED R WITH HOOK.
func letterNamed(name string, upper bool) string {
	name, _, _ = strings.Cut(name, " WITH ")
	name, _, _ = strings.Cut(name, " PRECEDED BY ")
	letters := ""
	for word := range strings.FieldsSeq(strings.Replace(name, "SHARP S", "SS", 1)) {
		if len(word) <= 2 {
			letters = word
		}
		letters = cmp.Or(spelledLetters[word], letters)
	}
	if upper || strings.Contains(name, "CAPITAL") || strings.Contains(name, "EPIGRAPHIC") {
		return letters
	}
	return strings.ToLower(letters)
}

var numberNames = strings.Fields("ZERO ONE TWO THREE FOUR FIVE SIX SEVEN EIGHT NINE TEN " +
	"ELEVEN TWELVE THIRTEEN FOURTEEN FIFTEEN SIXTEEN SEVENTEEN EIGHTEEN NINETEEN TWENTY")

// numberNamed takes a name such as NEGATIVE CIRCLED NUMBER ELEVEN.
func numberNamed(name string) string {
	n := slices.Index(numberNames, name[strings.LastIndexByte(name, ' ')+1:])
	if n < 0 || !strings.Contains(name, "CIRCLED") {
		return ""
	}
	return strconv.Itoa(n)
}

// signs gives the equivalent of a character whose name has some words, or is exactly those. The first that fits applies.
var signs = []struct {
	has, is []string
	ascii   string
}{
	{has: []string{"SINGLE", "QUOTATION MARK"}, is: []string{"PRIME", "REVERSED PRIME", "MODIFIER LETTER APOSTROPHE"}, ascii: "'"},
	{has: []string{"QUOTATION MARK"}, is: []string{"DOUBLE PRIME", "REVERSED DOUBLE PRIME"}, ascii: `"`},
	{has: []string{"HYPHEN"}, is: []string{"FIGURE DASH", "EN DASH", "EM DASH", "HORIZONTAL BAR", "MINUS SIGN", "SUPERSCRIPT MINUS", "SUBSCRIPT MINUS"}, ascii: "-"},
	{has: []string{"LEFT", "DOUBLE PARENTHESIS"}, ascii: "(("},
	{has: []string{"RIGHT", "DOUBLE PARENTHESIS"}, ascii: "))"},
	{has: []string{"LEFT", "PARENTHESIS"}, ascii: "("},
	{has: []string{"RIGHT", "PARENTHESIS"}, ascii: ")"},
	{has: []string{"LEFT", "ANGLE BRACKET"}, ascii: "<"},
	{has: []string{"RIGHT", "ANGLE BRACKET"}, ascii: ">"},
	{has: []string{"LEFT", "CURLY BRACKET"}, ascii: "{"},
	{has: []string{"RIGHT", "CURLY BRACKET"}, ascii: "}"},
	{has: []string{"LEFT", "BRACKET"}, ascii: "["},
	{has: []string{"RIGHT", "BRACKET"}, ascii: "]"},
	{is: []string{"CARET"}, ascii: "^"},
	{is: []string{"FRACTION SLASH"}, ascii: "/"},
	{is: []string{"LOW ASTERISK"}, ascii: "*"},
	{is: []string{"REVERSED SEMICOLON"}, ascii: ";"},
	{is: []string{"COMMERCIAL MINUS SIGN"}, ascii: "%"},
	{is: []string{"SWUNG DASH"}, ascii: "~"},
}

func signNamed(name string) string {
	lacks := func(words string) bool { return !strings.Contains(name, words) }
	for _, sign := range signs {
		if slices.Contains(sign.is, name) || sign.has != nil && !slices.ContainsFunc(sign.has, lacks) {
			return sign.ascii
		}
	}
	return ""
}
