package growing

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
)

// The overwritten rows lose their attributes here, so a read that visited one would panic.
func TestAScanVisitsNoOverwrittenRow(t *testing.T) {
	const keys, versions = 150, 20
	s := New(0)
	for at := hlc.Timestamp(1); at <= versions; at++ {
		c := &Change{Time: at}
		for key := range int64(keys) {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{float32(key)}})
		}
		s.Append(c)
	}
	s.Fate(schema.Key{}, 0, versions) // It brings the history up to date.
	for _, c := range s.Since(0)[:versions-2] {
		c.Rows.Attrs = nil
	}
	for _, through := range []hlc.Timestamp{versions - 1, versions} {
		for _, mode := range []read.Mode{read.Count, read.Scan, read.Exact} {
			got, err := s.Read(0, through, &read.Request{Mode: mode, Vector: []float32{0}, Limit: 2 * keys})
			if found := int(got.Count) + len(got.Hits); err != nil || found != keys {
				t.Errorf("mode %d at %v found %d rows of %d: %v", mode, through, found, keys, err)
			}
		}
	}
}
