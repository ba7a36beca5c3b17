package milvus

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// maxBansRead is the most keys whose bans one call may look up, list or lift.
const maxBansRead = 16384

// note returns the record of who is making a call, and why.
func (s *server) note(ctx context.Context, reason string) ban.Note {
	return ban.Note{Time: hlc.At(failpoint.Wall()), Caller: auth.CallerOf(ctx), Reason: reason}
}

type banRequest struct {
	inCollection
	restFilter
	ID     oneOrMany
	Reason string
	BanID  string // optional, so that the call can be repeated without making another ban
}

func (s *server) restBan(ctx context.Context, r banRequest) (_ restReply, err error) {
	if err := ban.CheckReason(r.Reason); err != nil {
		return restReply{}, err
	}
	order := &ban.Order{ID: ban.NewID(), Note: s.note(ctx, r.Reason)}
	if r.BanID != "" {
		order.ID, err = ban.ParseID(r.BanID)
		if err != nil {
			return restReply{}, err
		}
	}
	request, err := s.deleteRequestOf(ctx, r)
	if err != nil {
		return restReply{}, err
	}
	result, err := s.deleteWith(ctx, request, deleteOptions{DeleteOptions: ops.DeleteOptions{Ban: order}})
	return restReply{Data: record{
		"banId": order.ID.String(), "banCount": result.GetDeleteCnt(), "timestamp": spellTimestamp(result.GetTimestamp()),
	}}, err
}

func (s *server) deleteRequestOf(ctx context.Context, r banRequest) (*milvuspb.DeleteRequest, error) {
	byFilter := r.Filter != "" || r.ExprParams != nil
	if byFilter && r.ID.given || !byFilter && r.ID.list == nil {
		return nil, invalid("a ban needs either an id, or a list of them, or a filter")
	}
	if r.ID.list == nil {
		templates, err := r.templates()
		return &milvuspb.DeleteRequest{CollectionName: r.CollectionName, Expr: r.Filter, ExprTemplateValues: templates}, err
	}
	c, err := s.collection(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	ids, err := templateList(r.ID.list, c.key.Field)
	return &milvuspb.DeleteRequest{
		CollectionName: c.Name, Expr: c.key.Name + " in {ids}", ExprTemplateValues: map[string]*schemapb.TemplateValue{"ids": ids},
	}, err
}

// beginReadOfBans charges a call that reads the bans of so many keys. It waits for the object store, so it counts as a scan.
func (s *server) beginReadOfBans(ctx context.Context, name string, keys int) (*collection, error) {
	if err := ops.From(ctx).BeginScan(); err != nil {
		return nil, err
	}
	if err := ops.From(ctx).ReserveResult(int64(keys) * ban.MaxReason); err != nil {
		return nil, err
	}
	return s.described(ctx, name)
}

type keysRequest struct {
	inCollection
	ID oneOrMany
}

// namedKeys returns a request's collection, and its keys in order and without repeats.
func (s *server) namedKeys(ctx context.Context, r keysRequest) (*collection, []schema.Key, error) {
	if r.ID.list == nil || len(r.ID.list) > maxBansRead {
		return nil, nil, invalid("this call needs an id, or a list of up to %d", maxBansRead)
	}
	c, err := s.beginReadOfBans(ctx, r.CollectionName, len(r.ID.list))
	if err != nil {
		return nil, nil, err
	}
	keys := make([]schema.Key, len(r.ID.list))
	for i, text := range r.ID.list {
		value, err := parseValue(text, c.key.Field)
		if err != nil {
			return nil, nil, err
		}
		keys[i] = schema.Key{Int: value.Int, Str: string(value.Bytes)}
	}
	slices.SortFunc(keys, schema.Key.Compare)
	return c, slices.Compact(keys), nil
}

func (s *server) restUnban(ctx context.Context, r struct {
	keysRequest
	BanIDs []string
	Reason string
}) (restReply, error) {
	if err := ban.CheckReason(r.Reason); err != nil {
		return restReply{}, err
	}
	if len(r.BanIDs) == 0 {
		return restReply{}, invalid("name the bans to lift in banIds, so that this call cannot lift a later one; bans/get lists them")
	}
	ids, err := ban.ParseIDs(r.BanIDs)
	if err != nil {
		return restReply{}, err
	}
	c, keys, err := s.namedKeys(ctx, r.keysRequest)
	if err != nil {
		return restReply{}, err
	}
	bans, err := s.gateway.Lift(gateway.Decoded(ctx, c.fullName, c.Collection), c.Collection, keys, ids, s.note(ctx, r.Reason))
	return restReply{Data: describeBans(ctx, keys, bans)}, s.explainDrop(ctx, c, err)
}

func (s *server) restGetBans(ctx context.Context, r keysRequest) (restReply, error) {
	c, keys, err := s.namedKeys(ctx, r)
	if err != nil {
		return restReply{}, err
	}
	bans, err := s.gateway.FindBans(ctx, c.fullName, keys)
	if err != nil {
		return restReply{}, err
	}
	return restReply{Data: describeBans(ctx, keys, bans)}, nil
}

func (s *server) restListBans(ctx context.Context, r struct {
	inCollection
	Limit  *int
	Cursor string
}) (_ restReply, err error) {
	limit, after := restLimit, ban.Digest{}
	if r.Limit != nil {
		limit = *r.Limit
	}
	if limit < 1 || limit > maxBansRead {
		return restReply{}, invalid("limit must be from 1 to %d", maxBansRead)
	}
	if r.Cursor != "" {
		after, err = ban.ParseDigest(r.Cursor)
		if err != nil {
			return restReply{}, invalid("the cursor is not one that bans/list returned")
		}
	}
	if _, err := s.beginReadOfBans(ctx, r.CollectionName, limit); err != nil {
		return restReply{}, err
	}
	bans, next, err := s.gateway.ListBans(ctx, fullName(ctx, r.CollectionName), after, limit)
	if err != nil {
		return restReply{}, err
	}
	described, speller := make([]ban.Description, len(bans)), spellerOf(ctx)
	for i, b := range bans {
		described[i] = speller.ban(b, nil)
	}
	page := record{"bans": described}
	if next != (ban.Digest{}) {
		page["cursor"] = next.String()
	}
	return restReply{Data: page}, nil
}

func describeBans(ctx context.Context, keys []schema.Key, bans [][]ban.Ban) []ban.Description {
	described, speller := []ban.Description{}, spellerOf(ctx)
	for i := range bans {
		for _, b := range bans[i] {
			described = append(described, speller.ban(b, &keys[i]))
		}
	}
	return described
}

func (s speller) ban(b ban.Ban, key *schema.Key) ban.Description {
	described := b.Describe(key)
	if n, isInt := described.Key.(int64); isInt {
		described.Key = s.spell(intValue(n), schema.Int64)
	}
	return described
}

// bannedKeys returns the keys for which a write was refused, if bans are why it was.
func (s speller) bannedKeys(err error) []any {
	if banned, ok := errors.AsType[*shardclient.BannedError](err); ok {
		return s.keyList(banned.KeyType, banned.Keys)
	}
	return nil
}

func (s speller) keyList(keyType schema.Type, keys []schema.Key) []any {
	return convert(keys, func(key schema.Key) any {
		if key.IsText(keyType) {
			return key.Str
		}
		return s.spell(intValue(key.Int), schema.Int64)
	})
}

// keysJSON returns keys as a JSON array, for an error's details.
func keysJSON(keys []any) string {
	text, _ := json.Marshal(keys) // It cannot fail.
	return string(text)
}
