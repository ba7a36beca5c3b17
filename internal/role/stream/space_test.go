package stream

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/disk"
)

func TestInsertsNeedRoomInAStoreOnAnotherDisk(t *testing.T) {
	own := disk.Space{Total: 1 << 40, Free: 1 << 39, Device: 1}
	store := disk.Space{Total: 400 << 20, Free: 300 << 20, Device: 2} // of which 100 MiB are in reserve
	for unsealed, want := range map[int64]int64{0: 100, 60: 40, 100: 0} {
		if got := insertRoom(own, store, unsealed<<20) >> 20; got != want {
			t.Errorf("with %d MiB unsealed there is room for %d, and should be for %d", unsealed, got, want)
		}
	}
	if got := insertRoom(own, disk.Unlimited, 1<<30); got != own.ForInserts() {
		t.Errorf("a store that cannot be measured leaves room for %d", got)
	}
}
