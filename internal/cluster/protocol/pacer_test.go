package protocol

import (
	"testing"
	"time"
)

func TestRoundsComeSoonerOnlyWhenEachCarriesPlenty(t *testing.T) {
	for itemsPerSecond, want := range map[int]struct{ least, most int }{
		800: {99, 102}, 1600: {99, 102}, 3000: {130, 145}, 5000: {170, 185}, 100_000: {199, 203},
	} {
		p, rounds, taken := Pacer{Longest: 10 * time.Millisecond, Plenty: 16}, 0, 0
		for now := 10 * time.Millisecond; now < 1010*time.Millisecond; now += 100 * time.Microsecond {
			arrived := int(now.Seconds() * float64(itemsPerSecond))
			if p.Take(now, arrived-taken) {
				rounds, taken = rounds+1, arrived
			}
		}
		if rounds < want.least || rounds > want.most {
			t.Errorf("%d items a second took %d rounds, want %+v", itemsPerSecond, rounds, want)
		}
	}
}
