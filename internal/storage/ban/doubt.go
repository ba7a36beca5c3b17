package ban

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A count cannot tell the records that a ledger has lost from others that it gains. So before any are added to a ledger that is
// short, its tally is marked as doubted. That is met only by the very records that it counted. See journal/log/repairing-bans.md.

// doubtedPrefix begins the name of the copy that marks a tally. Releases up to ca3a802a ignore such a name.
const doubtedPrefix = "doubted-"

// Checksum identifies a set of records, whatever their order and their notes. That of two disjoint sets is the sum of theirs.
type Checksum uint64

// ChecksumOf returns the checksum of some different records. Tallies store it, so it may never change.
func ChecksumOf(records ...Record) (sum Checksum) {
	for _, r := range records {
		id := codec.Mix(uint64(r.ID))
		if r.Lifted {
			id = ^id
		}
		sum += Checksum(codec.Mix(r.Key.Check + id))
	}
	return sum
}

// Doubt precedes an Add by a caller that does not know a range to be whole.
func (l Ledger) Doubt(ctx context.Context, within Range) error {
	_, _, err := l.doubt(ctx, within)
	return err
}

// doubt also returns the ranges that have tallies and meet them all, and a set that has their records.
func (l Ledger) doubt(ctx context.Context, within Range) (_ *Set, whole []Range, _ error) {
	tallies, err := l.tallies(ctx, within)
	if err != nil || len(tallies) == 0 {
		return new(Set), nil, err
	}
	set, unmet, err := l.loadAndCompare(ctx, within, tallies)
	if errors.Is(err, blob.ErrDamaged) {
		return new(Set), nil, nil // No load succeeds while that file is there.
	}
	if err != nil {
		return nil, nil, err
	}
	for _, t := range highestOfEachRange(unmet) {
		contents, err := l.store.Get(ctx, t.object.Name)
		if err == nil {
			err = l.putTally(ctx, doubtedPrefix, t.Range, t.records, contents)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for _, t := range tallies {
		isShort := slices.ContainsFunc(unmet, func(short shortfall) bool { return short.overlaps(t.Range) })
		if !isShort && !slices.Contains(whole, t.Range) {
			whole = append(whole, t.Range)
		}
	}
	return set, whole, nil
}

// highestOfEachRange takes what loadAndCompare returned. It keeps every tally that is doubted already.
func highestOfEachRange(unmet []shortfall) (highest []shortfall) {
	for _, t := range unmet {
		if t.doubted || !slices.ContainsFunc(highest, func(higher shortfall) bool { return higher.Range == t.Range }) {
			highest = append(highest, t)
		}
	}
	return highest
}

// EndDoubts is for a replica that has known every record in its range, and has stored those that the ledger lacked.
func (l Ledger) EndDoubts(ctx context.Context, within Range) error {
	tallies, err := l.tallies(ctx, within)
	if err != nil {
		return err
	}
	var ended []blob.Object
	for _, t := range tallies {
		if t.doubted && within.includes(t.Range) {
			ended = append(ended, t.object)
		}
	}
	return blob.DeleteAll(ctx, l.store, ended)
}

// settleDoubt reports whether the ledger has a doubted tally's records again, and if so removes the mark.
func (l Ledger) settleDoubt(ctx context.Context, t tally) (bool, error) {
	proved, err := l.proves(ctx, func(ctx context.Context, visit func([]Record) error) error {
		return l.each(ctx, t.Range, withNotes, visit)
	}, t)
	if errors.Is(err, blob.ErrNotFound) {
		return true, nil // Another reader has just removed it.
	}
	if proved {
		_ = l.store.Delete(ctx, t.object.Name) // If this fails, the next load proves it again.
	}
	return proved, err
}

// proves reports whether a source's oldest records in a tally's range are those that it counted. Their times only choose
// which to try, so that later bans do not stand in the way. A tally of a release up to ca3a802a has no checksum, and is never proved.
func (l Ledger) proves(ctx context.Context, source Source, t tally) (bool, error) {
	contents, err := l.store.Get(ctx, t.object.Name)
	if err != nil || len(contents) < 1+8 {
		return false, err
	}
	made := map[Checksum]hlc.Timestamp{}
	err = source(ctx, func(records []Record) error {
		for _, r := range records {
			sum, at := ChecksumOf(r), r.Note.Time
			if r.Note.Reason == LostReason { // It is dated by its repair.
				at = 0
			}
			if known, seen := made[sum]; t.contains(r.Key.Hash) && (!seen || at < known) {
				made[sum] = at
			}
		}
		return nil
	})
	if err != nil || len(made) < t.records {
		return false, err
	}
	var total Checksum
	for _, sum := range slices.SortedFunc(maps.Keys(made), func(a, b Checksum) int { return cmp.Compare(made[a], made[b]) })[:t.records] {
		total += sum
	}
	return total == Checksum(binary.LittleEndian.Uint64(contents[1:])), nil
}
