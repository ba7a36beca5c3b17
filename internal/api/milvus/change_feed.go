package milvus

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/feed"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// feedProperty turns the change feed on, so that a consumer can follow a collection without exporting all of it. It is off by
// default because every write is then stored once more, and kept. Set it for a collection that has a consumer. See journal/log/change-feed.md.
const feedProperty = "tidewater.changes.retention.seconds"

const (
	defaultFeedLimit = 1000
	// feedPageBytes of rows are about three times as many as JSON.
	feedPageBytes = 8 << 20
	// spellingCost is about how many times its own memory a page takes while it is turned into JSON.
	spellingCost = 4
)

func feedRetentionIn(declared *schemapb.CollectionSchema) (int64, error) {
	seconds, found := propertyIn(declared.Properties, feedProperty)
	if !found {
		return 0, nil
	}
	return param{feedProperty, seconds}.integer(0, catalog.MaxTTLSeconds)
}

// feedChange is one entry of a page.
type feedChange struct {
	Op         string `json:"op"`
	Time       any    `json:"ts"`
	Cursor     string `json:"cursor"`
	Key        any    `json:"key,omitempty"`
	Row        record `json:"row,omitempty"`
	Vector     []byte `json:"vector,omitempty"`
	Cause      string `json:"cause,omitempty"`
	BanID      string `json:"banId,omitempty"`
	Digest     string `json:"digest,omitempty"`
	Definition any    `json:"definition,omitempty"`
}

var deleteCauses = map[schema.DeleteCause]string{
	schema.Takedown: "delete", schema.ByFilter: "filter", schema.Expiry: "expiry", schema.Truncate: "truncate",
}

type changesRequest struct {
	inCollection
	feed.Request
}

// Changes returns a page of a collection's change feed to an operator's command. The name includes the database.
func (a *API) Changes(ctx context.Context, name string, r feed.Request) (any, error) {
	request := changesRequest{Request: r}
	call := ops.From(ctx)
	call.Database, request.CollectionName = catalog.SplitName(name)
	if err := schema.CheckName("database", call.Database); err != nil {
		return nil, err
	}
	reply, err := a.s.restChanges(ctx, request)
	return reply.Data, err
}

func (s *server) restChanges(ctx context.Context, r changesRequest) (restReply, error) {
	if r.Limit < 0 || r.Limit > feed.MaxLimit {
		return restReply{}, invalid("limit must be from 1 to %d", feed.MaxLimit)
	}
	if err := ops.From(ctx).BeginScan(); err != nil {
		return restReply{}, err
	}
	page, err := withCurrentDefinition(ctx, func() (feed.Page[feedChange], error) { return s.readChanges(ctx, r) })
	return restReply{Data: page}, err
}

func (s *server) readChanges(ctx context.Context, r changesRequest) (reply feed.Page[feedChange], err error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return reply, err
	}
	if c.Properties.ChangeRetentionSeconds == 0 {
		return reply, invalid("collection %q has no change feed; set its property %s", c.Name, feedProperty)
	}
	cursor := feed.Cursor{Source: feed.SourceOf(s.gateway.ClusterID(), c.Collection)}
	var from *archive.Position
	if r.Cursor != "" {
		cursor, err = feed.ParseCursor(r.Cursor, cursor.Source)
		from = &cursor.Position
	}
	reply.Until = r.Until
	if err == nil && r.CatchUp && r.Until == 0 {
		reply.Until, err = s.gateway.Now(ctx, c.ID)
	}
	if err != nil {
		return reply, err
	}
	page, v, err := s.gateway.ReadChanges(ctx, c.Collection, archive.Reader{
		MaxChanges: cmp.Or(r.Limit, defaultFeedLimit), MaxBytes: feedPageBytes, ExtraRowBytes: c.unstoredRowBytes(),
		Reserve: func(bytes int64) error { return ops.From(ctx).ReserveResult(spellingCost * bytes) },
	}, from)
	if err != nil {
		return reply, err
	}
	if from == nil {
		cursor.Position = archive.After(v.ArchivedAfter())
	}
	// Only a definition that is read after the view is sure to have every field of its rows.
	latest, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return reply, err
	}
	if latest.ID != c.ID || latest.unstoredRowBytes() > c.unstoredRowBytes() {
		return reply, ops.ErrRedefined
	}
	reply.More, reply.RetentionSeconds = page.Next.Time <= v.Floor, int64(v.Archive.Retention.Seconds())
	reply.CaughtUp = r.CatchUp && page.Next.Time > reply.Until && page.Next.Skip == 0
	if r.CatchUp && !reply.More && reply.Until > v.Frontier {
		_, _ = s.gateway.Upkeep(ctx, protocol.Upkeep{Collection: c.ID, Seal: reply.Until}) // The next call asks again.
	}
	return reply, s.spellPage(ctx, latest, r, cursor, page, &reply)
}

