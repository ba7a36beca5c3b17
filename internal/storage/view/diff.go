package view

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Diff is what turns one particular view into another. From one view to the next
// a few regions come and go, and nearly all gain rows, so it spends a byte on each
// region and spells out only those that are otherwise new. A whole view is its Diff
// from view 0. Diffs are stored. A view gains a field through an extension at the end, and a region through
// a flag. Each view is made from the last, so one with an unknown extension or flag is not read at all.
type Diff []byte

const tagCheckpoints, tagArchive = codec.Required | 1, codec.Required | 2

// Since returns the Diff from old to v. They may be any two views, or drafts.
func (v *View) Since(old *View) Diff {
	var w codec.Writer
	for _, n := range []uint64{
		uint64(old.Number), old.Stamp, uint64(v.Collection), uint64(v.Number), v.Stamp, uint64(v.Frontier),
		uint64(v.Oldest), uint64(v.Floor), uint64(v.Cutoff), uint64(v.LastRegion),
	} {
		w.Uint(n)
	}
	writeList(&w, old.Regions, v.Regions)
	writeList(&w, old.Deltas, v.Deltas)
	w.Uint(uint64(v.Reverted))
	if len(v.Checkpoints) > 0 {
		w.Extension(tagCheckpoints, func() { writeList(&w, old.Checkpoints, v.Checkpoints) })
	}
	if !v.Archive.IsZero() {
		w.Extension(tagArchive, func() { v.Archive.encodeSince(&w, old.Archive) })
	}
	return w.Buf
}

// Apply returns the view that d leads to, which shares memory with old but not with d.
// It fails with ErrInvalid unless old is the very view that d starts from.
func (d Diff) Apply(old *View) (*View, error) {
	r := codec.NewReader(d)
	if number, stamp := Number(r.Uint()), r.Uint(); number != old.Number || stamp != old.Stamp {
		return nil, old.invalid("its stamp is %x, and the difference is from view %d with stamp %x", old.Stamp, number, stamp)
	}
	v := &View{
		Collection: catalog.ID(r.Uint()), Number: Number(r.Uint()), Stamp: r.Uint(), Frontier: hlc.Timestamp(r.Uint()),
		Oldest: Number(r.Uint()), Floor: hlc.Timestamp(r.Uint()), Cutoff: Number(r.Uint()), LastRegion: RegionID(r.Uint()),
		Regions: readList(r, old.Regions), Deltas: readList(r, old.Deltas),
	}
	if r.Len() > 0 { // Before version 6, zero was left out.
		v.Reverted = Number(r.Uint())
	}
	extension := func(tag codec.Tag) bool {
		switch tag {
		case tagCheckpoints:
			v.Checkpoints = readList(r, old.Checkpoints)
		case tagArchive:
			v.Archive = decodeArchive(r, old.Archive)
		default:
			return false
		}
		return true
	}
	if r.TrailingExtensions(extension) {
		r.FailTooNew("the view has an unknown extension")
	}
	switch err := r.Finish(); {
	case errors.Is(err, codec.ErrTooNew):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: a difference from view %d: %w", ErrInvalid, old.Number, err)
	}
	return v, nil
}

// item is a pointer to a member of one of a view's lists.
type item[T any] interface {
	*T
	// compare gives the list's order. A list out of order makes a longer Diff, not a wrong one.
	compare(*T) int
	// grewFrom reports whether the item differs from an old one only as it usually
	// does, and by how much. grow is its inverse.
	grewFrom(*T) (growth, bool)
	grow(growth)
	encode(*codec.Writer)
	decode(*codec.Reader)
}

// growth is what a region gained: rows, and the bytes by which those exceed rows of its usual width.
type growth struct{ rows, extraBytes int }

// Each step through the old list is one varint: one of these, or else keep plus the
// rows gained by an item that stays.
const (
	add    = iota // followed by the item
	skip          // followed by how many
	resize        // followed by the extra bytes of the next item that stays
	keep
)

func writeList[T any, P item[T]](w *codec.Writer, from, to []T) {
	w.Count(len(to))
	for i := range to {
		next, at := P(&to[i]), 0
		for at < len(from) && next.compare(&from[at]) > 0 {
			at++
		}
		if at > 0 {
			w.Uint(skip)
			w.Count(at)
			from = from[at:]
		}
		if len(from) > 0 {
			if gained, ok := next.grewFrom(&from[0]); ok {
				if gained.extraBytes != 0 {
					w.Uint(resize)
					w.Int(int64(gained.extraBytes))
				}
				w.Uint(keep + uint64(gained.rows))
				from = from[1:]
				continue
			}
		}
		w.Uint(add)
		next.encode(w)
	}
}

