package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIdleConnectionGivesUpItsLargeBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := unstartedConn(t)
		defer c.close(errClosed)
		go c.writeAll(io.Discard)
		send := func(size int) (kept int) {
			c.enqueue(frame{verb: verbRequest, body: make([]byte, size)}, nil)
			time.Sleep(keepBufferFor / 10)
			c.mu.Lock()
			defer c.mu.Unlock()
			return cap(c.queue)
		}
		send(1 << 20)
		if kept := send(1 << 20); kept < 1<<20 {
			t.Errorf("a busy connection reuses only %d bytes", kept)
		}
		time.Sleep(keepBufferFor)
		for range 2 { // The two buffers take turns.
			if kept := send(1); kept > fullBatch {
				t.Errorf("an idle connection has kept %d bytes", kept)
			}
		}
	})
}

func TestOnlyAFewOfManySparseCallersAreToldOfPressure(t *testing.T) {
	conns := make([]*conn, 300)
	for i := range conns {
		conns[i] = unstartedConn(t)
		conns[i].dispatch(frame{verb: verbRequest})
	}
	busy := conns[len(conns)-1]
	busy.requests.Store(batchableRequests)
	reportPressures(conns, fullPressure)
	told := 0
	for _, c := range conns {
		told += min(len(c.queue), 1)
	}
	if told != sparseReports+1 || len(busy.queue) == 0 {
		t.Errorf("%d callers were told, and the busy one got %d bytes", told, len(busy.queue))
	}
}

func TestOnlyAnIdleLinkIsWarmed(t *testing.T) {
	c := unstartedConn(t)
	c.up, c.network.outbound = true, map[route]*conn{c.route: c}
	for _, heard := range []bool{false, true, false} {
		c.heard.Store(heard)
		c.checkPulse()
		c.network.Warm(c.peer, c.lane)
		if pinged := len(c.takeQueue(nil)) > 0; pinged == heard {
			t.Errorf("heard %v, and pinged %v", heard, pinged)
		}
	}
}
