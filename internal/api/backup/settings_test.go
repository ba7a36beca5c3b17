package backup

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 421.
func TestARestoreTakesALaterTTLOnlyIfThatSparesRows(t *testing.T) {
	none, short, long, field := catalog.TTL{}, catalog.TTL{Seconds: 8}, catalog.TTL{Seconds: 80}, catalog.TTL{Field: "ends"}
	for _, c := range []struct{ backedUp, last, want catalog.TTL }{
		{short, none, none}, {short, long, long}, {long, short, long}, {none, short, none},
		{short, field, none}, {field, short, none}, {field, field, field},
	} {
		_, _, m := twoClusters(t)
		m.Collection.Properties.TTL = c.backedUp
		now := m.Related[0].Relative
		now.Settings = &admin.Settings{Properties: catalog.Properties{TTL: c.last}}
		p := &Plan{Manifest: m, Options: Options{Until: hlc.Max}}
		p.addSource(now, true)
		p.chooseSettings()
		if got := p.Settings.Target.Properties.TTL; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// Bug 628. The original is dropped with some TTL, and the collection that is restored in its place ends up with none.
func TestRowsThatHadExpiredByADropStayExpired(t *testing.T) {
	backedUp := time.Unix(1e9, 0)
	dropped := backedUp.Add(time.Hour)
	end := dropped.Add(catalog.MaxIdleLag).UnixMicro()
	for seconds, want := range map[int64]int64{8: end - 8e6, 80: end - 80e6, 1: 0, 0: 0} {
		_, _, m := twoClusters(t)
		m.Time, m.Collection.Properties.TTL.Seconds = hlc.At(backedUp), 8
		original, restored := m.Related[0].Relative, m.Related[0].Relative
		original.DroppedAt = hlc.At(dropped)
		original.Settings = &admin.Settings{Properties: catalog.Properties{TTL: catalog.TTL{Seconds: seconds}}}
		restored.ID, restored.Since, restored.Settings = original.ID+1, hlc.At(dropped.Add(time.Hour)), &admin.Settings{}
		p := &Plan{Manifest: m, Options: Options{Until: hlc.Max}}
		p.addSource(original, true)
		p.addSource(restored, true)
		p.chooseSettings()
		if got := p.Settings.Target.Expired[schema.WrittenField]; got != want {
			t.Errorf("after a TTL of %d s, rows written through %d are hidden, not %d", seconds, got, want)
		}
	}
}
