package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// fullLoad is fitted to the run in journal/handoff/waves-of-compaction.md.
var fullLoad = catalogue{deletes: 0.25, evicts: 0.17, lumps: 2}

// waveScale gives about 400 regions, and 80 compactions in ten minutes.
const waveScale = 0.06

// mostAddedShare is just above the long-run share of rows that are in no base, which is 0.28.
const mostAddedShare = 0.3

// rates runs for some periods of ten minutes, and returns the rows rewritten for each inserted in each, and their mean.
func (s *standIn) rates(periods int) (rates []float64, mean float64) {
	for range periods {
		rates = append(rates, s.write(10*time.Minute))
		mean += rates[len(rates)-1] / float64(periods)
	}
	return rates, mean
}

func TestCompactionRunsAtItsLongRunRateFromTheEndOfALoad(t *testing.T) {
	// The long-run rates are those of hours 3 and 4, from when the credit was 1.5 for each row inserted and no more.
	for _, c := range []struct {
		catalogue
		longRun float64
	}{
		{fullLoad, 2.35},
		{catalogue{deletes: 0.25, evicts: 0.2, lumps: 2}, 2.56},
		{catalogue{deletes: 0.25, evicts: 0.17}, 2.27},
		{catalogue{deletes: 0.25, lumps: 2}, 1.48},
	} {
		t.Run(fmt.Sprintf("%+v", c.catalogue), func(t *testing.T) {
			t.Parallel()
			s := newStandIn(1, waveScale, c.catalogue)
			s.load()
			s.write(3 * time.Minute) // The load's last splits were work done ahead.
			rates, mean := s.rates(7)
			t.Logf("rewritten for each row inserted: %.2f", rates)
			if slices.Min(rates) < 0.8*c.longRun || slices.Max(rates) > 1.2*c.longRun || mean > 1.05*c.longRun {
				t.Errorf("the rates were %.2f, and the long-run rate is %.2f", rates, c.longRun)
			}
			if share := s.addedShare(); share > mostAddedShare {
				t.Errorf("%.3f of the rows are in no base, which makes searches dearer", share)
			}
		})
	}
}

func TestCompactionsDoNotPayForEachOtherWithoutWrites(t *testing.T) {
	s := newStandIn(1, waveScale/3, fullLoad)
	s.load()
	s.write(10 * time.Minute)
	s.evicts, s.ingest.searched = 0.6, false
	s.write(time.Minute)
	before := s.tally
	for range 20 * time.Minute / standInStep {
		s.step(10)
	}
	saved := 2 * creditRegions * s.compactor.fullRegionBytes() / standInRowBytes
	if rows := s.rewritten - before.rewritten; rows > usualRewrites*(s.inserted-before.inserted)+float64(saved) {
		t.Errorf("%.0f rows were rewritten for %.0f inserted", rows, s.inserted-before.inserted)
	}
}

func TestAnOutageIsNotTakenForALoad(t *testing.T) {
	s := newStandIn(1, waveScale, fullLoad)
	s.load()
	s.write(30 * time.Minute)
	s.ingest.searched, s.ingest.flooded = false, s.now // Searches have failed, and seals have queued.
	s.write(time.Minute)
	s.ingest.searched = true
	s.write(4 * time.Minute)
	s.pause(4 * standInStep)
	s.write(standInStep)
	if _, overdue := s.compactor.pendingRows(); overdue > 0 {
		t.Errorf("%d rows are overdue", overdue)
	}
	if rate := s.write(10 * time.Minute); rate > 2.5 {
		t.Errorf("it then rewrote %.2f rows for each inserted", rate)
	}
}

func TestARegionThatMustWaitDoesNotStopEarlyCompaction(t *testing.T) {
	for name, owners := range map[string][]transport.Addr{
		"an owner is in doubt": {standInOwners[0], "lost:1"},
		"it has one copy":      standInOwners[:1],
	} {
		t.Run(name, func(t *testing.T) {
			s := newStandIn(1, waveScale, fullLoad)
			s.load()
			s.write(10 * time.Minute)
			for i := 0; i < len(s.view.Regions); i += 16 { // the share of one node in 32
				s.view.Regions[i].Owners = owners
			}
			if rate := s.write(10 * time.Minute); rate < 2 {
				t.Errorf("it rewrote %.2f rows for each inserted", rate)
			}
		})
	}
}
