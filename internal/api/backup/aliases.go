package backup

import (
	"bytes"
	"context"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// ListUnder is List, with the backups of any collection that had the name as an alias when they were made.
func ListUnder(ctx context.Context, store blob.Store, name string) (backups []*Manifest, unreadable map[string]error, err error) {
	place, err := listRelated(ctx, store, func(r admin.Relative) bool { return r.HasHadName(name) })
	if err != nil {
		return nil, nil, err
	}
	folders := []string{name}
	for _, m := range place.backups {
		if m.Collection.HasName(name) && !slices.Contains(folders, m.Collection.Name) {
			folders = append(folders, m.Collection.Name)
		}
	}
	isAlias := len(folders) > 1
	listsAlias := regexp.MustCompile(`Aliases"[^\]]*` + regexp.QuoteMeta(strconv.Quote(name)))
	for _, d := range place.damaged {
		own, _, _ := bytes.Cut(d.text, []byte("\n  \"Rows\":")) // Its own names come before its rows, and its relatives' after.
		mayMatch := listsAlias.Match(own) && bytes.Contains(own, []byte(`"Aliases"`))
		if folder := path.Dir(d.folder); (mayMatch || isAlias && !bytes.Contains(d.text, []byte(`"Rows"`))) && !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	}
	unreadable = map[string]error{}
	for _, folder := range folders {
		found, damaged, err := List(ctx, store, folder)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(unreadable, damaged)
		backups = mergeByAge(backups, slices.DeleteFunc(found, func(m *Manifest) bool { return !m.Collection.HasName(name) }))
	}
	return backups, unreadable, nil
}

// mergeByAge merges lists from different folders, whose sequences cannot be compared. Times decide only if neither backup knew of the other.
func mergeByAge(a, b []*Manifest) (merged []*Manifest) {
	knew := func(m, other *Manifest) bool { return slices.Contains(m.Earlier, other.path("")) }
	for len(a) > 0 && len(b) > 0 {
		if knew(a[0], b[0]) || !knew(b[0], a[0]) && b[0].Time < a[0].Time {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return slices.Concat(merged, a, b)
}
