// Package view records what the sealed side of a collection holds, and who
// serves it.
//
// Invariant: the regions of a published View hold exactly the rows live at its
// Frontier, each row once. Sealing, compacting and moving are all one step from
// one View to the next: two steps would show a row twice, or not at all.
package view

import (
	"iter"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Number counts a collection's views. View 0 is empty, has frontier 0, and is
// in force without ever being published.
type Number uint64

// RegionID identifies a region within its collection. Rewriting a region gives
// it a new ID, and a published ID is never used again.
type RegionID uint32

// View is immutable.
type View struct {
	Collection catalog.ID
	Number     Number
	// Stamp is random. It tells this view from another that a rival coordinator
	// prepared under the same number, and that was never published.
	Stamp    uint64
	Frontier hlc.Timestamp
	// Oldest is the oldest view that must stay servable, because no later one is known to have all its
	// copies loaded, and all its files in the store that took it. Floor is that view's frontier: writes
	// above it must stay readable on the growing side. Neither ever falls.
	Oldest Number
	Floor  hlc.Timestamp
	// Cutoff condemns every file born before it that this view does not name.
	// See Condemns. It never falls.
	Cutoff Number
	// LastRegion is the highest ID that any view so far has given out.
	LastRegion RegionID
	// Reverted is the number of the last view that undid the one before it, or 0. See Revert. Whatever
	// a node has derived from a view with a lower value must not be used for this one.
	Reverted Number

	Regions []Region // by rising ID
	Deltas  []Delta  // consecutive, up to Frontier, from no later than any region's newest checkpoint or base
	// Checkpoints are in order of time. A region needs all those that cover it.
	Checkpoints []Checkpoint `json:",omitempty"`
	// Archive is complete only in a whole, published view. A draft has that of the view before.
	Archive Archive `json:",omitzero"`
}

// Region is a neighbourhood of vector space: the unit of placement, replication
// and compaction. It holds the rows of its base file and of its sections of the
// deltas, less those whose keys a later delta lists as changed. Checkpoints stand in for its older deltas.
type Region struct {
	ID    RegionID
	File  string
	Base  hlc.Timestamp // every row in File was live at this time
	Rows  int           // in File
	Bytes int           // of File, roughly
	Added int           // rows that deltas have added since, live or not
	// AddedBytes is roughly the size of those rows: their keys, vectors and fields. See Add.
	AddedBytes int
	// Normalized says that the cells were drawn around unit vectors, for COSINE.
	Normalized bool
	// Damaged says that File, or the file that it was compacted from, was reported as damaged, so rows may have been placed in other regions
	// without regard to its cells. Those must never be routed to again, even by a node that has them.
	Damaged bool
	Lengths Lengths `json:",omitzero"`
	// Sketch is roughly where the region lies. Only placement reads it.
	Sketch []byte
	Owners []transport.Addr
}

// Delta is a file that lists every key changed in (After, Through], on any shard,
// and has a section of new rows for each region that gained any. Most of those
// rows were written in the interval; the rest are moving from another region.
type Delta struct {
	File           string
	After, Through hlc.Timestamp
	Earliest       hlc.Timestamp // of the changes in the interval, or 0 if there were none
	Bytes          int           // roughly
	Tier           int           // how many merges deep it is
}

// Revert returns a successor to v that has the rows and files of prev, the view before v. It is the only
// kind of view whose frontier may fall. The logs must still hold the writes in between, so v.Oldest must be below v.
func (v *View) Revert(prev *View, stamp uint64) *View {
	next := *v
	next.Number, next.Stamp = v.Number+1, stamp
	next.Frontier, next.Regions, next.Deltas = prev.Frontier, prev.Regions, prev.Deltas
	next.Checkpoints, next.Archive = prev.Checkpoints, prev.Archive
	next.Reverted, next.Oldest, next.Floor = next.Number, next.Number, next.Frontier
	return &next
}

// Size returns roughly how many bytes the region's rows take, live or not.
func (r *Region) Size() int { return r.Bytes + r.AddedBytes }

// Add counts the rows that a delta adds to the region. If their size is within an eighth of what
// the base file's rows predict, it counts the prediction, which a Diff need not spell out.
func (r *Region) Add(rows, bytes int) {
	predicted := rows * r.usualWidth()
	if max(bytes-predicted, predicted-bytes) <= predicted/8 {
		bytes = predicted
	}
	r.Added += rows
	r.AddedBytes += bytes
}

// usualWidth returns the mean size of a row in the base file.
func (r *Region) usualWidth() int { return r.Bytes / max(r.Rows, 1) }

// A compaction holds the whole of its region, dead rows included, about three times over. These limits on
// what a region may gain are well above what makes it due. A query node can number 16 million rows in one.
const maxAddedBytes, maxAddedRows = 1 << 30, 8 << 20

// Overgrown reports whether the region has gained so much that it must take no more rows until it
// has been compacted. Rows that belong in its cells then lie elsewhere, as for a damaged region.
func (r *Region) Overgrown() bool { return r.AddedBytes > maxAddedBytes || r.Added > maxAddedRows }

// Suits reports whether rows and searches may be routed to the region's cells under a metric.
func (r *Region) Suits(metric vector.Metric) bool {
	return !r.Damaged && !r.Overgrown() && r.Normalized == (metric == vector.Cosine)
}

// Region returns the region with that ID, or nil.
func (v *View) Region(id RegionID) *Region {
	if i, found := v.regionIndex(id); found {
		return &v.Regions[i]
	}
	return nil
}

func (v *View) regionIndex(id RegionID) (i int, found bool) {
	i = sort.Search(len(v.Regions), func(i int) bool { return v.Regions[i].ID >= id })
	return i, i < len(v.Regions) && v.Regions[i].ID == id
}

// Pairs yields, by rising ID, each region as it is in old and in v. One of the two is nil
// if that view lacks the region.
func (v *View) Pairs(old *View) iter.Seq2[*Region, *Region] { return pairs(old.Regions, v.Regions) }

// pairs matches up the items of two lists, which are both in order.
func pairs[T any, P item[T]](from, to []T) iter.Seq2[*T, *T] {
	return func(yield func(before, after *T) bool) {
		for i, j := 0, 0; i < len(from) || j < len(to); {
			var before, after *T
			order := len(to) - j - (len(from) - i) // right if either list has ended
			if i < len(from) && j < len(to) {
				order = P(&from[i]).compare(&to[j])
			}
			if order <= 0 {
				before, i = &from[i], i+1
			}
			if order >= 0 {
				after, j = &to[j], j+1
			}
			if !yield(before, after) {
				return
			}
		}
	}
}

// Owners returns the nodes that own any region, in order of first mention.
func (v *View) Owners() (owners []transport.Addr) {
	seen := map[transport.Addr]bool{}
	for i := range v.Regions {
		for _, owner := range v.Regions[i].Owners {
			if !seen[owner] {
				seen[owner], owners = true, append(owners, owner)
			}
		}
	}
	return owners
}

// borrowAbove is how many times its own size a region's deltas must weigh before its
// rows are borrowed. Replaying reads every key that the whole collection has changed,
// so it costs each region in proportion to the number of regions. At this ratio those
// keys weigh as much as the region, which one of the usual size reaches at a few
// million rows. Keys are a smaller share of wider rows, so the ratio grows with them.
// Otherwise the files are preferred, as a check on the query nodes.
const borrowAbove = 32

// WorthBorrowing reports whether it is much cheaper to ask an owner for a region's
// rows than to replay its files.
func (v *View) WorthBorrowing(r *Region, dim int) bool {
	allowance := borrowAbove * vector.Breadth(dim) * r.Size()
	for _, d := range v.DeltasAfter(v.Checkpointed(r)) {
		if allowance -= d.Bytes; allowance < 0 {
			return true
		}
	}
	return false
}

// AssuredVectorBytes is how many bytes of a collection's vectors a query node keeps on its disk even if that is
// short of space. It holds a million rows of 128 dimensions. The node keeps the rest too while it has room.
const AssuredVectorBytes = 512 << 20

// OutgrowsVectorCache reports whether the rows have more vectors than AssuredVectorBytes,
// so that a query node may have to read some from the object store.
func (v *View) OutgrowsVectorCache(dim int) bool { return v.VectorBytes(dim) > AssuredVectorBytes }

// VectorBytes returns the size of the float32 vectors of all the regions' rows, live or dead.
func (v *View) VectorBytes(dim int) int64 { return v.StoredRows() * 4 * int64(dim) }

// StoredRows returns how many rows the regions have, live or dead.
func (v *View) StoredRows() (rows int64) {
	for i := range v.Regions {
		rows += int64(v.Regions[i].Rows + v.Regions[i].Added)
	}
	return rows
}

// DeltasAfter returns the deltas that hold any change later than t.
func (v *View) DeltasAfter(t hlc.Timestamp) []Delta {
	return v.Deltas[sort.Search(len(v.Deltas), func(i int) bool { return v.Deltas[i].Through > t }):]
}
