package admin

import (
	"context"
	"encoding/json"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

func (s *Server) banRoutes() map[string]func(context.Context, *json.Decoder, reply) error {
	return map[string]func(context.Context, *json.Decoder, reply) error{
		"ban": decoded(s.ban), "unban": decoded(s.unban), "find-bans": decoded(s.findBans), "list-bans": decoded(s.listBans),
		"ban-names": decoded(s.banNames), "export-bans": decoded(s.exportBans), "import-bans": decoded(s.importBans),
		"delete-banned": decoded(s.deleteBanned), "check-bans": decoded(s.checkBans),
	}
}

type banRequest struct {
	Collection string
	Keys       []schema.Key
	IDs        []ban.ID
	Reason     string
}

func (r banRequest) note(ctx context.Context) (ban.Note, error) {
	return ban.Note{Time: hlc.At(time.Now()), Caller: auth.CallerOf(ctx), Reason: r.Reason}, ban.CheckReason(r.Reason)
}

// Ban deletes and bans keys, which must be of the collection's type, and returns the ban's ID.
func (c Client) Ban(ctx context.Context, collection string, keys []schema.Key, reason string) (ban.ID, error) {
	if err := ban.CheckReason(reason); err != nil { // JSON would alter one that is not UTF-8.
		return 0, err
	}
	request := banRequest{collection, keys, []ban.ID{ban.NewID()}, reason}
	return request.IDs[0], persist(ctx, func(ctx context.Context) error { return c.call(ctx, "ban", request, nil, nil) })
}

func (s *Server) ban(ctx context.Context, r banRequest, _ reply) error {
	note, err := r.note(ctx)
	if err != nil {
		return err
	}
	def, err := s.Gateway.Describe(ctx, r.Collection)
	if err != nil {
		return err
	}
	if len(r.IDs) != 1 {
		return failure.Invalid.Errorf("a ban has one ID")
	}
	_, err = s.Gateway.Ban(gateway.Decoded(ctx, r.Collection, def), def.ID, r.Keys, &ban.Order{ID: r.IDs[0], Note: note})
	return err
}

// Unban lifts those bans of some keys that have one of the IDs, and returns each key's bans as they then stand.
func (c Client) Unban(ctx context.Context, collection string, keys []schema.Key, ids []ban.ID, reason string) (bans [][]ban.Ban, err error) {
	if err := ban.CheckReason(reason); err != nil {
		return nil, err
	}
	err = persist(ctx, func(ctx context.Context) error {
		return c.call(ctx, "unban", banRequest{collection, keys, ids, reason}, &bans, nil)
	})
	return bans, err
}

func (s *Server) unban(ctx context.Context, r banRequest, out reply) error {
	note, err := r.note(ctx)
	if err != nil {
		return err
	}
	def, err := s.Gateway.Describe(ctx, r.Collection)
	if err != nil {
		return err
	}
	bans, err := s.Gateway.Lift(gateway.Decoded(ctx, r.Collection, def), def, r.Keys, r.IDs, note)
	if err != nil {
		return err
	}
	return out.answer(bans)
}

// FindBans returns the bans of each key, lifted ones too. The collection may have been dropped.
func (c Client) FindBans(ctx context.Context, collection string, keys []schema.Key) (bans [][]ban.Ban, err error) {
	err = c.call(ctx, "find-bans", banRequest{Collection: collection, Keys: keys}, &bans, nil)
	return bans, err
}

func (s *Server) findBans(ctx context.Context, r banRequest, out reply) error {
	bans, err := s.Gateway.FindBans(ctx, r.Collection, r.Keys)
	if err != nil {
		return err
	}
	return out.answer(bans)
}

// listedKeys is how many keys' bans one call lists.
const listedKeys = 16384

type banPage struct {
	Collection string
	After      ban.Digest // in a reply, that of the next page, or zero
	Bans       []ban.Ban
}

// ListBans visits every ban, lifted ones too, in the order of their digests. The collection may have been dropped.
func (c Client) ListBans(ctx context.Context, collection string, visit func(ban.Ban)) error {
	for after := (ban.Digest{}); ; {
		var page banPage
		err := c.call(ctx, "list-bans", banPage{Collection: collection, After: after}, &page, nil)
		for _, b := range page.Bans {
			visit(b)
		}
		after = page.After
		if err != nil || after == (ban.Digest{}) {
			return err
		}
	}
}

func (s *Server) listBans(ctx context.Context, page banPage, out reply) error {
	var err error
	page.Bans, page.After, err = s.Gateway.ListBans(ctx, page.Collection, page.After, listedKeys)
	if err != nil {
		return err
	}
	return out.answer(page)
}
