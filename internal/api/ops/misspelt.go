package ops

import (
	"context"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// checkSpelling refuses a delete that would remove some row only because of a dynamic field or JSON path that no row
// has, as staus is null would remove them all. A filter that only matches the values of fields costs no read.
// See journal/api/misspelt-fields.md.
func (d *filterDelete) checkSpelling(ctx context.Context) error {
	s := &d.collection.Schema
	visible := d.collection.Visible(d.collection.Gateway.ExpiryTime(d.collection.Collection))
	ask := func(requests ...read.Request) ([]read.Result, error) {
		for i := range requests {
			requests[i].Filter = requests[i].Filter.And(visible)
		}
		answer, err := d.collection.Gateway.Read(ctx, d.collection.ID, gateway.Query{Requests: requests})
		return answer.Results, err
	}
	var absent []filter.Path
	for _, path := range d.which.PassesIfAbsent(s) {
		found, err := ask(read.Scan(path.Present(), 1))
		if err != nil {
			return err
		}
		if len(found[0].Hits) == 0 {
			absent = append(absent, path)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	// Both counts are of one snapshot, and the second filter passes a subset of the first's rows.
	counts, err := ask(read.Count(d.which), read.Count(d.which.Without(s, absent)))
	if err != nil || counts[0].Count == counts[1].Count {
		return err
	}
	var names []string
	for _, path := range absent {
		names = append(names, path.Name)
	}
	return failure.Invalid.Errorf("no row has the field %.200s, and the delete would remove %d rows only because they lack it; "+
		"check its spelling, or leave that condition out", strings.Join(names, " or "), counts[0].Count-counts[1].Count)
}
