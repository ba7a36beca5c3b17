package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

var errStaleDefinition = failure.Unavailable.Errorf("this gateway has yet to read the collection's new definition")

// importStart answers with the zero ImportStart below compat.Stamped. It does not need the object store.
func (s *Server) importStart(ctx context.Context, id catalog.ID, out reply) error {
	def, err := s.importedInto(ctx, id)
	if err != nil || !s.State.Catalog().Allows(compat.Stamped) {
		return err
	}
	now, err := s.Gateway.ImportStart(ctx, def)
	if err != nil {
		return err
	}
	return out.answer(ImportStart{now, s.State.Catalog().EffectiveHorizon(time.Now()), s.ClusterID})
}

// importedInto returns a collection's definition. The command may have had it from a gateway with a newer catalog.
func (s *Server) importedInto(ctx context.Context, id catalog.ID) (*catalog.Collection, error) {
	c, err := s.Gateway.AwaitOpen(ctx, id)
	if err != nil {
		return nil, err
	}
	if def := s.State.Catalog().Get(id); def != nil {
		return def, nil
	}
	return c.Def(), nil
}

type earlierRequest struct {
	Collection catalog.ID
	NamedIn    uint64 // that of the command's definition
	After      hlc.Timestamp
}

// importEarlier sends the takedowns that the collection's leaders may not know of. It needs the object store only if there may be some.
func (s *Server) importEarlier(ctx context.Context, r earlierRequest, out reply) error {
	def, err := s.importedInto(ctx, r.Collection)
	if err == nil && def.NamedIn() < r.NamedIn {
		return errStaleDefinition
	}
	if err != nil || !hasUnknownPast(s.State.Catalog(), def, r.After) {
		return err
	}
	return s.earlierTakedowns(ctx, def, r.After, func(entries []takedown.Entry) error { return out.data(takedown.Marshal(entries), 0) })
}

type unlistedRequest struct {
	Collection catalog.ID
	Keys       []schema.Key
}

// unlisted returns those of some keys that have no row.
func (c Client) unlisted(ctx context.Context, id catalog.ID, keys []schema.Key) (map[schema.Key]bool, error) {
	var unlisted []schema.Key
	err := persist(ctx, func(ctx context.Context) error {
		return c.call(ctx, "unlisted", unlistedRequest{id, keys}, &unlisted, nil)
	})
	return keySet(unlisted), err
}

func (s *Server) unlisted(ctx context.Context, r unlistedRequest, out reply) error {
	def, err := s.importedInto(ctx, r.Collection)
	if err != nil {
		return err
	}
	unlisted, err := s.Gateway.Unlisted(ctx, def, r.Keys)
	if err != nil {
		return err
	}
	return out.answer(slices.Collect(maps.Keys(unlisted)))
}

// answerSkipped says why the leaders skipped some keys of a batch.
func (s *Server) answerSkipped(ctx context.Context, id catalog.ID, skipped []schema.Key, out reply) error {
	banned, err := s.Gateway.TakenDown(ctx, id, skipped, hlc.Max)
	if err != nil {
		return err
	}
	isBanned := keySet(banned)
	return out.answer(LeftOut{Banned: banned, TakenDown: slices.DeleteFunc(skipped, func(key schema.Key) bool { return isBanned[key] })})
}

func keySet(keys []schema.Key) map[schema.Key]bool {
	set := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// importedAs is the name that a batch was sent to, and the definition that it was built for. A restore's batch has neither.
type importedAs struct {
	Name       string
	Definition *catalog.Collection
}

// under makes a batch's write, in a collection whose definition is current.
func (as importedAs) under(ctx context.Context, current *catalog.Collection, write func(context.Context) error) error {
	if as.Definition == nil {
		return write(ctx)
	}
	if current.Epoch < as.Definition.Epoch {
		return errStaleDefinition
	}
	err := write(gateway.Decoded(ctx, as.Name, as.Definition))
	if errors.Is(err, gateway.ErrNameMoved) || errors.Is(err, gateway.ErrDecodeAgain) {
		return failure.Invalid.Errorf("%v", err) // Sending the same bytes again would not help.
	}
	return err
}
