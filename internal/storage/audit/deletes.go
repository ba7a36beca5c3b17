package audit

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	deletesPrefix = "deletes/"
	// namesFolder has a folder for each name, with an empty object for each collection that had deletes or actions under it.
	namesFolder      = root + "names/"
	collectionFormat = "%d-%d-%t"
)

// Collection is what a look-up must know of a collection, which may have left the catalog.
type Collection struct {
	ID       uint64
	Shards   int
	TextKeys bool
}

// CollectionOf returns the Collection of a definition.
func CollectionOf(def *catalog.Collection) Collection {
	return Collection{uint64(def.ID), len(def.Shards), def.Schema.Key.Type == schema.String}
}

func (c Collection) stream(shard int) string {
	return fmt.Sprintf("%s%d/%d-of-%d/", deletesPrefix, c.ID, shard, c.Shards)
}

// AddName lets Named find a collection by a name for as long as it has records.
func (l Log) AddName(ctx context.Context, name string, c Collection) error {
	err := l.Store.Put(blob.UsingReserve(ctx), namesFolder+name+"/"+fmt.Sprintf(collectionFormat, c.ID, c.Shards, c.TextKeys), nil)
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// Named returns the collections that AddName was given for a name.
func (l Log) Named(ctx context.Context, name string) (collections []Collection, _ error) {
	objects, err := l.Store.List(ctx, namesFolder+name+"/")
	for _, object := range objects {
		if c, ok := parseName(object.Name); ok {
			collections = append(collections, c)
		}
	}
	return collections, err
}

func parseName(object string) (c Collection, ok bool) {
	_, err := fmt.Sscanf(path.Base(object), collectionFormat, &c.ID, &c.Shards, &c.TextKeys)
	return c, err == nil && c.Shards > 0
}

// Deletion is the deletes of one write in a shard's log.
type Deletion struct {
	Time  hlc.Timestamp
	Keys  []schema.Key
	Cause Cause
}

// AddDeletions stores every deletion that a shard committed in some interval. It may be repeated, and intervals may overlap.
func (l Log) AddDeletions(ctx context.Context, c Collection, shard int, deletions []Deletion) error {
	keys := 0
	for _, d := range deletions {
		keys += len(d.Keys)
	}
	if keys == 0 {
		return nil
	}
	return cpu.Run(cpu.Handoff, func() error {
		records := make([]record, 0, keys)
		for _, d := range deletions {
			for _, key := range d.Keys {
				records = append(records, record{digestOf(key), d.Time, string(d.Cause)})
			}
		}
		return l.add(ctx, c.stream(shard), records)
	})
}

// Unrecorded removes from deletions those that a recent AddDeletions has stored, or none if the store does not say.
// Each attempt at a seal reaches further than the last, so their copies would otherwise fill a store that is short of space.
func (l Log) Unrecorded(ctx context.Context, c Collection, shard int, deletions []Deletion) []Deletion {
	files, _ := l.list(ctx, freshTier, c.stream(shard))
	return slices.DeleteFunc(deletions, func(d Deletion) bool {
		return slices.ContainsFunc(files, func(f file) bool { return f.after < d.Time && d.Time <= f.through })
	})
}

// Takedown is the record of one delete of a key.
type Takedown struct {
	Action     Action        `json:"action"`
	Caller     string        `json:"caller"`
	Reason     string        `json:"reason"`
	Collection uint64        `json:"collectionId"`
	Timestamp  hlc.Timestamp `json:"timestamp,string"`
	Hidden     time.Time     `json:"hidden"`
	Erased     time.Time     `json:"erased,omitzero"` // see Erasures
}

// Takedowns returns the sealed deletes of a key, oldest first, and names the damaged files that may hold more. It leaves Erased unset.
func (l Log) Takedowns(ctx context.Context, c Collection, key schema.Key) (takedowns []Takedown, damaged []string, _ error) {
	digest := digestOf(key)
	records, damaged, err := l.gather(ctx, c.stream(key.Shard(c.Shards)), 0, func(ctx context.Context, f file) ([]record, error) {
		return l.readDigest(ctx, f, digest)
	})
	for _, r := range records {
		t := Takedown{Collection: c.ID, Timestamp: r.time, Hidden: r.time.Time().UTC()}
		t.Action, t.Caller, t.Reason = Cause(r.note).parts()
		takedowns = append(takedowns, t)
	}
	return takedowns, damaged, err
}

func erasureStream(collection uint64) string { return fmt.Sprintf("erased/%d/", collection) }

// AddErasure records that the store has, as of now, no file with a row that a collection deleted up to through.
func (l Log) AddErasure(ctx context.Context, collection uint64, through hlc.Timestamp, now time.Time) error {
	return l.add(ctx, erasureStream(collection), []record{{time: hlc.At(now), note: strconv.FormatUint(uint64(through), 10)}})
}

// Erasures is what AddErasure has recorded of one collection.
type Erasures struct{ records []record }

// Erasures reads a collection's erasures, and names the damaged files that may hold more.
func (l Log) Erasures(ctx context.Context, collection uint64) (Erasures, []string, error) {
	records, damaged, err := l.gather(ctx, erasureStream(collection), 0, l.readAll)
	return Erasures{records}, damaged, err
}

// Of returns when the rows that were deleted at some time were erased, or the zero time if they have not been.
func (e Erasures) Of(deleted hlc.Timestamp) time.Time {
	for _, r := range e.records {
		if through, err := strconv.ParseUint(r.note, 10, 64); err == nil && hlc.Timestamp(through) >= deleted {
			return r.time.Time().UTC()
		}
	}
	return time.Time{}
}
