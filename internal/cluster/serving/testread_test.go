package serving

import (
	"errors"
	"testing"
	"time"
)

func TestTestReadsDoNotGrowWithTheGateways(t *testing.T) {
	const checks = 1000
	failed := errors.New("failed")
	for _, gateways := range []int{2, testersAtOnce, 32, 400} {
		var last recentTest
		tests, start := 0, time.Now()
		for check := range time.Duration(checks) {
			if err := last.result(start.Add(check*outageCheckEvery), gateways, func() error { tests++; return failed }); err != failed {
				t.Fatalf("the result was %v", err)
			}
		}
		if want := checks * min(gateways, testersAtOnce); gateways*tests != want {
			t.Errorf("%d gateways make %d tests, and should make %d", gateways, gateways*tests, want)
		}
	}
}
