package dataset

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// uuidOrNumber captures a run of digits, unless it is in a UUID, with or without dashes. Arrow names some parts by those.
// It first captures a padded number of eight digits, which may be hexadecimal, as Polars's are.
var uuidOrNumber = regexp.MustCompile(`[0-9a-f]{8}(?:-?[0-9a-f]{4}){3}-?[0-9a-f]{12}|\b(0[0-9a-f]{7})\b|([0-9]+)`)

// sortParts puts the files in and below a folder in the order in which they are read. That is the order of the bytes
// of their paths, as in Arrow and pandas, except that numbers go by their value, so part-2 precedes part-10.
func sortParts[T any](parts []T, folder string, pathOf func(T) string) {
	keys := make(map[string]string, len(parts))
	for _, part := range parts {
		keys[pathOf(part)] = sortKey(strings.TrimPrefix(pathOf(part), folder))
	}
	slices.SortFunc(parts, func(a, b T) int {
		return cmp.Or(strings.Compare(keys[pathOf(a)], keys[pathOf(b)]), strings.Compare(pathOf(a), pathOf(b)))
	})
}

// sortKey spells each number in a path as the count of its significant digits, and then those digits.
func sortKey(path string) string {
	var key strings.Builder
	copied := 0
	for _, match := range uuidOrNumber.FindAllStringSubmatchIndex(path, -1) {
		if start, end := max(match[2], match[4]), max(match[3], match[5]); start >= 0 {
			digits := strings.TrimLeft(path[start:end], "0")
			fmt.Fprintf(&key, "%s%04d%s", path[copied:start], len(digits), digits)
			copied = end
		}
	}
	return key.String() + path[copied:]
}
