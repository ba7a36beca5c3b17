package admin

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/importrun"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// maxRaces is far more than it takes to halve a batch down to one row.
const maxRaces = 100

// Importer sends the batches of one import, one at a time. A batch applies only while the name is its collection's,
// and the definition is the one that its rows were built for. It otherwise fails with failure.Invalid.
type Importer struct {
	Client Client
	Name   string
	// Deleted is told the key of each row that is left out because it has been deleted since the import's start.
	Deleted func(schema.Key)
	// New ends the unfinished runs that resemble this one, in place of continuing them.
	New bool
	// Unchecked is told why, if such a run may have been overlooked.
	Unchecked func(why string)

	runs []importrun.Run // this one, and those that resemble it
	// doubtful has the keys that must be left out if this run is a restart, and written if it is not.
	doubtful map[takedown.Digest]bool

	deleted map[takedown.Digest]bool
	through hlc.Timestamp // up to which deleted is complete, or zero if it is not kept up
	races   int           // how many writes in a row a delete has stopped
	// began is when the rows that are not yet acknowledged were first sent, in whatever form.
	began time.Time
}

// Write is Client.Write for an import. After an error, the next batch counts as one that was held up.
func (x *Importer) Write(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (banned []schema.Key, err error) {
	if x.began.IsZero() {
		x.began = time.Now()
	}
	rows, deleted, err := x.withoutDeleted(ctx, def.ID, rows)
	if err != nil {
		return nil, err
	}
	if x.CountDoubtful(rows) > 0 {
		return nil, errors.New("the files no longer read as they did when they were checked for deleted keys")
	}
	if rows.Len() > 0 {
		banned, err = x.send(ctx, def, rows)
	}
	if err != nil {
		return nil, err
	}
	x.began = time.Time{}
	for _, key := range deleted {
		x.Deleted(key)
	}
	return banned, nil
}

// send writes rows unless a delete has come since the last look. If one has, and the batch was not held up, it looks again.
// It then sends the rows in halves, so that steady deletes cannot stop the import.
func (x *Importer) send(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (banned []schema.Key, err error) {
	request := writeRequest{Collection: def.ID, SkipBanned: true, Seen: x.through, Rows: codec.Marshal(rows), importedAs: importedAs{x.Name, def}}
	err = x.Client.write(ctx, request, x.began, &banned)
	if err == nil || !strings.Contains(err.Error(), errBatchRaced.Error()) || x.races == maxRaces {
		x.races = 0
		return banned, err
	}
	x.races++
	var halves [2]schema.Rows
	for i := range rows.Len() {
		halves[2*i/rows.Len()].Append(rows.Row(i))
	}
	for i := range halves {
		x.began = time.Time{}
		more, err := x.Write(ctx, def, &halves[i])
		if err != nil {
			return nil, err
		}
		banned = append(banned, more...)
	}
	return banned, nil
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
		return failure.Unavailable.Errorf("this gateway has yet to read the collection's new definition")
	}
	err := write(gateway.Decoded(ctx, as.Name, as.Definition))
	if errors.Is(err, gateway.ErrNameMoved) || errors.Is(err, gateway.ErrDecodeAgain) {
		return failure.Invalid.Errorf("%v", err) // Sending the same bytes again would not help.
	}
	return err
}
