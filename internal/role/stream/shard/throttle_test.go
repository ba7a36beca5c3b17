package shard

import (
	"testing"
	"time"
)

func TestABurstOfInsertsCountsInFullAgainstTheLimit(t *testing.T) {
	var r Replica
	r.LimitInserts(Now{}, 2<<20)
	r.throttle.charge(0, 80<<20)
	now := time.Duration(0)
	for ; r.throttle.all.exceeded(now); now += time.Second {
		r.LimitInserts(Now{Elapsed: now}, 2<<20)
	}
	if now != 40*time.Second {
		t.Errorf("80 MiB at 2 MiB a second held inserts for %v", now)
	}
}
