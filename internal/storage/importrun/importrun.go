// Package importrun records the runs of imports that have not finished, so that a later run knows when the first began.
//
// Invariant: a run is an object in the store from its start until some run of its import finishes, or it
// passes the horizon. While the store takes no writes, the gateway that was told of a change holds it.
package importrun

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	folder = "imports/"
	// nameFormat lists the fields of a Run, in order.
	nameFormat = folder + "%x-%x-%d-%x-%d"
	// An import waits for at most these times to read the record, and to change it.
	listTimeout, changeTimeout = 5 * time.Second, 2 * time.Second
	// A change that the store has not taken is repeated at this interval, for so long.
	retryInterval, retryLife = time.Second, 24 * time.Hour
)

// Run is one run of an import.
type Run struct {
	FirstRows  uint64 // a checksum of its files' first rows
	Input      uint64 // and one of all their bytes
	Collection catalog.ID
	Name       uint64 // the HashName of the name or alias that the run was given
	Start      hlc.Timestamp
}

// HashName shortens a collection's name to fit in an object's.
func HashName(name string) uint64 { return xxhash.Sum64String(name) }

// Resembles reports whether another run may be of the same import. The name may have moved, or the collection been renamed.
// A resumed run has the start of the one that it resumes.
func (r Run) Resembles(other Run) bool {
	return (r.FirstRows == other.FirstRows || r.Start == other.Start) && (r.Name == other.Name || r.Collection == other.Collection)
}

func (r Run) object() string {
	return fmt.Sprintf(nameFormat, r.FirstRows, r.Input, uint64(r.Collection), r.Name, uint64(r.Start))
}

// Record is one gateway's access to the runs. The zero value is ready for use.
type Record struct {
	mu       sync.Mutex   // guards the fields below
	begun    map[Run]bool // here, and not known to have ended
	unstored map[Run]bool // the changes that the store has yet to take: true for a start, and false for an end
}

// Unfinished returns the runs that began after a time and have not ended, and ends the older ones.
// If the store cannot be read, it returns those that began at this gateway, with the error.
func (rec *Record) Unfinished(ctx context.Context, store blob.Store, after hlc.Timestamp) ([]Run, error) {
	rec.mu.Lock()
	maps.DeleteFunc(rec.begun, func(r Run, _ bool) bool { return r.Start <= after })
	begun, unstored := maps.Clone(rec.begun), maps.Clone(rec.unstored) // First, since the listing may miss what is stored during it.
	rec.mu.Unlock()

	listing, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	objects, err := store.List(listing, folder)
	if err != nil {
		return slices.Collect(maps.Keys(begun)), err
	}
	open := map[Run]bool{}
	for _, object := range objects {
		var r Run
		if _, err := fmt.Sscanf(object.Name, nameFormat, &r.FirstRows, &r.Input, &r.Collection, &r.Name, &r.Start); err == nil {
			open[r] = true
		}
	}
	maps.Copy(open, unstored)
	var recent, old []Run
	for r, unfinished := range open {
		if unfinished && r.Start > after {
			recent = append(recent, r)
		} else if unfinished {
			old = append(old, r)
		}
	}
	rec.End(ctx, store, old)
	return recent, nil
}

// Begin records a run.
func (rec *Record) Begin(ctx context.Context, store blob.Store, run Run) {
	rec.change(ctx, store, []Run{run}, true)
}

// End removes runs from the record.
func (rec *Record) End(ctx context.Context, store blob.Store, runs []Run) {
	rec.change(ctx, store, runs, false)
}

// change waits only briefly for the store, and then leaves the writes to go on in the background.
func (rec *Record) change(ctx context.Context, store blob.Store, runs []Run, begun bool) {
	var writes []chan struct{}
	rec.mu.Lock()
	if rec.begun == nil {
		rec.begun, rec.unstored = map[Run]bool{}, map[Run]bool{}
	}
	for _, run := range runs {
		if _, writing := rec.unstored[run]; !writing {
			done := make(chan struct{})
			writes = append(writes, done)
			go func() { // It may outlive the call, and ends with the outage or after retryLife.
				defer close(done)
				rec.keepWriting(blob.UsingReserve(context.WithoutCancel(ctx)), store, run)
			}()
		}
		rec.unstored[run], rec.begun[run] = begun, true
		if !begun {
			delete(rec.begun, run)
		}
	}
	rec.mu.Unlock()

	waiting, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, done := range writes {
		select {
		case <-done:
		case <-waiting.Done():
		}
	}
}

// keepWriting returns once the store has the newest change to a run.
func (rec *Record) keepWriting(ctx context.Context, store blob.Store, run Run) {
	ctx, cancel := context.WithTimeout(ctx, retryLife)
	defer cancel()
	rec.mu.Lock()
	defer rec.mu.Unlock()
	for stored := false; !stored && ctx.Err() == nil; {
		begun := rec.unstored[run]
		rec.mu.Unlock()
		err := write(ctx, store, run, begun)
		if err != nil {
			_ = wait.Sleep(ctx, retryInterval)
		}
		rec.mu.Lock()
		stored = err == nil && begun == rec.unstored[run]
	}
	delete(rec.unstored, run)
}

func write(ctx context.Context, store blob.Store, run Run, begun bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if !begun {
		return store.Delete(ctx, run.object())
	}
	if err := store.Put(ctx, run.object(), []byte{1}); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}
