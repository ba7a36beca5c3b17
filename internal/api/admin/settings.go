package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Settings are the parts of a definition that decide what happens to rows and takedowns.
type Settings struct {
	Properties catalog.Properties
	Expired    map[string]int64 `json:",omitempty"`
	Successor  catalog.ID       `json:",omitempty"`
}

// Forwarding names a collection, and the one that gets its takedowns too.
type Forwarding struct{ From, To string }

type forwardingRequest struct{ Restored, Dropped catalog.ID }

// ResumeForwarding puts a restored collection in a dropped one's place, at either end of the forwarding of takedowns. It returns what it has set.
func (c Client) ResumeForwarding(ctx context.Context, restored, dropped catalog.ID) (resumed []Forwarding, err error) {
	err = persist(ctx, func(ctx context.Context) error {
		return c.call(ctx, "resume-forwarding", forwardingRequest{restored, dropped}, &resumed, nil)
	})
	return resumed, err
}

func (s *Server) resumeForwarding(ctx context.Context, r forwardingRequest, out reply) error {
	current, all, err := s.allCollections(ctx)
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
	// Once the successor has taken over, what is deleted in a restored original must not reach it.
	to := s.successorOf(current, &catalog.Catalog{Collections: all}, r.Dropped)
	if to != nil && !slices.Contains(to.Naming.Predecessors, restored.Origin.Root) {
		resumed = append(resumed, Forwarding{restored.Name, to.Name})
	}
	call := gateway.CatalogCall{Check: func(uint64, []catalog.Drop) error { return nil }}
	for _, f := range resumed {
		if err := s.Gateway.SetSuccessor(ctx, f.From, f.To, call); err != nil {
			return err
		}
	}
	return out.answer(resumed)
}

// successorOf returns the live collection to which a dropped one forwarded, or the one restored in its place, or nil.
func (s *Server) successorOf(current, history *catalog.Catalog, dropped catalog.ID) *catalog.Collection {
	from := history.Get(dropped)
	if from == nil {
		return nil
	}
	was := history.Get(from.Naming.Successor)
	if was == nil {
		return nil
	}
	is := current.Named(was.Name)
	if is == nil || is.Root(s.ClusterID) != was.Root(s.ClusterID) {
		return nil
	}
	return is
}
