// Package takedown keeps a record of which keys were deleted, and when, so that
// restoring an older backup does not bring them back. It holds digests, since the
// keys themselves must be erased, and it outlives a drop of the collection.
//
// Invariant: every interval of a shard's log is in a file of the record, even if it
// has no deletes, before a view that has it is published, or its dropped collection leaves
// the catalog. A reader therefore sees a lost, damaged or expired file as a gap.
package takedown

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	version = 1
	// positionsVersion is no longer written. Its entries may have positions: see SkipPositions.
	positionsVersion = 2
	// causesVersion gives each entry its cause. It is written only for a file that needs it, and so from compat.Attributed on.
	causesVersion = 3
)

// Digest stands for a key.
type Digest [16]byte

// DigestOf returns a key's digest.
func DigestOf(key schema.Key) Digest {
	var room [64]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(room[:0], uint64(key.Int)), key.Str...))
	return Digest(sum[:])
}

// Entry says that a key was deleted or, in a record of writes, written.
type Entry struct {
	Key   Digest
	Time  hlc.Timestamp
	Cause schema.DeleteCause
}

// Marshal returns the entries as a file: a version, the entries, and a checksum. It leaves out their causes, which only the record keeps.
func Marshal(entries []Entry) []byte { return marshal(entries, version) }

func marshalWithCauses(entries []Entry) []byte {
	if slices.ContainsFunc(entries, func(e Entry) bool { return e.Cause != schema.Takedown }) {
		return marshal(entries, causesVersion)
	}
	return Marshal(entries)
}

func marshal(entries []Entry, v byte) []byte {
	w, last := codec.Writer{Buf: append(make([]byte, 0, 16+18*len(entries)), v)}, hlc.Timestamp(0)
	w.Count(len(entries))
	for _, e := range entries {
		w.Buf = append(w.Buf, e.Key[:]...)
		w.Int(int64(e.Time - last))
		last = e.Time
		if v == causesVersion {
			w.Byte(byte(e.Cause))
		}
	}
	w.Uint32(crc32.ChecksumIEEE(w.Buf))
	return w.Buf
}

// Unmarshal reads what Marshal wrote.
func Unmarshal(data []byte) ([]Entry, error) {
	r, last := codec.NewReader(data), hlc.Timestamp(0)
	v := r.Byte()
	if r.Err() == nil && (v < version || v > causesVersion) {
		return nil, fmt.Errorf("the record of takedowns has version %d, and this program reads only up to %d", v, causesVersion)
	}
	entries := make([]Entry, r.Count(len(Digest{})+1))
	for i := range entries {
		copy(entries[i].Key[:], r.Take(len(Digest{})))
		last += hlc.Timestamp(r.Int())
		if v == positionsVersion && r.Bool() {
			SkipPositions(r)
		}
		entries[i].Time = last
		if v == causesVersion {
			entries[i].Cause = schema.DeleteCause(r.Byte())
		}
	}
	if sum := crc32.ChecksumIEEE(data[:len(data)-r.Len()]); r.Uint32() != sum {
		r.Fail("the record of takedowns fails its checksum")
	}
	return entries, r.Finish()
}

// SkipPositions passes over the positions of related collections that ef1d3e8 stored with a change, in this record and in the logs.
func SkipPositions(r *codec.Reader) {
	if !r.Bool() {
		return
	}
	r.Uint() // the catalog's version
	for range r.Count(10) {
		r.Uint()   // a collection
		r.Uint64() // its position
		r.Bool()   // whether that was current
	}
}
