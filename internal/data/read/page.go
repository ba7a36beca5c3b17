package read

import (
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Page describes a search that is answered by several plain reads of one snapshot, which package
// paging makes. No part of the rows ever sees it. At most one of Group, Size and Iterator is set.
type Page struct {
	// Like names the row whose vector is the query. It must pass Scope, which leaves out expired rows.
	Like  *schema.Key
	Scope *filter.Expr
	// Group makes the request's Limit count groups. Their hits are listed together, the best group first.
	Group *Grouping
	// Size says that the client reads pages of so many rows, and wants a later one than the first.
	Size int
	// Iterator asks for exact distances, so that a Cursor can be made of them.
	Iterator bool
	// Position is how many rows an iterator has returned, or -1 if that is not known.
	Position int
	// Spacing is the mean gap between the distances of the iterator's latest rows, or zero.
	Spacing float32
	// Ahead has the keys of the iterator's next rows, if an earlier page found them.
	Ahead []schema.Key
	// Fused says that the call's results will be ranked together, so a takedown must hide a row from all of them or none.
	Fused bool
}

// Grouping keeps the best few rows for each value of a field. Null is a value like any other.
type Grouping struct {
	Field filter.Field
	Size  int
	// Strict searches on until each group has Size rows, or no more. Otherwise a
	// group has those that were met while the groups were being found.
	Strict bool
}

// GroupKey returns what Hit.Values holds in the group of a value.
func GroupKey(v schema.Value) string { return string(Direction{}.appendValue(nil, v)) }

// groupsOf divides a search's hits into their groups. If it was not grouped, each hit is by itself.
func groupsOf(hits []Hit) (groups [][]Hit) {
	for len(hits) > 0 {
		n := 1
		for n < len(hits) && hits[0].Values != "" && hits[n].Values == hits[0].Values {
			n++
		}
		groups, hits = append(groups, hits[:n]), hits[n:]
	}
	return groups
}

// SkipGroups returns a grouped search's hits without its first n groups.
func SkipGroups(hits []Hit, n int) []Hit {
	groups := groupsOf(hits)
	return slices.Concat(groups[min(n, len(groups)):]...)
}

// Sorted returns a search's hits, which must have their attributes, in the order o. Those that tie stay
// in the order of their distances. A group stays together, and is placed by its best row.
func (o *Order) Sorted(hits []Hit) ([]Hit, error) {
	type keyed struct {
		key  string
		hits []Hit
	}
	var groups []keyed
	room := maxCollectedBytes
	for _, group := range groupsOf(hits) {
		key := o.appendKey(nil, group[0].Key, group[0].Attrs)
		room -= len(key)
		if room < 0 {
			return nil, errValuesTooLong
		}
		groups = append(groups, keyed{string(key), group})
	}
	slices.SortStableFunc(groups, func(a, b keyed) int { return strings.Compare(a.key, b.key) })
	sorted := make([]Hit, 0, len(hits))
	for _, group := range groups {
		sorted = append(sorted, group.hits...)
	}
	return sorted, nil
}

func (p *Page) encode(w *codec.Writer) {
	w.Uint(uint64(p.Size))
	w.Bool(p.Iterator)
	w.Int(int64(p.Position))
	w.Float32(p.Spacing)
	schema.EncodeKeys(w, p.Ahead)
	p.Scope.Encode(w)
	w.Bool(p.Like != nil)
	if p.Like != nil {
		p.Like.Encode(w)
	}
	w.Bool(p.Group != nil)
	if p.Group != nil {
		p.Group.Field.Encode(w)
		w.Uint(uint64(p.Group.Size))
		w.Bool(p.Group.Strict)
	}
}

func decodePage(r *codec.Reader) *Page {
	p := &Page{Size: int(r.Uint()), Iterator: r.Bool(), Position: int(r.Int()), Spacing: r.Float32(), Ahead: schema.DecodeKeys(r), Scope: filter.Decode(r)}
	if r.Bool() {
		p.Like = new(schema.Key)
		p.Like.Decode(r)
	}
	if r.Bool() {
		p.Group = &Grouping{Field: filter.DecodeField(r), Size: int(r.Uint()), Strict: r.Bool()}
	}
	return p
}
