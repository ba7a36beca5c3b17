package lastwrite

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// sealForAWhile seals one delete every 2 s, of the keys from first on, and then waits for a merge.
func (r *replica) sealForAWhile(first, n int) {
	for i := range n {
		r.write(nil, keysOf(first+i, 1), 0)
		r.seal(true)
		time.Sleep(2 * time.Second)
	}
	time.Sleep(refreshEvery + time.Second)
}

func TestLaterRunsAreMergedThoughALargeMergeDoesNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, seals = 2 * smallRun, 100
		store := &flakyStore{Store: blob.NewMemory(), refuses: func(_ string, size int) bool { return size > each*entryBytes }}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		for i := range 2 {
			r.write(nil, keysOf(i*each, each), 0)
			r.seal(true)
		}
		r.sealForAWhile(2*each, seals)
		if n := len(r.objects(r.nameFolder())); n > 3 {
			t.Errorf("the seals have left %d objects", n)
		}
		r.restart()
		if got := r.ask(keysOf(0, 2*each+seals), 0); got.OfDeletesAndCalls.Lost != 0 || len(got.Down) != 2*each+seals {
			t.Errorf("%d deleted keys were found, and the coverage is %v", len(got.Down), got.OfDeletesAndCalls)
		}
	})
}

// holdingStore refuses to delete one object.
type holdingStore struct {
	blob.Store
	held string
}

func (s holdingStore) Delete(ctx context.Context, name string) error {
	if name == s.held {
		return errors.New("it is under a legal hold")
	}
	return s.Store.Delete(ctx, name)
}

func TestARunThatCannotBeDeletedStopsNoMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		r.write(nil, keysOf(0, 1), 0)
		r.seal(true)
		r.Store = holdingStore{r.Store, r.objects(r.nameFolder())[0].Name}
		r.restart()
		r.sealForAWhile(1, 100)
		if n := len(r.objects(r.nameFolder())); n > 2 {
			t.Errorf("the seals have left %d objects", n)
		}
	})
}

// spoiledReplica has one run of n deletes, whose copy on the local disk has a block of zeros.
func spoiledReplica(t *testing.T) (r *replica, n int) {
	r, n = newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10), maxInMemory/entryBytes+1
	r.write(nil, keysOf(0, n), 0)
	r.seal(true)
	r.restart()
	c, _ := r.record.lasting.current()
	_, err := c.runs[0].file.WriteAt(make([]byte, 512), 8192)
	r.check(err)
	return r, n
}

func TestALookupDoesNotBelieveADamagedLocalCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, n := spoiledReplica(t)
		if got := r.ask(keysOf(0, n), 0); !got.Failed && len(got.Down) != n {
			t.Errorf("%d takedowns were forgotten", n-len(got.Down))
		}
		synctest.Wait()
		if got := r.ask(keysOf(0, n), 0); got.Failed || len(got.Down) != n {
			t.Errorf("the copy was not read again, and %d of %d deleted keys were found", len(got.Down), n)
		}
	})
}

func TestAMergeReadsADamagedLocalCopyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, n := spoiledReplica(t)
		r.write(nil, keysOf(n, n), 0)
		r.seal(true)
		time.Sleep(2*refreshEvery + time.Second)
		if objects := r.objects(r.nameFolder()); len(objects) != 1 {
			t.Errorf("the runs were not merged: %v", objects)
		}
		if got := r.ask(keysOf(0, 2*n), 0); len(got.Down) != 2*n {
			t.Errorf("%d of %d deleted keys were found", len(got.Down), 2*n)
		}
	})
}
