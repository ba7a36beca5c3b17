package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A file never overrules a takedown. This file says which takedowns count against a bulk import's rows.

// dataTime returns the time since which they do: the caller's, or the oldest export's if every file is one, or else the horizon.
func dataTime(def *catalog.Collection, splits []protocol.ImportSplit, cluster string) (hlc.Timestamp, error) {
	if def.Schema.AutoID {
		return hlc.Max, nil
	}
	job := def.ActiveImport()
	oldest := slices.MinFunc(splits, func(a, b protocol.ImportSplit) int { return cmp.Compare(a.Exported, b.Exported) })
	if job.AsOf == 0 && oldest.Exported != 0 && oldest.Exported < job.Remembered && oldest.NamesakeIn == cluster {
		return 0, failure.Invalid.Errorf("%s is an export from %s, and the takedowns before %s are past the horizon, so it could bring back their rows; "+
			"remove those rows, or accept that, and give the option as_of the value %d", oldest.File.Name,
			oldest.Exported.Time().UTC().Format(time.RFC3339), job.Remembered.Time().UTC().Format(time.RFC3339), uint64(oldest.Exported))
	}
	return max(min(cmp.Or(job.AsOf, oldest.Exported), job.Began), job.Remembered), nil
}

// deletesSince returns where the takedowns since a time are on record. Those after the job's base apply to its rows as to any others.
func deletesSince(def *catalog.Collection, asOf hlc.Timestamp) (sources []catalog.DeleteSource) {
	job := def.ActiveImport()
	for _, source := range append(slices.Clip(job.Earlier), def.DeletesIn(def.ClientsAfter(0), job.Base)) {
		source.After = max(source.After, asOf)
		if source.After < source.Through {
			sources = append(sources, source)
		}
	}
	return sources
}
