package admin

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file is for a cluster below compat.Stamped, whose leaders cannot judge a batch. The command reads the record of takedowns, and
// catches up before each batch, whose guard covers the time from there on. A key that has been listed again is then left out too.

// maxRaces is far more than it takes to halve a batch down to one row.
const maxRaces = 100

// errBatchRaced tells the command to read the newest deletes, and send the other rows again. The command matches its text.
var errBatchRaced = failure.Invalid.Errorf("one of a batch's keys was deleted as it was being written")

type importDeletesRequest struct {
	Collection catalog.ID
	After      hlc.Timestamp
	// EarlierHoldersOf, unless empty, also asks for the deletes that other collections took under this name.
	EarlierHoldersOf string
	// WithoutTruncates is always set. Gateways of ca3a802a would otherwise send those.
	WithoutTruncates bool
}

// startUnraised stands in for the route "import-start".
func (x *Importer) startUnraised(ctx context.Context, id catalog.ID) (start ImportStart, err error) {
	x.unraised = true
	start.Horizon, err = x.Client.Horizon(ctx)
	if err == nil {
		err = x.readDeletes(ctx, importDeletesRequest{Collection: id, After: hlc.Max})
	}
	start.Now = x.through
	if x.through == 0 {
		start.Now = hlc.At(time.Now())
	}
	return start, err
}

// readDeletes adds to x.takenDown, and moves x.through.
func (x *Importer) readDeletes(ctx context.Context, r importDeletesRequest) error {
	r.WithoutTruncates = true
	through := x.through
	err := persist(ctx, func(ctx context.Context) error {
		return x.Client.call(ctx, "import-deletes", r, &through, decodeEntries(x.addTakedowns))
	})
	if err != nil && !errors.Is(err, errNoRoute) {
		return err
	}
	x.through = through
	return nil
}

// writeUnraised writes rows unless a delete has come since the last look. If one has, and the batch was not held up, it looks again.
// It then sends the rows in halves, so that steady deletes cannot stop the import.
func (x *Importer) writeUnraised(ctx context.Context, def *catalog.Collection, rows *schema.Rows, races int, left *LeftOut) error {
	if x.through != 0 {
		if err := x.readDeletes(ctx, importDeletesRequest{Collection: def.ID, After: x.through}); err != nil {
			return err
		}
	}
	kept, down := withoutKeys(rows, x.hasTakedown)
	left.TakenDown = append(left.TakenDown, down...)
	if kept.Len() == 0 {
		return nil
	}
	request := x.request(def, kept)
	request.Seen = x.through
	var banned []schema.Key
	err := x.Client.write(ctx, request, x.began, &banned)
	left.Banned = append(left.Banned, banned...)
	if err == nil || !strings.Contains(err.Error(), errBatchRaced.Error()) || races == maxRaces {
		return err
	}
	var halves [2]schema.Rows
	for i := range kept.Len() {
		halves[2*i/kept.Len()].Append(kept.Row(i))
	}
	for i := range halves {
		x.began = time.Now()
		if err := x.writeUnraised(ctx, def, &halves[i], races+1, left); err != nil {
			return err
		}
	}
	return nil
}

// importDeletes answers with the time up to which it has sent the takedowns, or with zero if the collection hasUnmarkedPurges.
// It then sends only those of earlier holders.
func (s *Server) importDeletes(ctx context.Context, r importDeletesRequest, out reply) error {
	recent, err := s.recentDeletes(ctx, r.Collection, r.After)
	def := s.State.Catalog().Get(r.Collection)
	switch {
	case s.State.Catalog().Closed(r.Collection):
		return failure.NotFound.Errorf("the collection has been dropped")
	case err != nil:
		return failure.Unavailable.Errorf("cannot read what has been deleted since the data was read: %v", err)
	}
	send := func(entries []takedown.Entry) error { return out.data(takedown.Marshal(entries), 0) }
	if r.EarlierHoldersOf != "" && (def.Created() > r.After || hasUnknownPast(s.State.Catalog(), def, r.After)) {
		if err := s.earlierTakedowns(ctx, def, r.After, send); err != nil {
			return err
		}
	}
	if s.hasUnmarkedPurges(def) {
		return out.answer(0)
	}
	wanted := takedown.Interval{After: def.ClientsAfter(r.After), Through: hlc.Max}
	reading, err := s.readLive(ctx, def, wanted.After, recent, takedownsIn(wanted, send))
	if err == nil {
		err = checkWhole(def, reading, wanted)
	}
	if err != nil {
		return err
	}
	return out.answer(reading.Through)
}

// hasUnmarkedPurges reports whether some of a collection's deletes may be purges that the record
// does not tell from takedowns. An import must write the rows that have only expired.
func (s *Server) hasUnmarkedPurges(def *catalog.Collection) bool {
	expires := def.Properties.TTL != catalog.TTL{} || def.EndingTTL != catalog.TTL{} || len(def.Expired) > 0
	return expires && !s.State.Catalog().Allows(compat.Attributed)
}

// refuseOldImport answers the first call of an import by ca3a802a. That relies on a record of unfinished runs, and would undo takedowns without it.
func refuseOldImport(context.Context, struct{}, reply) error {
	return failure.Invalid.Errorf("this program's imports are too old for this gateway; run the command with the release that the gateway runs")
}
