// Package audit keeps the audit log in the object store: who deleted which key, when deleted rows
// were erased, what administrators did, and which credentials were rejected. It holds digests, never keys.
//
// Invariant: a delete's Cause is in the same log entry as the delete, and is stored here before any view
// that has the delete is published. So a record is exactly as durable as its takedown. See journal/log/audit-log.md.
//
// The log is a set of streams, each the union of its files. Files only move to higher tiers, and one is deleted only
// once its successor has been read back. Any number of processes may therefore add, merge and read at once.
package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	root = "audit/"
	// requestsAtOnce hides the store's latency, since a look-up reads a little of many files.
	requestsAtOnce = 32
	// maxListings bounds the times that one read starts again because files were merged under it.
	maxListings = 10
)

// Log is a cluster's audit log.
type Log struct{ Store blob.Store }

// record is the unit that every stream stores.
type record struct {
	digest uint64 // of the key, or of the collection's name in an Event
	time   hlc.Timestamp
	note   string
}

// digestOf returns the first 64 bits of a key's SHA-256. It is stored, so it may never change.
func digestOf(key schema.Key) uint64 {
	var room [64]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(room[:0], uint64(key.Int)), key.Str...))
	return binary.LittleEndian.Uint64(sum[:])
}

// add stores records as one file. Deletes must go on when the store is nearly full, so it may use the reserve.
func (l Log) add(ctx context.Context, stream string, records []record) error {
	f, data := encodeFile(freshTier, stream, records)
	err := l.Store.Put(blob.UsingReserve(ctx), f.object(), data)
	if errors.Is(err, blob.ErrExists) { // A file is named by its contents.
		return nil
	}
	return err
}

// list returns the files of one tier whose stream begins with prefix, which is empty or ends in a slash.
func (l Log) list(ctx context.Context, tier int, prefix string) (files []file, err error) {
	objects, err := l.Store.List(ctx, tierFolder(tier)+prefix)
	for _, object := range objects {
		if f, ok := parseFile(tier, object); ok {
			files = append(files, f)
		}
	}
	return files, err
}

func newRequests(ctx context.Context) (*errgroup.Group, context.Context) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(requestsAtOnce)
	return requests, ctx
}

// gather returns, in order of time, what read finds in those of a stream's files that reach since. It also names the damaged files.
func (l Log) gather(ctx context.Context, stream string, since hlc.Timestamp, read func(context.Context, file) ([]record, error)) (found []record, damaged []string, _ error) {
	seen := map[string]bool{}
	for range maxListings {
		var mu sync.Mutex // guards found, damaged and moved
		moved := false
		for tier := range tiers { // In this order, a record that is being merged is listed at least once.
			files, err := l.list(ctx, tier, stream)
			if err != nil {
				return nil, nil, err
			}
			reads, ctx := newRequests(ctx)
			for _, f := range files {
				if f.through < since || seen[f.object()] {
					continue
				}
				seen[f.object()] = true
				reads.Go(func() error {
					records, err := read(ctx, f)
					mu.Lock()
					defer mu.Unlock()
					switch {
					case errors.Is(err, blob.ErrNotFound):
						moved = true
					case errors.Is(err, errDamaged):
						damaged = append(damaged, f.object())
					case err != nil:
						return err
					}
					found = append(found, records...)
					return nil
				})
			}
			if err := reads.Wait(); err != nil {
				return nil, nil, err
			}
		}
		if !moved {
			slices.SortFunc(found, byTime)
			return slices.Compact(found), damaged, nil
		}
	}
	return nil, nil, failure.Unavailable.Errorf("the audit log's files keep moving; try again")
}

// DamageWarnings says what it means that some files are damaged.
func DamageWarnings(damaged []string) (warnings []string) {
	for _, object := range damaged {
		warnings = append(warnings, fmt.Sprintf("%s in the object store is damaged, so records may be missing", object))
	}
	return warnings
}
