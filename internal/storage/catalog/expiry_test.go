package catalog

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAChangeOfTTLKeepsOnlyTheExpiredRowsHidden(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	c := &Collection{Schema: schema.Schema{Attrs: []schema.Field{{Name: "ends", Type: schema.Timestamp}}}}
	set := func(ttl TTL, now, logTime int64) {
		if err := c.SetTTL(ttl, at(now), at(logTime)); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(visible bool, now, ends, written int64) {
		t.Helper()
		attrs := schema.AppendAttrs(nil, []schema.Value{schema.TimestampValue(at(ends)), schema.TimestampValue(at(written))})
		if c.Visible(at(now)).Match(schema.Key{}, attrs) != visible {
			t.Errorf("at %d, a row that was written at %d and ends at %d should be visible: %v", now, written, ends, visible)
		}
	}
	set(TTL{Seconds: 100}, 0, 0)
	expect(true, 109, 0, 10)
	expect(false, 110, 0, 10)

	set(TTL{Field: "ends"}, 1e6, 150) // through a gateway whose clock is far ahead
	expect(false, 160, 999, 10)
	expect(true, 160, 999, 60)
	expect(false, 160, 155, 60)

	purging := *c
	set(TTL{}, 200, 200)
	c.ForgetPurged(&purging)
	expect(false, 300, 155, 60)
	expect(true, 300, 250, 60)
	expect(true, 300, 155, 210)

	purging = *c
	c.ForgetPurged(&purging)
	if c.HidesRows() {
		t.Error("reads are still filtered")
	}
}
