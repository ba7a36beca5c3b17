package backup

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

// AsOf is when an import's data was read. The zero value says that this is not known.
type AsOf struct {
	Time hlc.Timestamp
	now  bool // Time is to be the start of the import
}

// WasNow reports whether Time has been filled in for "now", which another run would take for a later time.
func (a *AsOf) WasNow() bool { return a.now && a.Time != 0 }

func (a *AsOf) String() string {
	if a.Time == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(a.Time), 10)
}

// Type names the flag's value in a command's help.
func (a *AsOf) Type() string { return "time" }

// Set parses "now", a time with its zone, or one of the cluster's timestamps.
func (a *AsOf) Set(text string) error {
	at, err := dataset.ParseAsOf(text)
	*a = AsOf{Time: at}
	if at == dataset.AsOfNow {
		*a = AsOf{now: true}
	}
	return err
}

// begin settles when the data was read, and so which takedowns the import must not undo.
func (x Import) begin(ctx context.Context, importer *admin.Importer, def *catalog.Collection, options record.Options) error {
	if x.DryRun {
		return nil
	}
	start, err := importer.Start(ctx, def.ID)
	if err != nil {
		return err
	}
	if x.AsOf.now {
		x.AsOf.Time = start.Now
	}
	asOf := x.AsOf.Time
	if asOf > max(start.Now, hlc.At(time.Now())).Add(dataset.MaxAsOfLead) {
		return fmt.Errorf("--as-of is %s, but it is only %s in the cluster; check the time and its zone", inUTC(asOf), inUTC(start.Now))
	}
	if options.WithoutKeys {
		return checkNoUnnamedRows(def, start, asOf)
	}
	columns, _ := x.Data.Columns() // A row that cannot be read is reported when it is imported.
	importer.KeepPartitions = !slices.Contains(columns, schema.PartitionField)
	if export := x.Data.OldestExport(); asOf == 0 && export.Time != 0 {
		asOf = export.Time
		sameRows := export.Cluster == start.Cluster && export.IsOf(def.ID, x.Collection)
		if sameRows && asOf < start.Remembered() {
			return fmt.Errorf("the export is from %s, and the takedowns before %s are past the horizon, so it could bring back their rows; "+
				"remove those rows, or accept that, and add --as-of %d", inUTC(asOf), inUTC(start.Remembered()), uint64(asOf))
		}
	}
	if asOf != 0 && asOf < start.Remembered() {
		x.Forgotten(start.Remembered())
	}
	return importer.SetAsOf(ctx, def, start, asOf)
}

func inUTC(t hlc.Timestamp) string { return t.Time().UTC().Format(time.RFC3339) }
