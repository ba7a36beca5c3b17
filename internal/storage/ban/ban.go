// Package ban records which keys may not be written. A ban has a random ID, and a key is banned
// while it has a ban whose ID has not been lifted.
//
// Invariant: records are only ever added, and their order does not matter. Any two copies therefore
// merge by set union, with no clock, and an old lift cannot lift a newer ban.
//
// A shard's log holds its newest records. Each seal moves them to the Ledger in the object store, and
// every replica keeps them all in a Set. See journal/log/bans.md.
package ban

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Digest stands for a key, whose own bytes must be erased with its row.
type Digest struct {
	// Hash is schema.Key.Hash. It gives the key's shard for any shard count, and is cheap enough to compute for every write.
	Hash uint64
	// Check is part of the key's SHA-256, since anybody can find keys whose Hash collides.
	Check uint64
}

// DigestOf returns a key's digest. Ledgers store it, so it may never change.
func DigestOf(key schema.Key) Digest {
	var room [64]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(room[:0], uint64(key.Int)), key.Str...))
	return Digest{key.Hash(), binary.LittleEndian.Uint64(sum[:])}
}

// IntKey returns the digest's key if that is an integer. No digest could hide one, since there are so few likely integers.
func (d Digest) IntKey() (key schema.Key, ok bool) {
	key = schema.Key{Int: int64(codec.Unmix(d.Hash))}
	return key, DigestOf(key) == d
}

// Compare orders digests so that each shard's are adjacent.
func (d Digest) Compare(other Digest) int {
	return cmp.Or(cmp.Compare(d.Hash, other.Hash), cmp.Compare(d.Check, other.Check))
}

// Shard is schema.Key.Shard for the digest's key.
func (d Digest) Shard(shards int) int { return int((d.Hash >> 32) * uint64(shards) >> 32) }

// String returns 32 hexadecimal digits.
func (d Digest) String() string { return fmt.Sprintf("%016x%016x", d.Hash, d.Check) }

// ParseDigest reads what Digest.String returned.
func ParseDigest(text string) (Digest, error) {
	if len(text) == 32 {
		hash, hashErr := strconv.ParseUint(text[:16], 16, 64)
		check, checkErr := strconv.ParseUint(text[16:], 16, 64)
		if hashErr == nil && checkErr == nil {
			return Digest{hash, check}, nil
		}
	}
	return Digest{}, failure.Invalid.Errorf("a key's digest has 32 hexadecimal digits, unlike %.40q", text)
}

// Range is the digests whose Hash lies from First to Last, both included.
type Range struct{ First, Last uint64 }

// All is the range of every digest.
var All = Range{0, math.MaxUint64}

// ShardRange returns the digests of the keys in one of so many shards.
func ShardRange(index, shards int) Range {
	first := func(i int) uint64 { return (uint64(i)<<32 + uint64(shards) - 1) / uint64(shards) << 32 }
	return Range{first(index), first(index+1) - 1} // The last shard's end wraps round to the highest hash.
}

func (r Range) contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

func (r Range) includes(other Range) bool { return r.contains(other.First) && r.contains(other.Last) }

func (r Range) overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// ID names a ban. The keys that one call bans share it, and it need differ only from the other bans of the same key.
type ID uint64

// NewID returns a random ID.
func NewID() ID {
	var b [8]byte
	rand.Read(b[:])
	return ID(binary.LittleEndian.Uint64(b[:]))
}

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID reads what ID.String returned.
func ParseID(text string) (ID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, failure.Invalid.Errorf("a ban's ID has 16 hexadecimal digits, unlike %.40q", text)
	}
	return ID(id), nil
}

// ParseIDs is ParseID for a list.
func ParseIDs(texts []string) (ids []ID, err error) {
	ids = make([]ID, len(texts))
	for i, text := range texts {
		ids[i], err = ParseID(text)
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// Note says who made or lifted a ban, and why. No decision depends on it.
type Note struct {
	Time   hlc.Timestamp // by the gateway's clock
	Caller string
	Reason string
	// Root and Collection are the catalog.Collection.Root and the name of the collection in which a ban was made. They are empty for a lift.
	Root, Collection string
}

// LostReason is the Reason of a record that a replica has stored again without its note. Its Time is then that of the repair.
const LostReason = "the object store lost this record, and it was stored again without its reason"

// MaxReason is the length of the longest reason, in bytes.
const MaxReason = 1024

// CheckReason returns an error unless a Note may have this reason.
func CheckReason(reason string) error {
	if reason == "" || len(reason) > MaxReason || !utf8.ValidString(reason) {
		return failure.Invalid.Errorf("making or lifting a ban needs a reason of 1 to %d bytes of UTF-8", MaxReason)
	}
	return nil
}

func (n *Note) compare(other *Note) int {
	return cmp.Or(cmp.Compare(n.Time, other.Time), cmp.Compare(n.Caller, other.Caller), cmp.Compare(n.Reason, other.Reason),
		cmp.Compare(n.Root, other.Root), cmp.Compare(n.Collection, other.Collection))
}

// Record says that a key was banned under an ID, or that this ban was lifted.
type Record struct {
	Key    Digest
	ID     ID
	Lifted bool
	Note   *Note // never nil, and shared by the records of one call
}

// Order is a decision to ban the keys that a call deletes.
type Order struct {
	ID   ID
	Note Note
}

// Records returns a record for each key.
func (o *Order) Records(keys []schema.Key) []Record {
	records := make([]Record, len(keys))
	for i, key := range keys {
		records[i] = Record{Key: DigestOf(key), ID: o.ID, Note: &o.Note}
	}
	return records
}

// compare orders records by key and ID, and puts a ban before its lift.
func (r Record) compare(other Record) int {
	order := cmp.Or(r.Key.Compare(other.Key), cmp.Compare(r.ID, other.ID))
	switch {
	case order != 0 || r.Lifted == other.Lifted:
		return order
	case r.Lifted:
		return 1
	}
	return -1
}

// normalize sorts records in place, and keeps the earliest of any that differ only in their notes.
func normalize(records []Record) []Record {
	slices.SortFunc(records, func(a, b Record) int {
		if order := a.compare(b); order != 0 {
			return order
		}
		return a.Note.compare(b.Note)
	})
	return slices.CompactFunc(records, func(a, b Record) bool { return a.compare(b) == 0 })
}
