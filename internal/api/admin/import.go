package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// maxTakedownsHeld keeps the command's memory to about 2 GB.
const maxTakedownsHeld = 50_000_000

// Importer sends the batches of one import, one at a time, and undoes no takedown. A batch applies only while the name
// is its collection's, and the definition is the one that its rows were built for. It otherwise fails with failure.Invalid.
type Importer struct {
	Client Client
	Name   string
	// KeepPartitions says that the rows name no partition.
	KeepPartitions bool

	asOf    hlc.Timestamp
	after   hlc.Timestamp // asOf, or the horizon if that is later
	keyType schema.Type
	// takenDown has the takedowns that the leaders may not know of.
	takenDown map[takedown.Digest]bool
	// began is when the rows that are not yet acknowledged were first sent, in whatever form.
	began time.Time

	unraised bool          // the cluster is below compat.Stamped
	through  hlc.Timestamp // up to which takenDown is then complete, or zero if it is not kept up
}

// ImportStart is what a cluster says as an import begins.
type ImportStart struct {
	// Now is a time in the collection's logs, at or after every write that has been acknowledged.
	Now     hlc.Timestamp
	Horizon time.Duration
	Cluster string // or empty
}

// Remembered returns the time since which every takedown is on record.
func (s ImportStart) Remembered() hlc.Timestamp {
	return catalog.Remembered(s.Now, s.Horizon)
}

// LeftOut says which of a batch's rows were not written.
type LeftOut struct {
	Banned, TakenDown []schema.Key
	// Repeated counts the rows with auto IDs that an earlier import has added.
	Repeated int
}

// Start is an import's first call.
func (x *Importer) Start(ctx context.Context, id catalog.ID) (start ImportStart, err error) {
	x.takenDown = map[takedown.Digest]bool{}
	err = persist(ctx, func(ctx context.Context) error { return x.Client.call(ctx, "import-start", id, &start, nil) })
	if errors.Is(err, errNoRoute) || err == nil && start.Now == 0 {
		return x.startUnraised(ctx, id)
	}
	return start, err
}

// SetAsOf precedes the first Write. It takes the time at which the data was read, or zero if that is not known. No data is newer than its import.
func (x *Importer) SetAsOf(ctx context.Context, def *catalog.Collection, start ImportStart, asOf hlc.Timestamp) error {
	x.asOf = min(cmp.Or(asOf, gateway.AsOfUnknown), start.Now)
	x.keyType = def.Schema.Key.Type
	x.after = max(x.asOf, start.Remembered())
	return x.ReadNames(ctx, def)
}

// ReadNames reads the takedowns that came with the collection's names. It must be called again if that gains one.
func (x *Importer) ReadNames(ctx context.Context, def *catalog.Collection) error {
	if x.unraised {
		return x.readDeletes(ctx, importDeletesRequest{Collection: def.ID, After: x.after, EarlierHoldersOf: x.Name})
	}
	return persist(ctx, func(ctx context.Context) error {
		return x.Client.call(ctx, "import-earlier", earlierRequest{def.ID, def.NamedIn(), x.after}, nil, decodeEntries(x.addTakedowns))
	})
}

func (x *Importer) addTakedowns(entries []takedown.Entry) error {
	for _, e := range entries {
		x.takenDown[e.Key] = true
	}
	if len(x.takenDown) > maxTakedownsHeld {
		return fmt.Errorf("over %d keys have been taken down since the data was read; import newer data, and give its time with --as-of", maxTakedownsHeld)
	}
	return nil
}

// hasTakedown allows for an earlier holder whose keys had the other type.
func (x *Importer) hasTakedown(key schema.Key) bool {
	if len(x.takenDown) == 0 {
		return false
	}
	other, exists := key.OfOtherType(x.keyType)
	return x.takenDown[takedown.DigestOf(key)] || exists && x.takenDown[takedown.DigestOf(other)]
}

// Write upserts rows, which must be valid. After an error, the next batch counts as one that was held up.
func (x *Importer) Write(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (left LeftOut, err error) {
	if x.began.IsZero() {
		x.began = time.Now()
	}
	if x.unraised {
		err = x.writeUnraised(ctx, def, rows, 0, &left)
	} else {
		left, err = x.writeJudged(ctx, def, rows)
	}
	if err == nil {
		x.began = time.Time{}
	}
	return left, err
}

// writeJudged leaves out the keys that an earlier holder took down, unless they have rows. The leaders judge the rest.
func (x *Importer) writeJudged(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (left LeftOut, err error) {
	var suspects, unlisted []schema.Key
	for _, key := range rows.Keys {
		if x.hasTakedown(key) {
			suspects = append(suspects, key)
		}
	}
	if len(suspects) > 0 {
		down, err := x.Client.unlisted(ctx, def.ID, suspects)
		if err != nil {
			return left, err
		}
		rows, unlisted = withoutKeys(rows, func(key schema.Key) bool { return down[key] })
	}
	if rows.Len() > 0 {
		request := x.request(def, rows)
		request.AsOf, request.KeepPartitions = x.asOf, x.KeepPartitions
		err = x.Client.write(ctx, request, x.began, &left)
	}
	left.TakenDown = append(left.TakenDown, unlisted...)
	return left, err
}

func (x *Importer) request(def *catalog.Collection, rows *schema.Rows) writeRequest {
	return writeRequest{Collection: def.ID, SkipBanned: true, Rows: codec.Marshal(rows), importedAs: importedAs{x.Name, def}}
}

// withoutKeys returns the rows whose keys are not unwanted, and the others' keys.
func withoutKeys(rows *schema.Rows, unwanted func(schema.Key) bool) (kept *schema.Rows, removed []schema.Key) {
	kept = &schema.Rows{}
	for i, key := range rows.Keys {
		if unwanted(key) {
			removed = append(removed, key)
		} else {
			kept.Append(rows.Row(i))
		}
	}
	return kept, removed
}