// unstoredRowBytes returns the most that a row of a page has beside what is stored: the fields' names, and the defaults of added fields.
func (c *collection) unstoredRowBytes() (bytes int) {
	for i := range c.fields {
		bytes += len(c.fields[i].Name) + len(c.fields[i].Backfill)
	}
	return bytes
}

// spellPage fills in a reply's changes and cursor, given the cursor at which the page begins.
func (s *server) spellPage(ctx context.Context, c *collection, r changesRequest, cursor feed.Cursor, page archive.Page, reply *feed.Page[feedChange]) error {
	speller, advanced := spellerOf(ctx), r.Cursor == "" || page.Next != cursor.Position
	entry := func(op string, at hlc.Timestamp, next archive.Position) feedChange {
		cursor.Position = next
		return feedChange{Op: op, Time: speller.spell(intValue(int64(at)), schema.Int64), Cursor: cursor.String()}
	}
	reply.Changes = make([]feedChange, 0, len(page.Changes)+2)
	definition := s.description(ctx, c)
	text, err := json.Marshal(definition)
	if err != nil {
		return err
	}
	if sum := codec.Checksum(text); sum != cursor.Definition {
		at := page.Next.Time
		if len(page.Changes) > 0 {
			at = page.Changes[0].Time
		}
		cursor.Definition = sum
		change := entry("definition", at, cursor.Position)
		change.Definition = definition
		reply.Changes = append(reply.Changes, change)
	}
	nextRow, err := c.rowSpeller(ctx, page.Changes, r.PackVectors)
	if err != nil {
		return err
	}
	for i := range page.Changes {
		from := &page.Changes[i]
		change := entry("", from.Time, from.Next)
		c.spellChange(speller, from, &change)
		if from.Op == archive.Upsert {
			change.Row = nextRow()
			if r.PackVectors && c.vector != nil {
				change.Vector = codec.FloatBytes(from.Row.Vector)
			}
		}
		reply.Changes = append(reply.Changes, change)
	}
	resolved := entry("resolved", page.Next.Time-1, page.Next)
	reply.Cursor = resolved.Cursor
	if page.Next.Skip == 0 && (advanced || reply.CaughtUp) {
		reply.Changes = append(reply.Changes, resolved)
	}
	return nil
}

// spellChange fills in all but an entry's time, cursor and row.
func (c *collection) spellChange(speller speller, from *archive.Change, to *feedChange) {
	if from.HasKey && c.key.Type == schema.String {
		to.Key = from.Row.Key.Str
	} else if from.HasKey {
		to.Key = speller.spell(intValue(from.Row.Key.Int), schema.Int64)
	}
	switch from.Op {
	case archive.Upsert:
		to.Op = "upsert"
	case archive.Delete:
		to.Op, to.Cause = "delete", deleteCauses[from.Cause]
		if from.Banned {
			to.Cause = "ban"
		}
	case archive.Ban:
		to.Op, to.BanID, to.Digest = "ban", from.Record.ID.String(), from.Record.Key.String()
		if from.Record.Lifted {
			to.Op = "unban"
		}
	}
}

// rowSpeller returns a function that gives each upsert's row in turn, as a query for every field would.
func (c *collection) rowSpeller(ctx context.Context, changes []archive.Change, withoutVector bool) (next func() record, err error) {
	out, err := c.output([]string{"*"})
	if err != nil {
		return nil, err
	}
	if withoutVector {
		out.columns = slices.DeleteFunc(out.columns, func(f *field) bool { return f == c.vector })
	}
	hits := make([]read.Hit, 0, len(changes))
	for i := range changes {
		if changes[i].Op == archive.Upsert {
			hits = append(hits, read.Hit{Row: changes[i].Row})
		}
	}
	columns, err := out.data(ctx, &replyBuilder{schema: &c.Schema}, hits)
	if err != nil {
		return nil, err
	}
	fillers, spelt := convert(columns, table{speller: spellerOf(ctx)}.filler), 0
	return func() record {
		row := make(record, len(fillers))
		for _, fill := range fillers {
			fill(row, spelt)
		}
		spelt++
		return row
	}, nil
}
