package admin

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// Importer sends the batches of one import, one at a time. A batch applies only while the name is its collection's,
// and the definition is the one that its rows were built for. It otherwise fails with failure.Invalid.
type Importer struct {
	Client Client
	Name   string
	// Deleted is told the key of each row that is left out because it has been deleted since the import's start.
	Deleted func(schema.Key)

	deleted map[takedown.Digest]bool
	through hlc.Timestamp // up to which deleted is complete, or zero if it is not kept up
	// began is when the rows that are not yet acknowledged were first sent, in whatever form.
	began time.Time
}

// Write is Client.Write for an import. After an error, the next batch counts as one that was held up.
func (x *Importer) Write(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (banned []schema.Key, err error) {
	if x.began.IsZero() {
		x.began = time.Now()
	}
	rows, deleted, err := x.withoutDeleted(ctx, def.ID, rows)
	if err == nil && rows.Len() > 0 {
		request := writeRequest{Collection: def.ID, SkipBanned: true, Rows: codec.Marshal(rows), importedAs: importedAs{x.Name, def}}
		err = x.Client.write(ctx, request, x.began, &banned)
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
