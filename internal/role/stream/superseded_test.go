package stream

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

func TestAReturnedLiftGoesAheadOfItsBan(t *testing.T) {
	got := liftsFirst([]protocol.MirroredWrite{{Time: 1, Bans: []ban.Record{{}}}, {Time: 2}, {Time: 3, Bans: []ban.Record{{Lifted: true}}}})
	if len(got) != 3 || got[0].Time != 3 || got[1].Time != 1 || got[2].Time != 2 {
		t.Errorf("the writes are sent as %+v", got)
	}
}
