package client

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// ErrBanned means that a write has a banned key. BannedKeys lists them.
var ErrBanned = errors.New("a key is banned")

// BannedKeys returns the keys that caused an ErrBanned, or at least a hundred of them.
func BannedKeys[K Key](err error) []K { return keysOfError[K](err, infoBannedKeys) }

// BanID names a ban. The keys that one call bans share it.
type BanID string

// Ban is one ban of one key.
type Ban[K Key] struct {
	// Key is empty if it is a string and the ban comes from AllBans, since only its digest is stored.
	Key    K `json:"id"`
	Digest string
	ID     BanID `json:"banId"`
	Note
	Lifted *Note // nil while the ban is in force
}

// Note says who made or lifted a ban, and why.
type Note struct {
	Time   time.Time
	Caller string
	Reason string
}

// Ban deletes rows as Delete does, and has every later write of their keys refused until Unban names the ban.
// The keys need not have rows. The reason is kept for ever. The ID is returned even with an error.
func (c *Collection[K]) Ban(ctx context.Context, reason string, keys ...K) (BanID, error) {
	return c.ban(ctx, repeatable, reason, map[string]any{"id": append([]K{}, keys...)})
}

// BanWhere bans the keys of the rows that pass a filter now. It is not retried once an
// attempt may have applied, since the next would also match newer rows.
func (c *Collection[K]) BanWhere(ctx context.Context, reason, filter string) (BanID, error) {
	return c.ban(c.client.dated(ctx), once, reason, map[string]any{"filter": filter})
}

func (c *Collection[K]) ban(ctx context.Context, effect effect, reason string, request map[string]any) (BanID, error) {
	id := BanID(ban.NewID().String())
	request["banId"], request["reason"] = id, reason
	var reply struct {
		Timestamp Timestamp `json:",string"`
	}
	err := c.callJSON(ctx, "Ban", effect, request, &reply)
	c.Observe(reply.Timestamp)
	return id, err
}

// Unban lifts one ban of some keys. A key may be written again once all its bans are lifted. It needs an admin token.
func (c *Collection[K]) Unban(ctx context.Context, reason string, id BanID, keys ...K) error {
	request := map[string]any{"id": append([]K{}, keys...), "banIds": []BanID{id}, "reason": reason}
	return c.callJSON(ctx, "Unban", repeatable, request, new([]Ban[K]))
}

// Bans returns the bans of some keys, lifted ones too.
func (c *Collection[K]) Bans(ctx context.Context, keys ...K) (bans []Ban[K], err error) {
	err = c.callJSON(ctx, "GetBans", reads, map[string]any{"id": append([]K{}, keys...)}, &bans)
	return bans, err
}

// AllBans yields every ban, lifted ones too. It stops after an error.
func (c *Collection[K]) AllBans(ctx context.Context) iter.Seq2[Ban[K], error] {
	return func(yield func(Ban[K], error) bool) {
		for cursor := ""; ; {
			var page struct {
				Bans   []Ban[K]
				Cursor string
			}
			if err := c.callJSON(ctx, "ListBans", reads, map[string]any{"limit": 4096, "cursor": cursor}, &page); err != nil {
				yield(Ban[K]{}, err)
				return
			}
			for _, b := range page.Bans {
				if !yield(b, nil) {
					return
				}
			}
			cursor = page.Cursor
			if cursor == "" {
				return
			}
		}
	}
}

// callJSON makes one of the RPCs that Milvus lacks. Their bodies are those of the REST API.
func (c *Collection[K]) callJSON(ctx context.Context, method string, effect effect, request map[string]any, reply any) error {
	text, err := c.callForJSON(ctx, method, effect, request)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

// callForJSON is callJSON for a caller that decodes the reply itself.
func (c *Collection[K]) callForJSON(ctx context.Context, method string, effect effect, request map[string]any) ([]byte, error) {
	for name, value := range request {
		texts, _ := value.([]string)
		if text, isText := value.(string); isText {
			texts = []string{text}
		}
		if slices.ContainsFunc(texts, func(text string) bool { return !utf8.ValidString(text) }) {
			return nil, refuse("the %s is not UTF-8", name) // The encoder would change it without a word.
		}
	}
	request["collectionName"] = c.name
	body, err := json.Marshal(request)
	if err != nil {
		return nil, refuse("%v", err)
	}
	var response milvuspb.StringResponse
	err = c.client.call(ctx, method, effect, wrapperspb.Bytes(body), &response)
	return []byte(response.Value), err
}
