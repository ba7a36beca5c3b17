package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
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
