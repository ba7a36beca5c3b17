package replicaclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// Bug 309.
func TestAQueryAfterABurstWaitsForOnlyOneBarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q snapshotQueue
		var calls atomic.Int64
		request := func(barrier time.Duration, done func()) {
			q.request(shardclient.Freshness{}, func(shardclient.Snapshot, error) { done() }, func() (shardclient.Snapshot, error) {
				calls.Add(1)
				time.Sleep(barrier)
				return shardclient.Snapshot{}, nil
			})
		}
		const barrier = 40 * time.Millisecond
		began := time.Now()
		for range 100 {
			request(barrier, func() {
				if took := time.Since(began); took > barrier+snapshotCallGap {
					t.Errorf("a query waited %v", took)
				}
			})
		}
		time.Sleep(time.Second)

		calls.Store(0)
		for range 500 { // as when the logs have no leader
			request(time.Second, func() {})
			time.Sleep(time.Millisecond)
		}
		if calls.Load() != maxSpacedCalls {
			t.Errorf("%d calls are under way", calls.Load())
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(q.groups) != 0 {
			t.Error("a group is left")
		}
	})
}
