package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// The formats of a record. It gains fields without a new one, since no program rewrites a record that has
// fields which it does not know. Those that wrote unversionedFormat did, and so must refuse the present one.
const (
	unversionedFormat = 1
	format            = 2
	// compressedFormat keeps a program that cannot decompress a record from taking it for an empty one.
	compressedFormat = 3
)

type record struct {
	Format         int            `json:"Format"`
	ClusterVersion compat.Version `json:"ClusterVersion"`
	// Nonce keeps two rivals that make the same edit from both thinking they won.
	Nonce       uint64           `json:"Nonce"`
	Collections []*Collection    `json:"Collections"`
	Drained     []transport.Addr `json:"Drained,omitempty"`
	FailedDisks []transport.Addr `json:"FailedDisks,omitempty"`
	Drops       []Drop           `json:"Drops,omitempty"`
	Moves       []Move           `json:"Moves,omitempty"`
	Databases   []Database       `json:"Databases,omitempty"`
	NextAutoID  int64            `json:"NextAutoID,omitempty"`
	Horizon     time.Duration    `json:"Horizon,omitempty"`

	ForgottenDrops uint64        `json:"ForgottenDrops,omitempty"`
	HorizonRaise   HorizonRaise  `json:"HorizonRaise,omitzero"`
	AuditRetention time.Duration `json:"AuditRetention,omitempty"`
	AuditFloor     time.Time     `json:"AuditFloor,omitzero"`
	Access         Access        `json:"Access,omitzero"`
	Superseded     bool          `json:"Superseded,omitempty"`
	Failovers      []Failover    `json:"Failovers,omitempty"`
}

// Ledger is the published catalogs. It is safe for concurrent use.
type Ledger struct {
	store              blob.Store
	records, summaries *blob.Ledger
	follower           sharingDecoder
}

// NewLedger returns the ledger in store.
func NewLedger(store blob.Store) *Ledger {
	return &Ledger{store: store, records: blob.NewLedger(store, "catalog/"), summaries: blob.NewLedger(store, summaryFolder)}
}

// Latest returns the newest catalog, in memory that is the caller's own.
func (l *Ledger) Latest(ctx context.Context) (*Catalog, error) {
	version, data, err := l.records.Latest(ctx)
	if err != nil || version == 0 {
		return &Catalog{}, err
	}
	return decode(version, data)
}

// Nonce returns the random number of a version, which tells it from the same version in another history
// of the catalog. It returns 0 if that record is missing or damaged, and ErrForgotten if it is too old.
func (l *Ledger) Nonce(ctx context.Context, version uint64) (nonce uint64, err error) {
	c, err := l.recall(ctx, version)
	if err != nil {
		return 0, err
	}
	if c != nil {
		return c.nonce, nil
	}
	err = l.withArchive(ctx, func(a *archive) (err error) {
		if version < a.end() {
			nonce, err = a.nonce(version)
		}
		return err
	})
	return nonce, err
}

func decode(version uint64, data []byte) (*Catalog, error) {
	return decodeWith(version, data, decodeDefinition)
}

func decodeDefinition(text json.RawMessage) (*Collection, error) {
	def := new(Collection)
	return def, def.UnmarshalJSON(text)
}

