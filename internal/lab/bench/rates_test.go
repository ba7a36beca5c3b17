package bench

import (
	"math"
	"testing"
	"time"
)

func TestBurstsRaiseOnlyTheirOwnCallsForTheirOwnTime(t *testing.T) {
	load := Load{Rate: 1000, InsertRate: 8000, WarmUp: 10 * time.Second, Duration: 20 * time.Second,
		Bursts: []Burst{{From: 0, To: 10 * time.Second, Calls: "inserts", Factor: 3}}}
	s := newSchedule(&Bench{config: Config{Catalogue: Catalogue{Seed: 1, Rows: 100_000}}, part: Part{Count: 1}, ledger: ledgerOf(loadedRows(100_000, 0))}, load)
	var counts [3][kinds]float64
	for s.advance() < load.WarmUp+load.Duration {
		c := s.draw()
		counts[c.due/(10*time.Second)][c.kind]++
	}
	for third, inserts := range []float64{8000, 24_000, 8000} {
		c := counts[third]
		for _, pair := range [][2]float64{{c[insertCall] + c[replaceCall], inserts}, {c[deleteCall], 2000}, {c[boundedQuery], 6000}} {
			if math.Abs(pair[0]-pair[1]) > 0.1*pair[1] {
				t.Errorf("third %d has %v calls of a kind, want about %v", third, pair[0], pair[1])
			}
		}
	}
}
