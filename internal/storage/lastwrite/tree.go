package lastwrite

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

const (
	// smallRun is the count of entries below which a run is always merged with later ones.
	smallRun = 4096
	// pollEvery is the pause of a lookup that waits for the store or for a commit.
	pollEvery = 2 * time.Millisecond
)

// tree is a log-structured merge tree of one kind of entry. The store has its runs, and the
// replica's growing segment has the writes that are in none yet.
type tree struct {
	folder  folder // used only by the goroutine that refreshes the tree
	entries func([]*growing.Change) []entry
	demand  wait.Signal

	indexing sync.Mutex // held while a run is made of unsealed writes

	mu     sync.Mutex // guards the fields below
	stored coverage
	read   bool // stored has been read from the store
	// unsealed are runs in memory that continue stored without a gap.
	unsealed []*run
	// wanted is since when a lookup has waited for a refresh, or zero. failing says that the last one failed.
	wanted  time.Time
	failing bool
}

// current returns what the tree holds now, and whether it has ever been read.
func (t *tree) current() (coverage, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.stored
	if len(t.unsealed) > 0 {
		c.runs, c.through = slices.Concat(c.runs, t.unsealed), t.unsealed[len(t.unsealed)-1].through
	}
	return c, t.read
}

// cover returns runs that have the writes up to need. It gives up if ctx ends, or if the store must be read and
// fails or has been awaited for longer than patience. Lookups share that wait, so a store that hangs delays few.
// It then returns the runs that it has, or false if the store has never been read.
func (t *tree) cover(ctx context.Context, segment *growing.Segment, need hlc.Timestamp, patience time.Duration) (coverage, bool) {
	for {
		c, read := t.current()
		if read && c.through >= need {
			return c, true
		}
		floor, newest := segment.Bounds()
		switch {
		case !read || c.through < floor:
			if !t.worthAwaiting(patience) {
				return c, read
			}
		case newest >= need:
			t.indexUnsealed(segment, need)
			continue
		}
		if wait.Sleep(ctx, pollEvery) != nil {
			return c, read
		}
	}
}

// worthAwaiting asks for a refresh, and reports whether to wait for it.
func (t *tree) worthAwaiting(patience time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted.IsZero() {
		t.wanted = time.Now()
		t.demand.Raise()
	}
	return time.Since(t.wanted) < patience && !t.failing
}

// indexUnsealed makes a run of the segment's writes that the tree lacks, unless it has reached need meanwhile.
func (t *tree) indexUnsealed(segment *growing.Segment, need hlc.Timestamp) {
	t.indexing.Lock()
	defer t.indexing.Unlock()
	c, _ := t.current()
	_, newest := segment.Bounds()
	changes, err := segment.Changes(c.through, newest)
	if c.through >= need || err != nil { // After an error the segment has been trimmed, and the store has those writes.
		return
	}
	r := newRun(c.through, newest, t.entries(changes))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.read && newest > t.stored.through {
		t.unsealed = append(t.unsealed, r)
	}
}

// publish makes lookups use the runs of c.
func (t *tree) publish(c coverage) {
	t.mu.Lock()
	t.stored, t.read, t.wanted, t.failing = c, true, time.Time{}, false
	t.unsealed = slices.DeleteFunc(t.unsealed, func(r *run) bool { return r.through <= c.through })
	t.mu.Unlock()
	t.folder.keepOnly(c.runs)
}

// close frees the runs, and leaves the tree as if it had never been read.
func (t *tree) close() {
	t.mu.Lock()
	t.stored, t.read, t.unsealed, t.wanted = coverage{}, false, nil, time.Time{}
	t.mu.Unlock()
	t.folder.keepOnly(nil)
}

// storedSoFar returns what the last refresh found.
func (t *tree) storedSoFar() (coverage, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stored, t.read
}

// refresh reads the runs that have been added to the store, which has every write up to sealed. It returns its listing.
func (t *tree) refresh(ctx context.Context, sealed hlc.Timestamp) ([]blob.Object, error) {
	before, _ := t.storedSoFar()
	sealed = max(sealed, before.through)
	for suspected, vanished := before.lost, 0; ; {
		objects, err := t.folder.store.List(ctx, t.folder.path)
		if err != nil {
			return nil, err
		}
		c, err := t.folder.load(ctx, objects, sealed)
		switch {
		case errors.Is(err, blob.ErrNotFound) && vanished < 3: // A merge has replaced a run since the listing.
			vanished++
		case err != nil:
			return nil, err
		case c.lost > suspected: // A listing during a merge can miss both its inputs and its output.
			suspected = c.lost
		case t.folder.owner != nil && len(c.unrecovered()) > 0:
			if err := t.folder.recoverDeletes(ctx, c); err != nil {
				return nil, err
			}
		default:
			t.publish(c)
			return objects, nil
		}
	}
}

// compact merges the newest runs until each is larger than all the later ones together, or would cover more than span. So their number is
// logarithmic in the entries. It then removes what has been replaced. If a merge fails, as when it does not fit in the
// store or on the disk, a smaller one is tried. Otherwise the runs of all later seals would pile up.
func (t *tree) compact(ctx context.Context, objects []blob.Object, span time.Duration) error {
	c, _ := t.storedSoFar()
	inUse := slices.DeleteFunc(wholeRuns(objects), func(h header) bool { return t.folder.held[h] == nil })
	failure := t.folder.removeReplaced(ctx, objects, inUse...) // This comes first, since the merge may need the room.
	for limit := int64(math.MaxInt64); ctx.Err() == nil; {
		first, size := dueForMerging(c.runs, limit, span)
		if len(c.runs)-first < 2 {
			break
		}
		merged, err := t.storeMerged(ctx, c.runs[first:], size)
		if err == nil {
			c.runs = append(c.runs[:first:first], merged)
			t.publish(c)
			return cmp.Or(failure, t.folder.removeReplaced(ctx, objects, merged.header))
		}
		failure = cmp.Or(failure, err)
		if size == 0 {
			break
		}
		limit = size / 2
	}
	return cmp.Or(failure, ctx.Err())
}

// dueForMerging returns the first of the runs that should be merged with all the later ones, and their size, which is at most limit.
func dueForMerging(runs []*run, limit int64, span time.Duration) (first int, size int64) {
	first = len(runs)
	var later int64
	for i, r := range slices.Backward(runs) {
		if r.inherited() || r.expired() || r.thinned() || r.lost != 0 || i+1 < len(runs) && r.through < runs[i+1].after {
			break // A merged run must not hide a gap.
		}
		if later+r.size() > limit || r.after.Add(span) < runs[len(runs)-1].through {
			break
		}
		if r.size() <= max(later, smallRun*entryBytes) {
			first, size = i, later+r.size()
		}
		later += r.size()
	}
	return first, size
}

// storeMerged merges consecutive runs, which have size bytes, and stores the result.
func (t *tree) storeMerged(ctx context.Context, inputs []*run, size int64) (*run, error) {
	var cursors []cursor
	for _, r := range inputs {
		cursors = append(cursors, r.cursor())
	}
	h := header{after: inputs[0].after, through: inputs[len(inputs)-1].through, nonce: rand.Uint32() | 1}
	merged, err := merge(t.folder.dir, h, cursors, size)
	if err != nil {
		return nil, err
	}
	if err := t.folder.putMerged(blob.Gently(ctx), merged); err != nil {
		merged.close()
		return nil, err
	}
	return merged, nil
}