func decodeWith(version uint64, data []byte, definition func(json.RawMessage) (*Collection, error)) (*Catalog, error) {
	// A newer release's record may not fit this one's types at all, so its versions are read first.
	var head envelope
	err := json.Unmarshal(data, &head)
	switch {
	case err != nil:
		return nil, fmt.Errorf("catalog %d: %w", version, err)
	case head.Format == unversionedFormat:
		head.ClusterVersion = compat.Unversioned
	case head.Format == format || head.Format == compressedFormat:
		err = compat.Supported().Check(head.ClusterVersion)
	default:
		err = fmt.Errorf("%w: catalog %d has format %d, and this program reads only up to %d", compat.ErrUnsupported, version, head.Format, compressedFormat)
	}
	if err != nil {
		return nil, err
	}

	if head.Format == compressedFormat || head.Zstd != nil {
		if data, err = decompress(head.Zstd); err != nil {
			return nil, fmt.Errorf("catalog %d: %w", version, err)
		}
	}
	var r struct {
		record
		Definitions []json.RawMessage `json:"Collections"`
	}
	unread, err := unmarshal(data, &r)
	if err != nil {
		return nil, fmt.Errorf("catalog %d: %w", version, err)
	}
	for _, text := range r.Definitions {
		def, err := definition(text)
		if err != nil {
			return nil, fmt.Errorf("catalog %d: %w", version, err)
		}
		r.Collections = append(r.Collections, def)
		unread = cmp.Or(unread, def.unread)
	}
	if head.Format == unversionedFormat {
		unread = nil // Its unknown fields are ones that have been retired.
	}
	return &Catalog{
		Version: version, Collections: r.Collections, Drained: r.Drained, FailedDisks: r.FailedDisks,
		Drops: r.Drops, ForgottenDrops: r.ForgottenDrops, NextAutoID: r.NextAutoID, HorizonSetting: r.Horizon, HorizonRaise: r.HorizonRaise,
		AuditRetentionSetting: r.AuditRetention, AuditFloor: r.AuditFloor, Access: r.Access, Superseded: r.Superseded, Failovers: r.Failovers,
		Moves: r.Moves, Databases: r.Databases, ClusterVersion: head.ClusterVersion, nonce: r.Nonce, unread: unread,
	}, nil
}

func (c *Catalog) encode() ([]byte, error) {
	data, err := json.Marshal(record{
		Format: format, ClusterVersion: c.ClusterVersion, Nonce: c.nonce,
		Collections: c.Collections, Drained: c.Drained, FailedDisks: c.FailedDisks, Moves: c.Moves, Databases: c.Databases,
		Drops: c.Drops, ForgottenDrops: c.ForgottenDrops, NextAutoID: c.NextAutoID, Horizon: c.HorizonSetting, HorizonRaise: c.HorizonRaise,
		AuditRetention: c.AuditRetentionSetting, AuditFloor: c.AuditFloor, Access: c.Access, Superseded: c.Superseded, Failovers: c.Failovers,
	})
	if err != nil || len(data) < compressFrom || !c.Allows(compat.Attributed) {
		return data, err
	}
	if data, err = compress(data); err != nil {
		return nil, err
	}
	return json.Marshal(envelope{Format: compressedFormat, ClusterVersion: c.ClusterVersion, Zstd: data})
}

// Update publishes the catalog that edit makes of the newest, starting again if
// somebody else gets in first. Edit is given a copy that bears the next version.
// It fails with failure.Unknown if the edit may have been published, or may be yet.
// It refuses to edit a catalog that has a field which this program does not know, and would erase.
func (l *Ledger) Update(ctx context.Context, edit func(*Catalog) error) (*Catalog, error) {
	for {
		next, err := l.Latest(ctx)
		if err != nil {
			return nil, failure.Unavailable.Errorf("cannot read the catalog: %v", err)
		}
		if next.unread != nil {
			return nil, failure.Unavailable.Errorf("this node must be upgraded before it changes the catalog, which was %w: %v", codec.ErrTooNew, next.unread)
		}
		next.Version++
		if err := edit(next); err != nil {
			return nil, err
		}
		next.ClusterVersion = max(cmp.Or(next.ClusterVersion, compat.Newest), compat.Extensible)
		if err := next.checkFeatures(); err != nil {
			return nil, err
		}
		next.nonce = rand.Uint64()
		data, err := next.encode()
		if err != nil {
			return nil, err
		}
		err = l.records.Publish(ctx, next.Version, data)
		if err == nil {
			_ = l.records.Duplicate(ctx) // the change stands, with a spare or without
			return next, nil
		}
		if !errors.Is(err, blob.ErrExists) || errors.Is(err, blob.ErrPruned) { // Nobody can tell whose a pruned record was.
			return nil, failure.Unknown.Errorf("catalog %d may have been published: %v", next.Version, err)
		}
	}
}
