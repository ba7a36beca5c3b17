package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func manyRetries(n int) (l retryList) {
	for range n {
		l.add(retry{})
	}
	return l
}

func timesIn(l retryList) (times []hlc.Timestamp) {
	for x := range l.all() {
		times = append(times, x.time)
	}
	return times
}

func TestARetryListActsLikeASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list retryList
	var model []retry
	now := hlc.Timestamp(100_000)
	timesOf := func(retries []retry) (times []hlc.Timestamp) {
		for _, x := range retries {
			times = append(times, x.time)
		}
		return times
	}
	for round := range 300 {
		for range random.IntN(3 * retriesPerBlock >> random.IntN(8)) {
			now += 2
			life := []hlc.Timestamp{3000, 10_000, 60_000}[random.IntN(100)/49]
			x := retry{time: now, expiry: now + life, clientExpiry: round%20 < 10 || random.IntN(50) == 0}
			list.add(x)
			model = append(model, x)
		}
		if round%37 == 0 { // as after a gap in the log
			for x := range list.all() {
				x.expiry += 5000
			}
			for i := range model {
				model[i].expiry += 5000
			}
		}
		wall := now - 8000 + hlc.Timestamp(random.IntN(16_000)) // It may go back.
		var left, want []hlc.Timestamp
		list.expire(now, wall, func(x *retry) { left = append(left, x.time) })
		model = slices.DeleteFunc(model, func(x retry) bool {
			expired := x.expiry < map[bool]hlc.Timestamp{false: now, true: wall}[x.clientExpiry]
			if expired {
				want = append(want, x.time)
			}
			return expired
		})
		if !slices.Equal(left, want) || !slices.Equal(timesIn(list), timesOf(model)) || list.count != len(model) {
			t.Fatalf("round %d: %d left and %d stay, want %d and %d", round, len(left), list.count, len(want), len(model))
		}
		for range 20 {
			at := now + 1 - hlc.Timestamp(random.IntN(70_000>>random.IntN(16)))
			n, found := slices.BinarySearchFunc(model, at, func(x retry, at hlc.Timestamp) int { return int(x.time) - int(at) })
			if x := list.at(at); (x != nil) != found || found && x.time != at {
				t.Fatalf("round %d: at %d found %v", round, at, x)
			}
			if found {
				n++
			}
			if cut := list.through(at); cut.count != n || !slices.Equal(timesIn(cut), timesOf(model[:n])) {
				t.Fatalf("round %d: %d retries through %d, want %d", round, cut.count, at, n)
			}
		}
	}
}
