package balance

import (
	"slices"
	"testing"
	"time"
)

// share sends 5,000 calls a second to four gateways for two seconds, and returns the first one's share in the last.
// The others take 20 ms.
func share(loads *[4]Load, from, takes time.Duration, fails bool) float64 {
	const gap, calls = 200 * time.Microsecond, 10_000
	type call struct {
		to         int
		began, due time.Duration
	}
	var out []call
	given := 0
	for i := 0; i < calls || len(out) > 0; i++ {
		now := from + time.Duration(i)*gap
		out = slices.DeleteFunc(out, func(c call) bool {
			if c.due <= now {
				loads[c.to].End(c.began, now, fails && c.to == 0)
			}
			return c.due <= now
		})
		if i >= calls {
			continue
		}
		next := call{began: now, due: now + takes}
		for to := range loads {
			if loads[to].Score(now) < loads[next.to].Score(now) {
				next.to, next.due = to, now+20*time.Millisecond
			}
		}
		if next.to == 0 && i >= calls/2 {
			given++
		}
		loads[next.to].Begin(now)
		out = append(out, next)
	}
	return float64(given) / (calls / 2)
}

func TestASlowGatewayIsSparedUntilItRecovers(t *testing.T) {
	var loads [4]Load
	if got := share(&loads, 0, 60*time.Millisecond, false); got == 0 || got > 0.02 {
		t.Errorf("a gateway that is three times slower got %.3f of the calls", got)
	}
	if got := share(&loads, 3*time.Second, 20*time.Millisecond, false); got < 0.2 || got > 0.3 {
		t.Errorf("once it had recovered, it got %.3f", got)
	}
}

func TestQuickRefusalsAttractNoCalls(t *testing.T) {
	if got := share(new([4]Load), 0, 2*time.Millisecond, true); got > 0.11 {
		t.Errorf("a gateway that refuses every call got %.3f of them", got)
	}
}

func TestAGatewayThatNeverAnswersGetsFewCalls(t *testing.T) {
	var silent, busy Load
	for i := range time.Duration(500) {
		busy.Begin(i * time.Millisecond)
		busy.End(i*time.Millisecond, (i+20)*time.Millisecond, false)
	}
	for range 20 {
		busy.Begin(520 * time.Millisecond)
	}
	silent.Begin(400 * time.Millisecond)
	if now := 521 * time.Millisecond; silent.Score(now) <= busy.Score(now) {
		t.Errorf("the silent one scores %v, and the busy one %v", silent.Score(now), busy.Score(now))
	}
}
