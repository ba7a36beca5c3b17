package lastwrite

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// needProc skips a test that finds the runs' files, which have no names, through /proc.
func needProc(t *testing.T) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip(err)
	}
}

// openRuns returns paths that lead to the runs' files in dir, with their sizes.
func openRuns(dir string) map[string]int64 {
	dir, _ = filepath.EvalSymlinks(dir)
	paths, _ := filepath.Glob("/proc/self/fd/*")
	sizes := map[string]int64{}
	for _, path := range paths {
		target, _ := os.Readlink(path)
		if info, err := os.Stat(path); err == nil && strings.HasPrefix(target, dir+"/") {
			sizes[path] = info.Size()
		}
	}
	return sizes
}

// Each shard of the second collection has the whole record, so the third reads it eight times.
func TestInheritingHoldsFewOfTheEarlierShardsCopiesAtOnce(t *testing.T) {
	needProc(t)
	synctest.Test(t, func(t *testing.T) {
		const n, shards = maxInMemory/entryBytes + 1, 8
		store := blob.NewMemory()
		first := newReplica(t, shardOf(store, 1, 0, 1), 100)
		first.write(nil, keysOf(0, n), 0)
		first.drop()
		for index := range shards {
			r := newReplica(t, shardOf(store, 2, index, shards), 200)
			r.write(nil, keysOf(n+index, 1), 0)
			r.drop()
		}
		dir, most := t.TempDir(), 0
		var mu sync.Mutex // guards most
		watched := &flakyStore{Store: store, beforeGet: func() {
			mu.Lock()
			defer mu.Unlock()
			most = max(most, len(openRuns(dir)))
		}}
		inherited, err := shardOf(watched, 3, 0, 1).inherit(t.Context(), dir)
		first.check(err)
		inherited.close()
		if left := len(openRuns(dir)); inherited.count != n+shards || most > 3 || left > 0 {
			t.Errorf("it inherited %d of %d deletes, held %d copies at once, and left %d open", inherited.count, n+shards, most, left)
		}
	})
}

func TestAMergedRunThatTheLocalDiskDamagesDoesNotReplaceItsInputs(t *testing.T) {
	needProc(t)
	synctest.Test(t, func(t *testing.T) {
		const each = partBytes/entryBytes/2 + 1 // The merged run has two parts.
		store := &flakyStore{Store: blob.NewMemory()}
		var r *replica
		var once sync.Once
		damaged := false
		store.refuses = func(_ string, size int) bool {
			if size == partBytes { // The first part is being stored, and the second has yet to be read.
				once.Do(func() {
					for path, size := range openRuns(r.record.lasting.folder.dir) {
						if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
							if size > partBytes {
								_, err = file.WriteAt(make([]byte, entryBytes), partBytes)
								damaged = err == nil
							}
							_ = file.Close()
						}
					}
				})
			}
			return false
		}
		r = newReplica(t, shardOf(store, 1, 0, 1), 10)
		for i := range 2 {
			r.write(nil, keysOf(i*each, each), 0)
			r.seal(true)
		}
		time.Sleep(2*refreshEvery + time.Second)
		r.restart()
		if got := r.ask(keysOf(0, 2*each), 0); !damaged || got.OfDeletesAndCalls.Lost != 0 || len(got.Down) != 2*each {
			t.Errorf("the copy was damaged: %t; %d of %d deleted keys were found, and the coverage is %v", damaged, len(got.Down), 2*each, got.OfDeletesAndCalls)
		}
		if objects := r.objects(r.nameFolder()); len(objects) != 2 {
			t.Errorf("the store should have the two parts of one run, and has %v", objects)
		}
	})
}
