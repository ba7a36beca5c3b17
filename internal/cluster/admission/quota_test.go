package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// quotaRun sends calls of one size to some gateways that share a limit of 1,000 a second. Offered gives a gateway's units a second
// at some time. It returns the units a second that were let in and refused, after the first five seconds.
func quotaRun(gateways int, size float64, lossShare float64, offered func(gateway int, at time.Duration) float64) (admitted, refused float64) {
	const step, warmUp, length = time.Millisecond, 5 * time.Second, 60 * time.Second
	random, start := rand.New(rand.NewPCG(1, 2)), time.Now()
	quotas, limits := make([]Quotas, gateways), []Limit{{Key: protocol.QuotaKey{User: 1}, Rate: 1000}}
	var pool DemandPool
	for at := time.Duration(0); at < warmUp+length; at += step {
		now := start.Add(at)
		for g := range quotas {
			q := &quotas[g]
			if (at+time.Duration(g)*7*step)%ExchangeEvery == 0 && random.Float64() >= lossShare {
				q.Hear(pool.Exchange(protocol.DemandReport{From: transport.Addr(fmt.Sprint(g)), Demand: protocol.Demand{Rates: q.Demand(now)}}, now).Rates, now)
			}
			if random.Float64() >= offered(g, at)/size*step.Seconds() {
				continue
			}
			switch passed := q.Take(limits, size, now) < 0; {
			case at < warmUp:
			case passed:
				admitted += size / length.Seconds()
			default:
				refused += size / length.Seconds()
			}
		}
	}
	return admitted, refused
}

func TestAQuotaHoldsOverAllGateways(t *testing.T) {
	even := func(rate float64) func(int, time.Duration) float64 {
		return func(int, time.Duration) float64 { return rate }
	}
	onlyAt := func(which func(at time.Duration) int) func(int, time.Duration) float64 {
		return func(g int, at time.Duration) float64 {
			if g == which(at) {
				return 5000
			}
			return 0
		}
	}
	for name, c := range map[string]struct {
		gateways   int
		size, loss float64
		offered    func(int, time.Duration) float64
	}{
		"one gateway":             {1, 10, 0, even(5000)},
		"calls over the burst":    {1, 3000, 0, even(300_000)},
		"spread evenly":           {72, 10, 0, even(100)},
		"spread unevenly":         {8, 10, 0, func(g int, _ time.Duration) float64 { return 4000 / float64(1+g*g) }},
		"all at one of many":      {8, 10, 0, onlyAt(func(time.Duration) int { return 3 })},
		"moving between gateways": {8, 10, 0, onlyAt(func(at time.Duration) int { return int(at/(10*time.Second)) % 8 })},
		"with exchanges lost":     {8, 10, 0.3, even(500)},
	} {
		admitted, _ := quotaRun(c.gateways, c.size, c.loss, c.offered)
		t.Logf("%s: %.0f a second", name, admitted)
		if admitted < 880 || admitted > 1120 {
			t.Errorf("%s: a quota of 1,000 a second let in %.0f", name, admitted)
		}
	}
	for _, gateways := range []int{1, 8, 72} {
		if _, refused := quotaRun(gateways, 1, 0, even(700/float64(gateways))); refused > 0 {
			t.Errorf("at %d gateways, 70%% of a quota had %.1f a second refused", gateways, refused)
		}
	}
}

func TestACallIsChargedToEveryLimitOrToNone(t *testing.T) {
	var q Quotas
	now := time.Now()
	user, collection := Limit{protocol.QuotaKey{User: 1}, 100}, Limit{protocol.QuotaKey{Collection: 1}, 10}
	both := []Limit{user, collection}
	if first, second := q.Take(both, 60, now), q.Take(both, 60, now); first != -1 || second != 1 {
		t.Fatalf("two calls were refused by limits %d and %d", first, second)
	}
	if first, second := q.Take([]Limit{user, {}}, 60, now), q.Take(both, 1, now); first != -1 || second != 0 {
		t.Fatalf("the user's next calls were refused by limits %d and %d", first, second)
	}
	q.Refund(both, 60)
	if by := q.Take(both, 1, now); by != -1 {
		t.Errorf("after a refund, a call was refused by limit %d", by)
	}
	if left := q.Demand(now.Add(forgetAfter + time.Second)); len(left) > 0 {
		t.Errorf("idle buckets are kept: %v", left)
	}
}
