package replicaclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

func TestQueriesShareOnlyATicketThatIsAskedForAfterTheyArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q snapshotQueue
		var arrived, calls atomic.Int64
		answer := make(chan struct{})
		fetch := func() (shardclient.Snapshot, error) {
			calls.Add(1)
			at := hlc.Timestamp(arrived.Load())
			<-answer
			return shardclient.Snapshot{Time: at}, nil
		}
		got := make([]hlc.Timestamp, 100)
		for i := range got {
			arrived.Add(1)
			q.request(shardclient.Freshness{}, func(s shardclient.Snapshot, _ error) { got[i] = s.Time }, fetch)
			synctest.Wait()
		}
		close(answer)
		synctest.Wait()
		for i, at := range got {
			if int(at) <= i {
				t.Fatalf("query %d got a ticket that was asked for when %d had arrived", i+1, at)
			}
		}
		if calls.Load() != maxSnapshotCalls+1 || len(q.groups) != 0 {
			t.Errorf("there were %d calls, and %d groups are left", calls.Load(), len(q.groups))
		}
	})
}
