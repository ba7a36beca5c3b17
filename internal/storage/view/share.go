package view

import (
	"cmp"
	"iter"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A view grows with the rows, and so does the number of query nodes. So each is told
// only of its own regions, and of what has changed.

// Shares returns each owner's regions, without the sketches that only placement reads.
func Shares(regions []Region) map[transport.Addr][]Region {
	// Counting first spares the copying of shares as they grow, which was most of the work.
	counts := map[transport.Addr]int{}
	for i := range regions {
		for _, owner := range regions[i].Owners {
			counts[owner]++
		}
	}
	shares := make(map[transport.Addr][]Region, len(counts))
	for owner, n := range counts {
		shares[owner] = make([]Region, 0, n)
	}
	for _, r := range regions {
		r.Sketch = nil
		for _, owner := range r.Owners {
			shares[owner] = append(shares[owner], r)
		}
	}
	return shares
}

// Recent returns v without its checkpoints, its archive, or the deltas that all its owners have applied, but for the
// last of those, by which a node recognises where it stands.
func (v *View) Recent() *View {
	recent := *v
	recent.Deltas = v.DeltasAfter(max(v.Floor, 1) - 1)
	recent.Checkpoints, recent.Archive = nil, Archive{}
	return &recent
}

// Name is what a query node knows of a region that is not its own. It cannot do
// without: it may be loading one that is about to move to it, and takes a region that
// the published view does not name to have no sections in the deltas.
type Name struct {
	ID   RegionID
	File string
}

// Patch is how one view's lists of regions, deltas and checkpoints differ from an earlier view's. It
// is for query nodes, which lack the details of others' regions that a Diff starts from.
type Patch struct {
	Names       Edit[Name]
	Deltas      Edit[Delta]
	Checkpoints Edit[Checkpoint] `json:",omitzero"`
}

// Edit turns one list into another, apart from their order.
type Edit[T any] struct {
	Drop []int // positions, rising
	Add  []T
}

// NewPatch returns the patch from old to v.
func NewPatch(old, v *View) *Patch {
	name, whole := func(r *Region) Name { return Name{r.ID, r.File} }, func(d *Delta) Delta { return *d }
	file, checkpoint := func(c *Checkpoint) string { return c.File }, func(c *Checkpoint) Checkpoint { return *c }
	return &Patch{
		Names:       edit(pairs(old.Regions, v.Regions), name, name),
		Deltas:      edit(pairs(old.Deltas, v.Deltas), whole, whole),
		Checkpoints: edit(pairs(old.Checkpoints, v.Checkpoints), file, checkpoint),
	}
}

// Apply completes share, which has one node's regions and no deltas or checkpoints, from the view or
// share that the patch starts from. The other regions get only their names.
func (p *Patch) Apply(old *View, share View) *View {
	names, own := p.Names.apply(old.names()), share.Regions
	slices.SortFunc(names, func(a, b Name) int { return cmp.Compare(a.ID, b.ID) })
	share.Regions = make([]Region, len(names))
	for i, name := range names {
		share.Regions[i].ID, share.Regions[i].File = name.ID, name.File
	}
	for _, r := range own {
		if named := share.Region(r.ID); named != nil {
			*named = r
		}
	}
	share.Deltas = p.Deltas.apply(old.Deltas)
	slices.SortFunc(share.Deltas, func(a, b Delta) int { return cmp.Compare(a.Through, b.Through) })
	if kept := p.Checkpoints.apply(old.Checkpoints); len(kept) > 0 {
		slices.SortFunc(kept, func(a, b Checkpoint) int { return a.compare(&b) })
		share.Checkpoints = kept
	}
	return &share
}

func (v *View) names() []Name {
	names := make([]Name, len(v.Regions))
	for i, r := range v.Regions {
		names[i] = Name{r.ID, r.File}
	}
	return names
}

// edit returns the Edit between two lists whose items have been paired, going by their identities. It holds one part of each new item.
func edit[T, Part any, ID comparable](paired iter.Seq2[*T, *T], identity func(*T) ID, part func(*T) Part) (e Edit[Part]) {
	position := 0
	for before, after := range paired {
		same := before != nil && after != nil && identity(before) == identity(after)
		if before != nil && !same {
			e.Drop = append(e.Drop, position)
		}
		if after != nil && !same {
			e.Add = append(e.Add, part(after))
		}
		if before != nil {
			position++
		}
	}
	return e
}

func (e Edit[T]) apply(from []T) []T {
	to, drop := make([]T, 0, len(from)+len(e.Add)), e.Drop
	for i, item := range from {
		if len(drop) > 0 && drop[0] == i {
			drop = drop[1:]
		} else {
			to = append(to, item)
		}
	}
	return append(to, e.Add...)
}
