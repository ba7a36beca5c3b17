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
	return fmt.Sprintf("%v under %s, which has %d of %d bans and lifts; put the file back, or run tidewater bans sync "+
		"with a place that has a copy; failing both, restart the stream nodes, delete %s and repeat the bans", ErrLost, l.Folder, l.Found, l.Expected, l.Folder+tallyFolder)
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
func (l Ledger) LoadWhole(ctx context.Context, within Range) (*Set, error) {
	tallies, err := l.tallies(ctx, within) // First, so that they count no record that is stored after the load.
	if err != nil {
		return nil, err
	}
	set, err := l.Load(ctx, within)
	if err != nil {
		return nil, err
	}
	for _, t := range tallies {
		counted := set
		if !within.contains(t.First) || !within.contains(t.Last) { // An earlier collection had another number of shards.
			counted, err = l.Load(ctx, t.Range)
			if err != nil {
				return nil, err
			}
		}
		if found := counted.lenIn(t.Range); found < t.records {
			return nil, &Loss{l.folder, found, t.records}
		}
	}
	return set, nil
}

// CheckWithin fails with a *Loss if the ledger has lost records, and a source that includes it does not make up for them.
// The Loss counts the source's records.
func (l Ledger) CheckWithin(ctx context.Context, source Source) error {
	tallies, err := l.tallies(ctx, All)
	if err != nil || len(tallies) == 0 {
		return err
	}
	if _, err := l.LoadWhole(ctx, All); !errors.Is(err, ErrLost) {
		return err
	}
	set, err := source.Load(ctx)
	if err != nil {
		return err
	}
	var short []Range
	lost := 0
	for _, t := range tallies {
		if found := set.lenIn(t.Range); found < t.records && !slices.ContainsFunc(short, t.overlaps) {
			short, lost = append(short, t.Range), lost+t.records-found
		}
	}
	if lost == 0 {
		return nil
	}
	return &Loss{l.folder, set.Len(), set.Len() + lost}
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
