package transport

import (
	"bytes"
	"io"
	"testing"
	"time"
)

// drain returns how long a throttle takes over some bytes.
func drain(t *throttle, now *time.Time, size int) time.Duration {
	began := *now
	for range size / throttleStep {
		*now = now.Add(t.take(*now, throttleStep))
	}
	return now.Sub(began)
}

func TestAThrottleSpreadsBurstsAndYieldsToALastingFlow(t *testing.T) {
	th, now := &throttle{burst: 1 << 20}, time.Unix(1, 0)
	for range 1000 { // two shards' replication streams at full load
		if now = now.Add(8 * ms); drain(th, &now, throttleStep) != 0 {
			t.Fatal("a steady flow was held up")
		}
	}
	if took := drain(th, &now, 8<<20); took < 80*ms || took > 150*ms {
		t.Errorf("a burst of 8 MB took %v", took)
	}
	if took := drain(th, &now, 2<<30); took > 3*time.Second {
		t.Errorf("a flow of 2 GB took %v", took)
	}
}

func TestAThrottledWriterWritesItAll(t *testing.T) {
	var got bytes.Buffer
	want := bytes.Repeat([]byte("0123456"), 100_000)
	w := new(Network).throttled(&got, Late)
	if n, err := w.Write(want); n != len(want) || err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("wrote %d of %d: %v", n, len(want), err)
	}
}

func TestBulkIsThrottledOnlyWhileTheNodeIsSearched(t *testing.T) {
	var n Network
	w := n.throttled(io.Discard, Bulk).(*throttled)
	counted := func() bool {
		w.recent = 0
		w.Write([]byte("page"))
		return w.recent > 0
	}
	before := counted()
	n.urgency.raise()
	during := counted()
	for range urgentTicks {
		n.urgency.tick()
	}
	if after := counted(); before || !during || after {
		t.Errorf("throttled before: %v, during: %v, after: %v", before, during, after)
	}
}
