package sealed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestTheRateOfCopyingFollowsTheLatencyOfSearches(t *testing.T) {
	var c copyRate
	now := time.Now()
	run := func(periods, slowIn1000 int) (rate float64) {
		for range periods {
			for i := range 1000 {
				took := slowSearch
				if i < slowIn1000 {
					took *= 2
				}
				c.noteSearch(took)
			}
			now = now.Add(copyPeriod)
			rate = c.update(now)
		}
		return rate
	}
	for _, step := range []struct {
		when          string
		periods, slow int
		want          float64
		overloaded    bool
	}{
		{"at first", 1, 0, leastCopyRate, false},
		{"while few searches are slow", 20, 10, mostCopyRate, false},
		{"once more are", 1, 11, mostCopyRate / 2, false},
		{"when half are", 20, 500, leastCopyRate, false},
		{"when most are", 1, 501, leastCopyRate, true},
		{"when they have recovered", 20, 0, mostCopyRate, false},
	} {
		if got := run(step.periods, step.slow); got != step.want || c.overloaded != step.overloaded {
			t.Errorf("%s the rate is %v, want %v; overloaded is %v", step.when, got, step.want, c.overloaded)
		}
	}
	if got := c.update(now.Add(2 * copyMemory)); got != leastCopyRate {
		t.Errorf("after a pause the rate is %v", got)
	}
}

func TestOnlyBackgroundLoadsOnASearchedNodeArePaced(t *testing.T) {
	cores := max(cpu.Cores(), ratedCores)
	const ranges, size = 5, 256 << 10
	for _, c := range []struct {
		pace     Pace
		searched bool
		rate     int // or 0 for no limit
	}{
		{0, true, 0}, {CopyPace, false, 0}, {CopyPace, true, leastCopyRate}, {UpkeepPace, true, upkeepFactor * leastCopyRate},
		{urgentPace, true, upkeepFactor * mostCopyRate},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := blob.NewMemory()
			must(t, store.Put(t.Context(), "a", make([]byte, size)))
			host := NewHost(store, t.TempDir())
			host.lastSearch.Store(seconds() - quietAfter)
			if c.searched {
				host.noteSearch()
			}
			began := time.Now()
			for range ranges {
				must(t, host.Store().ReadAt(AtPace(t.Context(), c.pace), "a", make([]byte, size), 0))
			}
			var want time.Duration
			if c.rate > 0 {
				want = (ranges - 1) * size * time.Second / time.Duration(c.rate*cores)
			}
			if took := time.Since(began); (took - want).Abs() > time.Microsecond {
				t.Errorf("%+v: the reads took %v, want %v", c, took, want)
			}
		})
	}
}

func TestUpkeepThatQueuesGoesFasterHoweverSlowTheSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := NewHost(blob.NewMemory(), t.TempDir())
		host.noteSearch()
		secondAtMost := upkeepFactor * mostCopyRate * max(cpu.Cores(), ratedCores)
		flow, now := &host.flows.upkeep, time.Now()
		flow.bookFor(now, maxUpkeepQueue)
		must(t, host.awaitBytes(t.Context(), UpkeepPace, flow, secondAtMost))
		if queued := flow.queued(now); queued != maxUpkeepQueue+time.Second {
			t.Errorf("the reads were booked for %v", queued)
		}
	})
}
