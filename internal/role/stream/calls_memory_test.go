package stream

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestASealReservesRoomForItsDeletesOnlyInTheRecordOfDeletes(t *testing.T) {
	changes := []*growing.Change{{Write: schema.Write{Deletes: make([]schema.Key, 1000)}}}
	if reserved := cap(writtenKeys(changes)); reserved != 0 {
		t.Errorf("room for %d writes is reserved, though there are none", reserved)
	}
}
