package admin

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Settings are the parts of a definition that decide what happens to rows and takedowns.
type Settings struct {
	Properties catalog.Properties
	Expired    map[string]int64 `json:",omitempty"`
	Successor  catalog.ID       `json:",omitempty"`
	// BackupTime is that of its catalog.Origin.
	BackupTime hlc.Timestamp `json:",omitempty"`
	// TTLAsOf is the time of its catalog.GivenTTL, if it still has that TTL.
	TTLAsOf hlc.Timestamp `json:",omitempty"`
}

// SettingsOf returns those of a definition.
func SettingsOf(def *catalog.Collection) Settings {
	settings := Settings{Properties: def.Properties, Expired: def.Expired, Successor: def.Naming.Successor}
	if def.Origin != nil {
		settings.BackupTime = def.Origin.BackupTime
		if given := def.Origin.GivenTTL; given.TTL == def.Properties.TTL {
			settings.TTLAsOf = given.AsOf
		}
	}
	return settings
}

// Forwarding names a collection, and the one that gets its takedowns too.
type Forwarding struct{ From, To string }

type forwardingRequest struct{ Restored, Dropped catalog.ID }

// ResumeForwarding makes the collections that forward takedowns to a dropped one forward them to the one restored in its place. It returns what it has set.
// The restored one forwards nothing: clients may have moved to its successor by that one's own name, which the catalog cannot tell.
func (c Client) ResumeForwarding(ctx context.Context, restored, dropped catalog.ID) (resumed []Forwarding, err error) {
	err = persist(ctx, func(ctx context.Context) error {
		return c.call(ctx, "resume-forwarding", forwardingRequest{restored, dropped}, &resumed, nil)
	})
	return resumed, err
}

func (s *Server) resumeForwarding(ctx context.Context, r forwardingRequest, out reply) error {
	current, _, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	restored, err := s.openRestored(r.Restored)
	if err != nil {
		return err
	}
	var resumed []Forwarding
	for _, def := range current.Collections {
		if !def.Dropping() && (def.Naming.Successor == r.Dropped || def.Naming.Successor == r.Restored) {
			resumed = append(resumed, Forwarding{def.Name, restored.Name})
		}
	}
	call := gateway.CatalogCall{Check: func(uint64, []catalog.Drop) error { return nil }}
	for _, f := range resumed {
		if err := s.Gateway.SetSuccessor(ctx, f.From, f.To, call); err != nil {
			return err
		}
	}
	return out.answer(resumed)
}
