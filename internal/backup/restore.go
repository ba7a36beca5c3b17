package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/admin"
	"github.com/parcelbright/tidewater/internal/archive"
	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/takedown"
)

// Plan is a restore that has been checked, and has changed nothing yet.
type Plan struct {
	*Manifest
	// TakenDown is how many of the backup's rows will be left out.
	TakenDown int64
	// Every delete up to Known is replayed. Gap, unless empty, says why some after it may not be.
	Known hlc.Timestamp
	Gap   string

	store blob.Store
	until hlc.Timestamp
	// kept has the keys that are to be restored. It grows with the backup, where a set of
	// the deletes would grow with the churn since.
	kept map[takedown.Digest]struct{}
}

// Plan reads all of the first of the backups, and works out which of its rows were
// deleted by until: from the later backups, and from the cluster's own record.
func (j Job) Plan(ctx context.Context, store blob.Store, backups []*Manifest, until hlc.Timestamp) (*Plan, error) {
	if _, err := j.Gateway.Describe(ctx, j.Collection); err == nil {
		return nil, fmt.Errorf("collection %q exists; drop it, or restore under another name", j.Collection)
	} else if !errors.Is(err, failure.NotFound) {
		return nil, err
	}
	p := &Plan{Manifest: backups[0], Known: backups[0].Time, store: store, until: until, kept: map[takedown.Digest]struct{}{}}
	err := p.read(ctx, func(rows *schema.Rows) error {
		for _, key := range rows.Keys {
			p.kept[takedown.DigestOf(key)] = struct{}{}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if int64(len(p.kept)) != p.Rows {
		return nil, fmt.Errorf("backup %s should have %d rows, but has %d", p.Name(), p.Rows, len(p.kept))
	}
	for _, later := range backups[1:] {
		if err := p.replayCopy(ctx, later); err != nil {
			return nil, err
		}
	}
	record, err := j.Gateway.Takedowns(ctx, p.Collection, p.Time, p.replay)
	p.Gap, p.TakenDown = p.gap(record), p.Rows-int64(len(p.kept))
	p.Known = max(p.Time, min(p.Known, until))
	return p, err
}

func (p *Plan) replay(entries []takedown.Entry) error {
	for _, e := range entries {
		if e.Time > p.Time && e.Time <= p.until {
			delete(p.kept, e.Key)
		}
	}
	return nil
}

func (p *Plan) replayCopy(ctx context.Context, later *Manifest) error {
	for _, part := range later.Takedowns {
		data, err := later.get(ctx, p.store, part)
		if err != nil {
			return err
		}
		entries, err := takedown.Unmarshal(data)
		if err := errors.Join(err, p.replay(entries)); err != nil {
			return fmt.Errorf("%s: %w", later.path(part.Name), err)
		}
	}
	if later.Cluster == p.Cluster && later.Collection.ID == p.Collection.ID && later.TakedownsAfter <= p.Known {
		p.Known = later.Time
	}
	return nil
}

func (p *Plan) gap(r admin.Record) string {
	switch {
	case r.Cluster != p.Cluster:
		return "the record of later ones is in the cluster that the backup came from, which is not this one"
	case r.After > p.Known:
		return fmt.Sprintf("the cluster's record goes back only %.0f days, and no backup covers the time between", takedown.Retention.Hours()/24)
	case p.until != hlc.Max:
		p.Known = p.until
		return "you asked for later ones to be left out"
	case !r.Whole:
		return "later ones are replayed too, except any that are still only in logs, because the collection is stalled"
	}
	return ""
}

func (p *Plan) read(ctx context.Context, visit func(*schema.Rows) error) error {
	for _, part := range p.Parts {
		data, err := p.get(ctx, p.store, part)
		if err != nil {
			return err
		}
		file, err := archive.Open(bytes.NewReader(data), int64(len(data)))
		if err == nil {
			err = file.Read(&p.Collection.Schema, 0, visit)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.path(part.Name), err)
		}
	}
	return nil
}

// Restore creates the collection and fills it. A row that was taken down is never
// written, so it is not visible even for a moment.
func (j Job) Restore(ctx context.Context, p *Plan) error {
	def, err := j.Gateway.Create(ctx, j.Collection, *p.Collection)
	if err != nil {
		return err
	}
	source := func(write func(*schema.Rows) error) error {
		return p.read(ctx, func(rows *schema.Rows) error {
			kept := &schema.Rows{}
			for i, key := range rows.Keys {
				if _, ok := p.kept[takedown.DigestOf(key)]; ok {
					kept.Append(rows.Row(i))
				}
			}
			if kept.Len() == 0 {
				return nil
			}
			return write(kept)
		})
	}
	done := int64(0)
	err = j.load(ctx, def, source, func(n int) {
		done += int64(n)
		j.Progress(done, float64(done)/float64(len(p.kept)))
	})
	if err != nil {
		return fmt.Errorf("%w; collection %q is incomplete: drop it and restore again", err, j.Collection)
	}
	return nil
}
