package audit

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A collection has these kinds of stream.
const deletesKind, erasuresKind = "deletes", "erased"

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
	Cluster    string        `json:"cluster,omitempty"` // see Collection
	Timestamp  hlc.Timestamp `json:"timestamp,string"`
	Hidden     time.Time     `json:"hidden"`
}

// Takedowns returns the sealed deletes of each of some keys, oldest first, and names the damaged files that may hold more.
func (l Log) Takedowns(ctx context.Context, c Collection, keys []schema.Key) (takedowns map[schema.Key][]Takedown, damaged []string, _ error) {
	takedowns = map[schema.Key][]Takedown{}
	byShard := map[int]map[uint64]schema.Key{}
	for _, key := range keys {
		shard := key.Shard(c.Shards)
		if byShard[shard] == nil {
			byShard[shard] = map[uint64]schema.Key{}
		}
		byShard[shard][digestOf(key)] = key
	}
	for shard, wanted := range byShard {
		digests := slices.Sorted(maps.Keys(wanted))
		records, lost, err := l.gather(ctx, c.stream(shard), 0, func(ctx context.Context, f file) ([]record, error) {
			return l.readDigests(ctx, f, digests)
		})
		if err != nil {
			return nil, nil, err
		}
		for _, r := range records {
			t := Takedown{Collection: c.ID, Cluster: c.Cluster, Timestamp: r.time, Hidden: r.time.Time().UTC()}
			t.Action, t.Caller, t.Reason = Cause(r.note).parts()
			takedowns[wanted[r.digest]] = append(takedowns[wanted[r.digest]], t)
		}
		damaged = append(damaged, lost...)
	}
	return takedowns, damaged, nil
}

// AddErasure records that the store has, as of now, no file with a row that a collection deleted up to through.
func (l Log) AddErasure(ctx context.Context, collection uint64, through hlc.Timestamp, now time.Time) error {
	return l.add(ctx, Collection{ID: collection}.folder(erasuresKind), []record{{time: hlc.At(now), note: strconv.FormatUint(uint64(through), 10)}})
}

// Erasures is what AddErasure has recorded of one collection.
type Erasures struct{ records []record }

// Erasures reads a collection's erasures, and names the damaged files that may hold more.
func (l Log) Erasures(ctx context.Context, c Collection) (Erasures, []string, error) {
	records, damaged, err := l.gather(ctx, c.folder(erasuresKind), 0, l.readAll)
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
