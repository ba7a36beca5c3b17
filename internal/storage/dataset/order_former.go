package dataset

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// InFormerOrder returns the same files in the order in which 9f9d0494 and earlier releases read them, with a folder's part 0 last.
// It returns nil if that is their order now, or if there are arrays, which it would join to the wrong rows.
func (d *Dataset) InFormerOrder() *Dataset {
	collator, separator := collate.New(language.Und, collate.Numeric), string(filepath.Separator)
	byName := func(a, b string) int { return cmp.Or(collator.CompareString(a, b), strings.Compare(a, b)) }
	former := *d
	former.tables = slices.SortedStableFunc(slices.Values(d.tables), func(a, b file) int {
		return cmp.Or(cmp.Compare(a.argument, b.argument), slices.CompareFunc(strings.Split(a.path, separator), strings.Split(b.path, separator), byName))
	})
	if len(d.arrays) > 0 || slices.EqualFunc(former.tables, d.tables, func(a, b file) bool { return a.path == b.path }) {
		return nil
	}
	return &former
}
