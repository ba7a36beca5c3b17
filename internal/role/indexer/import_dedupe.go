package indexer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file has the stage of a bulk import that decides which rows the collection gets.

// candidate is the place of a key's last row, and the number of its rows.
type candidate struct{ chunk, position, rows int32 }

// dedupeBucket chooses the last row of each key in a bucket, unless the key is banned or has been taken down. It writes a section of references for each chunk.
func (w *Worker) dedupeBucket(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, _ error) {
	set, err := ban.NewLedger(w.store, task.Collection.RecordName()).LoadWhole(ctx, ban.ShardRange(int(task.Part), task.Parts))
	if err != nil {
		return result, failure.Unavailable.Errorf("cannot read the bans: %v", err)
	}
	last := map[schema.Key]candidate{}
	err = w.gather(ctx, task.Inputs, chunkKeys+task.Part, func(chunk int, references *segment.Block) error {
		for i, key := range references.Keys {
			last[key] = candidate{int32(chunk), int32(referencedPosition(references, i)), last[key].rows + 1}
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	check := takedownCheck{store: w.store, task: task, keys: last, down: map[schema.Key]bool{}}
	for _, source := range task.Deletes {
		if err := check.read(ctx, source); err != nil {
			return result, err
		}
	}
	sections, bans := numberedSections(len(task.Inputs)), ban.Union{set}
	var banned, takenDown []schema.Key
	for key, c := range last {
		switch {
		case bans.Banned(key):
			banned = append(banned, key)
			result.Banned += int64(c.rows)
		case check.down[key]:
			takenDown = append(takenDown, key)
			result.TakenDown += int64(c.rows)
		default:
			addReference(&sections[c.chunk].Block, schema.Key{}, int(c.position))
			result.Kept++
		}
	}
	if err := w.listLeftOut(ctx, task, banned, takenDown); err != nil {
		return result, err
	}
	written, err := w.scatter(ctx, task, sections)
	result.Files = written.Files
	return result, err
}

// takedownCheck finds which of a bucket's keys are down. It streams the records, so their size costs no memory.
type takedownCheck struct {
	store    blob.Store
	task     protocol.ImportTask
	keys     map[schema.Key]candidate
	byDigest map[takedown.Digest]schema.Key // made when the first takedown is met
	down     map[schema.Key]bool
}

// read adds the keys whose last change in a source is a takedown. A relisting that its record has lost leaves the key down.
func (c *takedownCheck) read(ctx context.Context, source catalog.DeleteSource) error {
	wanted := takedown.Interval{After: source.After, Through: source.Through}
	deleted := map[takedown.Digest]hlc.Timestamp{}
	gaps, err := takedown.NewRecord(c.store, uint64(source.ID)).ScanWithin(ctx, wanted, source.Shards, func(entries []takedown.Entry) error {
		for _, e := range entries {
			if !e.Cause.Clears() && c.has(e.Key) {
				deleted[e.Key] = max(deleted[e.Key], e.Time)
			}
		}
		return nil
	})
	if err != nil {
		return failure.Unavailable.Errorf("cannot read the record of the takedowns in %q: %v", source.Name, err)
	}
	if len(gaps) > 0 && gaps[len(gaps)-1].Through > c.task.Expired {
		return failure.Invalid.Errorf("the object store has lost part of the record of the deletes in %q, from %s on, so the rows cannot be checked; "+
			"import data that was read after that loss, and give its time as the option as_of", source.Name, gaps[len(gaps)-1].After.Time().UTC().Format(time.RFC3339))
	}
	if len(deleted) == 0 {
		return nil
	}
	written := make(map[lastwrite.Digest]hlc.Timestamp, len(deleted))
	for digest := range deleted {
		written[lastwrite.DigestOf(digest)] = 0
	}
	holder := &catalog.Collection{ID: source.ID, Shards: make([]catalog.Shard, source.Shards)}
	if _, err := lastwrite.Writes(ctx, c.store, holder, wanted, wanted.Through, written); err != nil {
		return failure.Unavailable.Errorf("cannot read the record of the writes in %q: %v", source.Name, err)
	}
	for digest, at := range deleted {
		if written[lastwrite.DigestOf(digest)] < at { // A write's rows follow its deletes.
			c.down[c.byDigest[digest]] = true
		}
	}
	return nil
}

// has reports whether a digest is of one of the keys. An earlier holder may have had the other type of key.
func (c *takedownCheck) has(digest takedown.Digest) bool {
	if c.byDigest == nil {
		c.byDigest = make(map[takedown.Digest]schema.Key, len(c.keys))
		for key := range c.keys {
			c.byDigest[takedown.DigestOf(key)] = key
			if other, exists := key.OfOtherType(c.task.Collection.Schema.Key.Type); exists {
				c.byDigest[takedown.DigestOf(other)] = key
			}
		}
	}
	_, found := c.byDigest[digest]
	return found
}

// listLeftOut names a bucket's keys that were left out, in JSON Lines.
func (w *Worker) listLeftOut(ctx context.Context, task protocol.ImportTask, banned, takenDown []schema.Key) error {
	type line struct {
		Key   any    `json:"key"`
		Cause string `json:"cause"`
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for i, key := range slices.Concat(banned, takenDown) {
		l := line{key.Int, "deleted"}
		if task.Collection.Schema.Key.Type == schema.String {
			l.Key = key.Str
		}
		if i < len(banned) {
			l.Cause = "banned"
		}
		if err := encoder.Encode(l); err != nil {
			return err
		}
	}
	if text.Len() == 0 {
		return nil
	}
	name := fmt.Sprintf("%s%d-of-%d.jsonl", dataset.LeftOutFolder(task.Collection.ActiveImport().ID), task.Part+1, task.Parts)
	if err := w.store.Put(ctx, name, text.Bytes()); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}
