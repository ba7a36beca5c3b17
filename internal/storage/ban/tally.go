package ban

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Records are never removed, so a range that has fewer than it once had has lost a file, however the
// files have been merged since. A tally is an object whose name says how many a range has had.

const (
	tallyFolder = "tallies/"
	tallyFormat = "%016x-%016x-%d"
)

// ErrLost is matched by the error for a ledger that has fewer records than it once had.
var ErrLost = errors.New("the store has lost a file")

// Loss is the error that matches ErrLost.
type Loss struct {
	Folder string
	// Expected is a lower bound.
	Found, Expected int
}

func (l *Loss) Error() string {
	return fmt.Sprintf("%v under %s, which has %d of %d bans and lifts; stream nodes that still have them store them again within minutes, so do not restart those; "+
		"otherwise put the file back, or run tidewater bans sync with a place that has a copy; failing all that, delete %s and repeat the bans, newest first",
		ErrLost, l.Folder, l.Found, l.Expected, l.Folder+tallyFolder)
}

// Unwrap returns ErrLost.
func (l *Loss) Unwrap() error { return ErrLost }

type tally struct {
	Range
	records int
	object  blob.Object
}

// tallies returns those of the ranges that overlap one.
func (l Ledger) tallies(ctx context.Context, within Range) (found []tally, err error) {
	objects, err := l.store.List(ctx, l.folder+tallyFolder)
	for _, object := range objects {
		t := tally{object: object}
		_, err := fmt.Sscanf(path.Base(object.Name), tallyFormat, &t.First, &t.Last, &t.records)
		if err == nil && t.overlaps(within) {
			found = append(found, t)
		}
	}
	return found, err
}

// LoadWhole is Load, except that it fails with ErrLost if a range that overlaps this one has fewer records than Tally has counted.
// It then still returns the records that are left.
func (l Ledger) LoadWhole(ctx context.Context, within Range) (*Set, error) {
	tallies, err := l.tallies(ctx, within) // First, so that they count no record that is stored after the load.
	if err != nil {
		return nil, err
	}
	set, err := l.Load(ctx, within)
	if err != nil {
		return nil, err
	}
	return set, l.shortfall(tallies, set.Len(), func(r Range) (*Set, error) {
		if within.contains(r.First) && within.contains(r.Last) {
			return set, nil
		}
		return l.Load(ctx, r) // An earlier collection had another number of shards.
	})
}

// shortfall returns a *Loss if the sets that load returns have fewer records than some of the tallies.
func (l Ledger) shortfall(tallies []tally, found int, load func(Range) (*Set, error)) error {
	slices.SortFunc(tallies, func(a, b tally) int { return b.records - a.records })
	var short []Range
	lost := 0
	for _, t := range tallies {
		set, err := load(t.Range)
		if err != nil {
			return err
		}
		missing := t.records - set.lenIn(t.Range)
		if missing > 0 && !slices.ContainsFunc(short, t.overlaps) {
			short, lost = append(short, t.Range), lost+missing
		}
	}
	if lost == 0 {
		return nil
	}
	return &Loss{l.folder, found, found + lost}
}

// CheckAbandoned is LoadWhole's check for a ledger that no collection owns. Nothing can repair such a ledger,
// and a sync stores the lost records elsewhere, so those of a source that includes it count too.
func (l Ledger) CheckAbandoned(ctx context.Context, source Source) error {
	err := l.Check(ctx)
	if !errors.Is(err, ErrLost) {
		return err
	}
	tallies, err := l.tallies(ctx, All)
	if err != nil {
		return err
	}
	set, err := source.Load(ctx)
	if err != nil {
		return err
	}
	return l.shortfall(tallies, set.Len(), func(Range) (*Set, error) { return set, nil })
}

// HasTally reports whether any of a range's records are counted.
func (l Ledger) HasTally(ctx context.Context, within Range) (bool, error) {
	tallies, err := l.tallies(ctx, within)
	return len(tallies) > 0, err
}

// Check fails with a *Loss if the ledger has fewer records than it once had.
func (l Ledger) Check(ctx context.Context) error {
	counted, err := l.HasTally(ctx, All)
	if counted && err == nil {
		_, err = l.LoadWhole(ctx, All)
	}
	return err
}

// Fingerprint changes whenever a file or a tally comes or goes.
func (l Ledger) Fingerprint(ctx context.Context) (string, error) {
	objects, err := l.store.List(ctx, l.folder)
	sum := sha256.New()
	for _, object := range objects {
		sum.Write([]byte(object.Name + "\n"))
	}
	return fmt.Sprintf("%s%x", l.folder, sum.Sum(nil)), err
}

// Tally notes that a range has at least so many records, all of which have been stored.
func (l Ledger) Tally(ctx context.Context, within Range, records int) error {
	err := l.store.Put(ctx, l.folder+tallyFolder+fmt.Sprintf(tallyFormat, within.First, within.Last, records), []byte{fileVersion})
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// PruneTallies deletes all of a range's tallies but the highest.
func (l Ledger) PruneTallies(ctx context.Context, within Range) error {
	tallies, err := l.tallies(ctx, within)
	tallies = slices.DeleteFunc(tallies, func(t tally) bool { return t.Range != within })
	if err != nil || len(tallies) == 0 {
		return err
	}
	slices.SortFunc(tallies, func(a, b tally) int { return b.records - a.records })
	var lower []blob.Object
	for _, t := range tallies[1:] {
		lower = append(lower, t.object)
	}
	return blob.DeleteAll(ctx, l.store, lower)
}
