package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

func TestABackupMissedOnlyTheDeletesInsideItsQuietIntervals(t *testing.T) {
	m := &Manifest{Quiet: []takedown.Interval{{After: 10, Through: 19}, {After: 20, Through: 30}}}
	for deleted, want := range map[hlc.Timestamp]bool{10: false, 11: true, 19: true, 20: false, 21: true, 30: true, 31: false} {
		if got := m.missed(deleted); got != want {
			t.Errorf("missed(%d) = %t", uint64(deleted), got)
		}
	}
}
