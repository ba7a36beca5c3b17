package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func ledgerWith(t *testing.T, record string) *Ledger {
	t.Helper()
	l := NewLedger(blob.NewMemory())
	if err := l.records.Publish(t.Context(), 1, []byte(record)); err != nil {
		t.Fatal(err)
	}
	return l
}

func noEdit(*Catalog) error { return nil }

func TestACatalogWithAnUnknownFieldIsReadButNotRewritten(t *testing.T) {
	for _, fields := range []string{
		`"Collections": [{"ID": 1, "Name": "a"}], "Later": 1`,
		`"Collections": [{"ID": 1, "Later": 1, "Name": "a"}]`,
		`"Collections": [{"ID": 1, "Schema": {"Attrs": [{"Later": 1}]}, "Name": "a"}]`,
	} {
		l := ledgerWith(t, fmt.Sprintf(`{"Format": 2, "ClusterVersion": %d, %s}`, compat.Newest, fields))
		_, err := l.Update(t.Context(), noEdit)
		if !errors.Is(err, codec.ErrTooNew) || failure.CodeOf(err) != failure.Unavailable || !strings.Contains(err.Error(), "Later") {
			t.Errorf("updating %s: %v", fields, err)
		}
		if c, err := l.Latest(t.Context()); err != nil || c.Version != 1 || c.Named("a") == nil {
			t.Errorf("reading %s: %+v, %v", fields, c, err)
		}
	}
}

func TestACatalogOfALaterClusterVersionIsRefused(t *testing.T) {
	l := ledgerWith(t, fmt.Sprintf(`{"Format": 2, "ClusterVersion": %d, "Collections": "moved"}`, compat.Newest+1))
	if _, err := l.Latest(t.Context()); !errors.Is(err, compat.ErrUnsupported) || !strings.Contains(err.Error(), fmt.Sprint("version ", compat.Newest+1)) {
		t.Error(err)
	}
}

// ef1d3e8 erases the fields that it does not know, but refuses any format other than 1.
func TestAChangedCatalogLocksOutUnversionedReleases(t *testing.T) {
	old := ledgerWith(t, `{"Format": 1, "NextAutoID": 5, "Retired": true}`)
	if c, err := old.Latest(t.Context()); err != nil || c.ClusterVersion != compat.Unversioned {
		t.Fatalf("%+v, %v", c, err)
	}
	for l, want := range map[*Ledger]compat.Version{old: compat.Extensible, NewLedger(blob.NewMemory()): compat.Newest} {
		c, err := l.Update(t.Context(), noEdit)
		if err != nil {
			t.Fatal(err)
		}
		var r record
		_, data, _ := l.records.Latest(t.Context())
		if err := json.Unmarshal(data, &r); err != nil || r.Format != 2 || r.ClusterVersion != want || !c.Allows(want) || c.Allows(want+1) {
			t.Errorf("want version %d, and stored %s: %v", want, data, err)
		}
	}
}
