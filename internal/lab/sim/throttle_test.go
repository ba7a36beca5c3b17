package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAThrottledShardDelaysInsertsAndNeverDeletes(t *testing.T) {
	underLoad(t, "throttle", func(w *world, l *load) {
		for _, c := range w.coordinators {
			kill(c.process) // It would lift the limit.
		}
		w.runFor(100 * time.Millisecond)
		for _, n := range w.streams {
			for _, r := range n.replicas {
				r.LimitInserts(n.clocks(), 80) // An insert of a few rows then takes a second or two.
			}
		}
		l.stop()
		g, keys := w.gateways[0], []schema.Key{{Int: 0}, {Int: 1}, {Int: 2}, {Int: 3}}
		timed := func(x *write) time.Duration {
			began, ended := w.now, false
			g.write(x, func(err error) {
				ended = true
				if err != nil {
					l.fail("a write failed: %v", err)
				}
			})
			w.runUntil("the write has ended", 5*time.Second, func() bool { return ended })
			return w.now - began
		}
		const prompt = 50 * time.Millisecond
		timed(w.model.newWrite(nil, keys))
		if took := timed(w.model.newWrite(keys, nil)); took > prompt {
			l.fail("a delete waited for %v", took)
		}
		if took := timed(w.model.newWrite(nil, keys)); took < time.Second {
			l.fail("an insert over the limit took only %v", took)
		}
		w.runFor(7 * time.Second)
		for range 2 {
			if took := timed(w.model.newWrite(nil, keys)); took > prompt {
				l.fail("an insert waited for %v under a limit that nobody renews", took)
			}
		}
	})
}

func TestALoadThatUsesUpTheLimitHoldsOnlyLargeInserts(t *testing.T) {
	underLoad(t, "throttled load", func(w *world, l *load) {
		for _, c := range w.coordinators {
			kill(c.process)
		}
		l.stop()
		w.runFor(100 * time.Millisecond)
		for _, n := range w.streams {
			for _, r := range n.replicas {
				r.LimitInserts(n.clocks(), protocol.SmallInsertBytes)
			}
		}
		timed := func(key schema.Key) time.Duration {
			began, ended := w.now, false
			w.gateways[0].write(w.model.newWrite(nil, []schema.Key{key}), func(err error) {
				ended = true
				if err != nil {
					l.fail("an insert failed: %v", err)
				}
			})
			w.runUntil("the insert has ended", 5*time.Second, func() bool { return ended })
			return w.now - began
		}
		large := schema.Key{Str: strings.Repeat("k", 2*protocol.SmallInsertBytes)}
		timed(large)
		if took := timed(schema.Key{Int: 1}); took > 50*time.Millisecond {
			l.fail("a small insert waited for %v behind a large one", took)
		}
		if took := timed(large); took < time.Second {
			l.fail("a large insert over the limit took only %v", took)
		}
	})
}
