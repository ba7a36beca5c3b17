package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// format is the version of a record's encoding.
const format = 1

type record struct {
	Format int `json:"Format"`
	// Nonce keeps two rivals that make the same edit from both thinking they won.
	Nonce       uint64           `json:"Nonce"`
	Collections []*Collection    `json:"Collections"`
	Drained     []transport.Addr `json:"Drained,omitempty"`
	FailedDisks []transport.Addr `json:"FailedDisks,omitempty"`
	Drops       []Drop           `json:"Drops,omitempty"`
	NextAutoID  int64            `json:"NextAutoID,omitempty"`

	ForgottenDrops uint64 `json:"ForgottenDrops,omitempty"`
}

// Ledger is the published catalogs. It is safe for concurrent use.
type Ledger struct{ records *blob.Ledger }

// NewLedger returns the ledger in store.
func NewLedger(store blob.Store) *Ledger { return &Ledger{blob.NewLedger(store, "catalog/")} }

// Latest returns the newest catalog, in memory that is the caller's own.
func (l *Ledger) Latest(ctx context.Context) (*Catalog, error) {
	version, data, err := l.records.Latest(ctx)
	if err != nil || version == 0 {
		return &Catalog{}, err
	}
	return decode(version, data)
}

// Nonce returns the random number of a version, which tells it from the same version in another history
// of the catalog. It returns 0 if that record is missing, damaged or pruned.
func (l *Ledger) Nonce(ctx context.Context, version uint64) (uint64, error) {
	data, err := l.records.Get(ctx, version)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var r record
	err = json.Unmarshal(data, &r)
	return r.Nonce, err
}

func decode(version uint64, data []byte) (*Catalog, error) {
	var r record
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, fmt.Errorf("catalog %d: %w", version, err)
	}
	if r.Format != format {
		return nil, fmt.Errorf("catalog %d has format %d, and this program reads only %d", version, r.Format, format)
	}
	return &Catalog{
		Version: version, Collections: r.Collections, Drained: r.Drained, FailedDisks: r.FailedDisks,
		Drops: r.Drops, ForgottenDrops: r.ForgottenDrops, NextAutoID: r.NextAutoID,
	}, nil
}

// Update publishes the catalog that edit makes of the newest, starting again if
// somebody else gets in first. Edit is given a copy that bears the next version.
// It fails with failure.Unknown if the edit may have been published, or may be yet.
func (l *Ledger) Update(ctx context.Context, edit func(*Catalog) error) (*Catalog, error) {
	for {
		next, err := l.Latest(ctx)
		if err != nil {
			return nil, failure.Unavailable.Errorf("cannot read the catalog: %v", err)
		}
		next.Version++
		if err := edit(next); err != nil {
			return nil, err
		}
		data, err := json.Marshal(record{format, rand.Uint64(), next.Collections, next.Drained, next.FailedDisks, next.Drops, next.NextAutoID, next.ForgottenDrops})
		if err != nil {
			return nil, err
		}
		err = l.records.Publish(ctx, next.Version, data)
		if err == nil {
			_ = l.records.Duplicate(ctx) // the change stands, with a spare or without
			return next, nil
		}
		if !errors.Is(err, blob.ErrExists) {
			return nil, failure.Unknown.Errorf("catalog %d may have been published: %v", next.Version, err)
		}
	}
}
