package auth

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// minToken keeps a hand-written token from being guessable.
const minToken = 16

var tokenName = regexp.MustCompile(`^[\pL\pN_.@/-]{1,64}$`)

// Holder is what is known of whoever shows a token.
type Holder struct {
	Level  Level  // zero for a stranger
	Name   string // empty in a cluster without security
	Number int    // tells a token from the others
}

// tokenTable has the holder of each token, by the token's hash.
type tokenTable map[[sha256.Size]byte]Holder

// parseTokens reads lines of the form "level token [name]". A # begins a comment. A token without a name is called by its place in the file.
func parseTokens(path string, data []byte, found func(token string, h Holder)) error {
	places := 0
	for i, line := range strings.Split(strings.TrimPrefix(string(data), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		level := slices.Index(levelNames, words[0])
		if level < 1 || len(words) < 2 || len(words) > 3 || len(words[1]) < minToken {
			return fmt.Errorf("%s, line %d: want read, write or admin, a token of %d characters or more, and perhaps a name", path, i+1, minToken)
		}
		places++
		h := Holder{Level: Level(level), Name: fmt.Sprint("token ", places)}
		if len(words) == 3 {
			if !tokenName.MatchString(words[2]) {
				return fmt.Errorf("%s, line %d: a token's name has up to 64 letters, digits and any of _.@/-", path, i+1)
			}
			h.Name = words[2]
		}
		found(words[1], h)
	}
	return nil
}

// loadTokens puts a file's tokens in force. Those that it already had keep their numbers, which open connections hold.
func (g *Guard) loadTokens(files contents) error {
	var old tokenTable
	if current := g.tokens.Load(); current != nil {
		old = *current
	}
	table := tokenTable{}
	err := parseTokens(g.path(tokensFile), files[tokensFile], func(token string, h Holder) {
		hash := sha256.Sum256([]byte(token))
		h.Number = old[hash].Number
		if h.Number == 0 {
			g.numbered++
			h.Number = g.numbered
		}
		table[hash] = h
	})
	if err == nil {
		g.tokens.Store(&table)
	}
	return err
}
