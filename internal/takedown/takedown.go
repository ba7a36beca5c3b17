// Package takedown keeps a record of which keys were deleted, and when, so that
// restoring an older backup need not bring them back. It holds digests, since the
// keys themselves must be erased, and goes by the collection's name, since it must
// outlive a drop.
//
// Invariant: a delete is in the record before any view that has it is published,
// or before its dropped collection leaves the catalog, and stays for Retention.
package takedown

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

const (
	// Retention bounds the record, at 17 bytes a delete. Each backup takes a copy,
	// so it need only exceed the time between two backups.
	Retention = 7 * 24 * time.Hour

	version = 1
	root    = "takedowns/"
	// nameFormat is the times of a file's last and first entries, and a hash of it.
	nameFormat = "%020d-%d-%d"
	// readsAtOnce hides the store's latency, since there is a small file for each seal.
	readsAtOnce = 32
)

// Digest stands for a key.
type Digest [16]byte

// DigestOf returns a key's digest.
func DigestOf(key schema.Key) Digest {
	var room [64]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(room[:0], uint64(key.Int)), key.Str...))
	return Digest(sum[:])
}

// Entry says that a key was deleted.
type Entry struct {
	Key  Digest
	Time hlc.Timestamp
}

// Marshal returns the entries as a file: a version, the entries, and a checksum.
func Marshal(entries []Entry) []byte {
	w, last := codec.Writer{Buf: append(make([]byte, 0, 16+18*len(entries)), version)}, hlc.Timestamp(0)
	w.Count(len(entries))
	for _, e := range entries {
		w.Buf = append(w.Buf, e.Key[:]...)
		w.Int(int64(e.Time - last))
		last = e.Time
	}
	w.Uint32(crc32.ChecksumIEEE(w.Buf))
	return w.Buf
}

// Unmarshal reads what Marshal wrote.
func Unmarshal(data []byte) ([]Entry, error) {
	r, last := codec.NewReader(data), hlc.Timestamp(0)
	if v := r.Byte(); r.Err() == nil && v != version {
		return nil, fmt.Errorf("the record of takedowns has version %d, and this program reads only %d", v, version)
	}
	entries := make([]Entry, r.Count(len(Digest{})+1))
	for i := range entries {
		copy(entries[i].Key[:], r.Take(len(Digest{})))
		last += hlc.Timestamp(r.Int())
		entries[i].Time = last
	}
	if sum := crc32.ChecksumIEEE(data[:len(data)-r.Len()]); r.Uint32() != sum {
		r.Fail("the record of takedowns fails its checksum")
	}
	return entries, r.Finish()
}

// Record stores one shard's deletes over some interval, which are oldest first. It
// may be repeated, and intervals may overlap.
func Record(ctx context.Context, store blob.Store, collection string, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	data := Marshal(entries)
	name := fmt.Sprintf(nameFormat, uint64(entries[len(entries)-1].Time), uint64(entries[0].Time), xxhash.Sum64(data)>>1)
	if err := store.Put(ctx, root+collection+"/"+name, data); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

// lastIn returns the time of a file's last entry, or hlc.Max if it is not one of ours.
func lastIn(file string) hlc.Timestamp {
	var last uint64
	if _, err := fmt.Sscanf(path.Base(file), nameFormat, &last, new(uint64), new(int64)); err != nil {
		return hlc.Max
	}
	return hlc.Timestamp(last)
}

// Scan passes to visit, in batches, the deletes later than after that were made in
// any collection of that name. Some may come twice.
func Scan(ctx context.Context, store blob.Store, collection string, after hlc.Timestamp, visit func([]Entry) error) error {
	objects, err := store.List(ctx, root+collection+"/")
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(o blob.Object) bool { return lastIn(o.Name) <= after })
	for some := range slices.Chunk(objects, readsAtOnce) {
		batches := make([][]Entry, len(some))
		var group errgroup.Group
		for i, object := range some {
			group.Go(func() error {
				data, err := store.Get(ctx, object.Name)
				if err == nil {
					batches[i], err = Unmarshal(data)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", object.Name, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := visit(slices.DeleteFunc(slices.Concat(batches...), func(e Entry) bool { return e.Time <= after })); err != nil {
			return err
		}
	}
	return nil
}

// Prune deletes what has outlived Retention by an hour, which allows for a Scan
// that is under way, and for clocks.
func Prune(ctx context.Context, store blob.Store, now time.Time) error {
	objects, err := store.List(ctx, root)
	for _, object := range objects {
		if err == nil && lastIn(object.Name) < hlc.At(now.Add(-Retention-time.Hour)) {
			err = store.Delete(ctx, object.Name)
		}
	}
	return err
}
