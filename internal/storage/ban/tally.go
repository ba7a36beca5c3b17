package ban

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Records are never removed, so a range that has fewer than it once had has lost a file, however the
// files have been merged since. A tally is an object whose name says how many a range has had.
// Its contents are their checksum: see doubt.go.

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
	// Unproved says that it has gained enough records since, but that those may be others.
	Unproved bool `json:",omitempty"`
}

func (l *Loss) Error() string {
	if l.Unproved {
		return fmt.Sprintf("%v under %s, and the bans and lifts that it has gained since are not known to be the lost ones; put the file back, or run tidewater bans sync "+
			"with a place that has a copy; if you have done so or cannot, delete %s and repeat any bans that are missing, newest first", ErrLost, l.Folder, l.Folder+tallyFolder)
	}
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
	doubted bool // see Ledger.Doubt
}

// tallies returns those of the ranges that overlap one.
func (l Ledger) tallies(ctx context.Context, within Range) ([]tally, error) {
	objects, err := l.store.List(ctx, l.folder+tallyFolder)
	return l.talliesAmong(objects, within), err
}

func (l Ledger) talliesAmong(objects []blob.Object, within Range) (found []tally) {
	for _, object := range objects {
		t := tally{object: object}
		name, doubted := strings.CutPrefix(strings.TrimPrefix(object.Name, l.folder+tallyFolder), doubtedPrefix)
		t.doubted = doubted
		_, err := fmt.Sscanf(name, tallyFormat, &t.First, &t.Last, &t.records)
		if err == nil && t.overlaps(within) {
			found = append(found, t)
		}
	}
	return found
}

// LoadWhole is Load, except that it fails with ErrLost if a range that overlaps this one has fewer records than Tally has counted.
// It then still returns the records that are left.
func (l Ledger) LoadWhole(ctx context.Context, within Range) (*Set, error) {
	tallies, err := l.tallies(ctx, within) // First, so that they count no record that is stored after the load.
	if err != nil {
		return nil, err
	}
	set, unmet, err := l.loadAndCompare(ctx, within, tallies)
	if err != nil {
		return nil, err
	}
	return set, l.lossOf(unmet, set.Len())
}

// shortfall is a tally that a ledger does not meet. It has so many records too few, or none if the tally is doubted and unproved.
type shortfall struct {
	tally
	missing int
}

// loadAndCompare returns a range's records, and those of some tallies that the ledger does not meet, highest first. It ends any doubt that it can.
func (l Ledger) loadAndCompare(ctx context.Context, within Range, tallies []tally) (set *Set, unmet []shortfall, err error) {
	set, err = l.Load(ctx, within)
	if err != nil {
		return nil, nil, err
	}
	slices.SortStableFunc(tallies, func(a, b tally) int { return b.records - a.records })
	for _, t := range tallies {
		counted := set
		if !within.includes(t.Range) { // An earlier collection had another number of shards.
			counted, err = l.Load(ctx, t.Range)
		}
		if err != nil {
			return nil, nil, err
		}
		found, _ := counted.countIn(t.Range)
		met := found >= t.records
		if met && t.doubted {
			met, err = l.settleDoubt(ctx, t)
		}
		if err != nil {
			return nil, nil, err
		}
		if !met {
			unmet = append(unmet, shortfall{t, max(t.records-found, 0)})
		}
	}
	return set, unmet, nil
}

// lossOf returns a *Loss unless every tally has been met.
func (l Ledger) lossOf(unmet []shortfall, found int) error {
	if len(unmet) == 0 {
		return nil
	}
	var short []Range
	lost := 0
	for _, t := range unmet {
		if t.missing > 0 && !slices.ContainsFunc(short, t.overlaps) {
			short, lost = append(short, t.Range), lost+t.missing
		}
	}
	return &Loss{Folder: l.folder, Found: found, Expected: found + max(lost, 1), Unproved: lost == 0}
}

// CheckAbandoned is LoadWhole's check for a ledger that no collection owns. Nothing can repair such a ledger,
// and a sync stores the lost records elsewhere, so those of a source that includes it count too, if they are proved to be the same.
func (l Ledger) CheckAbandoned(ctx context.Context, source Source) error {
	tallies, err := l.tallies(ctx, All)
	if err != nil || len(tallies) == 0 {
		return err
	}
	set, unmet, err := l.loadAndCompare(ctx, All, tallies)
	if err != nil {
		return err
	}
	for _, t := range highestOfEachRange(unmet) {
		proved, err := l.proves(ctx, source, t.tally)
		if err != nil {
			return err
		}
		if !proved {
			return l.lossOf(unmet, set.Len())
		}
	}
	return nil
}

// GiveUpLoss lowers the tallies that the ledger does not meet to what it has, as an operator does by deleting them.
func (l Ledger) GiveUpLoss(ctx context.Context) error {
	tallies, err := l.tallies(ctx, All)
	if err != nil || len(tallies) == 0 {
		return err
	}
	set, unmet, err := l.loadAndCompare(ctx, All, tallies)
	if errors.Is(err, blob.ErrDamaged) {
		return nil // The replicas report that.
	}
	for _, t := range unmet {
		err = errors.Join(err, l.store.Delete(ctx, t.object.Name))
	}
	for _, t := range unmet {
		n, sum := set.countIn(t.Range)
		err = errors.Join(err, l.Tally(ctx, t.Range, n, sum))
	}
	return err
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
func (l Ledger) Tally(ctx context.Context, within Range, records int, sum Checksum) error {
	return l.putTally(ctx, "", within, records, binary.LittleEndian.AppendUint64([]byte{fileVersion}, uint64(sum)))
}

func (l Ledger) putTally(ctx context.Context, prefix string, within Range, records int, contents []byte) error {
	err := l.store.Put(ctx, l.folder+tallyFolder+prefix+fmt.Sprintf(tallyFormat, within.First, within.Last, records), contents)
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// PruneTallies deletes all of a range's tallies but the highest.
func (l Ledger) PruneTallies(ctx context.Context, within Range) error {
	tallies, err := l.tallies(ctx, within)
	tallies = slices.DeleteFunc(tallies, func(t tally) bool { return t.Range != within || t.doubted })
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
