package takedown

import (
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestARedactedFilterCountsAsErased(t *testing.T) {
	ctx, fs := t.Context(), Filters{blob.NewMemory(), "filters/1/"}
	var redacted codec.Writer
	redacted.Uint64(20)
	err := errors.Join(fs.put(ctx, "5eed", redacted.Buf), fs.AddErased(ctx, 30), fs.Add(ctx, Filter{Time: 40}), fs.Add(ctx, Filter{Time: 50, Lasting: true}))
	if err != nil {
		t.Fatal(err)
	}
	var visited []hlc.Timestamp
	erased, err := fs.Each(ctx, func(f Filter) error {
		visited = append(visited, f.Time)
		return nil
	})
	if err != nil || erased != (Interval{19, 30}) || !slices.Equal(visited, []hlc.Timestamp{40, 50}) {
		t.Errorf("visited %d, with %d erased and the error %v", visited, erased, err)
	}
}