func readList[T any, P item[T]](r *codec.Reader, from []T) []T {
	n := r.Count(1)
	if n == 0 {
		return nil
	}
	to, extraBytes := make([]T, n), 0
	for i := 0; i < n && r.Err() == nil; {
		switch step := r.Uint(); {
		case step == add:
			P(&to[i]).decode(r)
			i++
		case len(from) == 0:
			r.Fail("the old list is used up")
		case step == skip:
			from = from[min(r.Uint(), uint64(len(from))):]
		case step == resize:
			extraBytes = int(r.Int())
		default:
			to[i], from = from[0], from[1:]
			P(&to[i]).grow(growth{int(step - keep), extraBytes})
			extraBytes = 0
			i++
		}
	}
	return to
}

func (r *Region) compare(o *Region) int { return cmp.Compare(r.ID, o.ID) }

func (r *Region) grow(g growth) {
	r.Added += g.rows
	r.AddedBytes += g.rows*r.usualWidth() + g.extraBytes
}

func (r *Region) grewFrom(o *Region) (growth, bool) {
	rows := r.Added - o.Added
	g := growth{rows, r.AddedBytes - o.AddedBytes - rows*r.usualWidth()}
	return g, rows >= 0 && r.ID == o.ID && r.File == o.File && r.Base == o.Base && r.Rows == o.Rows && r.Bytes == o.Bytes &&
		r.flags() == o.flags() && r.Lengths == o.Lengths && bytes.Equal(r.Sketch, o.Sketch) && slices.Equal(r.Owners, o.Owners)
}

// These are the bits of a region's flags.
const (
	normalizedFlag = 1 << iota
	damagedFlag
	lengthsFlag // The lengths follow the flags.
	firstUnknownFlag
)

func (r *Region) flags() (flags byte) {
	if r.Normalized {
		flags |= normalizedFlag
	}
	if r.Damaged {
		flags |= damagedFlag
	}
	if r.Lengths != (Lengths{}) {
		flags |= lengthsFlag
	}
	return flags
}

func (r *Region) encode(w *codec.Writer) {
	w.Uint(uint64(r.ID))
	w.Text(r.File)
	w.Uint64(uint64(r.Base))
	w.Int(int64(r.Rows))
	w.Int(int64(r.Bytes))
	w.Int(int64(r.Added))
	w.Int(int64(r.AddedBytes))
	w.Byte(r.flags())
	if r.flags()&lengthsFlag != 0 {
		w.Float32(r.Lengths.Usual)
		w.Float32(r.Lengths.Longest)
	}
	w.Bytes(r.Sketch)
	w.Count(len(r.Owners))
	for _, owner := range r.Owners {
		w.Text(string(owner))
	}
}

func (r *Region) decode(in *codec.Reader) {
	*r = Region{
		ID: RegionID(in.Uint()), File: in.Text(), Base: hlc.Timestamp(in.Uint64()), Rows: int(in.Int()), Bytes: int(in.Int()),
		Added: int(in.Int()), AddedBytes: int(in.Int()),
	}
	flags := in.Byte()
	if flags >= firstUnknownFlag {
		in.FailTooNew("a region has an unknown flag")
	}
	r.Normalized, r.Damaged = flags&normalizedFlag != 0, flags&damagedFlag != 0
	if flags&lengthsFlag != 0 {
		r.Lengths = Lengths{Usual: in.Float32(), Longest: in.Float32()}
	}
	r.Sketch = append([]byte(nil), in.Bytes()...)
	for range in.Count(1) {
		r.Owners = append(r.Owners, transport.Addr(in.Text()))
	}
}

func (d *Delta) compare(o *Delta) int             { return cmp.Compare(d.Through, o.Through) }
func (d *Delta) grow(growth)                      {}
func (d *Delta) grewFrom(o *Delta) (growth, bool) { return growth{}, *d == *o }

func (d *Delta) encode(w *codec.Writer) {
	w.Text(d.File)
	w.Uint64(uint64(d.After))
	w.Uint64(uint64(d.Through))
	w.Uint64(uint64(d.Earliest))
	w.Int(int64(d.Bytes))
	w.Int(int64(d.Tier))
}

func (d *Delta) decode(r *codec.Reader) {
	*d = Delta{
		File: r.Text(), After: hlc.Timestamp(r.Uint64()), Through: hlc.Timestamp(r.Uint64()), Earliest: hlc.Timestamp(r.Uint64()),
		Bytes: int(r.Int()), Tier: int(r.Int()),
	}
}
