package houserules

import (
	"io/fs"
	"path"
	"strings"
	"testing"
)

// A new user should be able to read the README in five minutes, and the manual in an afternoon.
// To make room, move reasons and special cases to the journal. Words are counted as by wc -w.
const maxReadmeWords, maxManualWords = 1200, 45_000

func TestTheReadmeIsShort(t *testing.T) {
	if words := len(strings.Fields(read(t, "README.md"))); words > maxReadmeWords {
		t.Errorf("README.md has %d words, and may have %d", words, maxReadmeWords)
	}
}

func TestTheManualIsShort(t *testing.T) {
	words := 0
	err := fs.WalkDir(repository, "docs", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && path.Ext(name) != ".png" {
			words += len(strings.Fields(read(t, name)))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if words > maxManualWords {
		t.Errorf("the text files of docs/ have %d words, and may have %d", words, maxManualWords)
	}
}
