package milvus

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAReplyIsChargedForWhatItShows(t *testing.T) {
	const rows = 1000
	line, err := schema.ParseGeometry("LINESTRING (0 0" + strings.Repeat(", 1e-300 1e-300", 10) + ")")
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		field schema.Field
		value schema.Value
		least int64 // bytes for each row
	}{
		"a default":     {schema.Field{Type: schema.String}, stringValue(strings.Repeat("x", 5000)), 5000},
		"a null array":  {schema.Field{Type: schema.Array, Element: schema.Int64}, schema.Value{}, 128},
		"empty strings": {schema.Field{Type: schema.Array, Element: schema.String}, schema.ArrayValue(convert(make([]string, 500), stringValue)), 500 * 16},
		"a shape":       {schema.Field{Type: schema.Geometry}, line, 6000},
	} {
		_, s := newStub(t)
		caller := newCall(t.Context(), s, "Query")
		leave := caller.limit(t.Context(), time.Minute)
		charged := func() int64 { return s.budgets.Results.Usage(time.Now()).Bytes }
		build := func(ctx context.Context, already int64) error {
			reply := replyBuilder{schema: &schema.Schema{}, size: already}
			_, err := reply.scalars(ctx, &c.field, rows, func(int) (schema.Value, error) { return c.value, nil })
			return err
		}
		if err := build(caller, 0); err != nil || charged() < rows*c.least-bytesPerCharge {
			t.Errorf("%s: charged %d bytes for %d rows: %v", name, charged(), rows, err)
		}
		if err := build(t.Context(), read.MaxBytes-rows*c.least+1); !errors.Is(err, read.ErrTooLarge) {
			t.Errorf("%s: a reply past the limit gave %v", name, err)
		}
		leave()
		if build(caller, 0) == nil {
			t.Errorf("%s: the reply was built after its caller had left", name)
		}
	}
}
