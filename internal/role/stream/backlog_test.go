package stream

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestTheBacklogGrowsWithMachinesAndNotWithNodes(t *testing.T) {
	for machines, want := range map[int]int{1: 256 << 20, 3: 1280 << 20, 13: 4 << 30} {
		var members []meta.Member
		for i := range 13 {
			members = append(members, meta.Member{Addr: transport.Addr(fmt.Sprintf("10.0.0.%d:%d", i%machines, 7000+i))})
		}
		got := collectionBacklog(meta.Machines(members), 8)
		if got != want {
			t.Errorf("13 nodes on %d machines may hold %d MiB, want %d", machines, got>>20, want>>20)
		}
	}
}
