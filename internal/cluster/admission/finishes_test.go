package admission

import (
	"context"
	"math"
	"testing"
	"time"
)

// enterAll returns how many of n searches are let in.
func (l *ReplicaLimit) enterAll(now time.Time, n int) (entered int) {
	for range n {
		if l.Enter(context.Background(), now) == nil {
			entered++
		}
	}
	return entered
}

// overloadedReplicas returns a limit with 20 searches under way, after the replicas have refused 80.
func overloadedReplicas(now time.Time) *ReplicaLimit {
	l := &ReplicaLimit{}
	l.enterAll(now, 100)
	for range 80 {
		l.Leave(now, ErrReplicasBusy)
	}
	return l
}

// Bug 480.
func TestRefusalsByReplicasLimitSearchesAndInserts(t *testing.T) {
	now := time.Now()
	l := overloadedReplicas(now)
	if l.Enter(context.Background(), now) == nil || l.Insert(now, 1) == nil {
		t.Fatal("a call took the place of a search that was refused")
	}
	for range 16 {
		l.Leave(now, nil)
	}
	if entered := l.enterAll(now, 100); entered != 17 {
		t.Errorf("after 16 answers, %d searches were let in", entered)
	}
	if l.Insert(now, int(math.Ceil(16*rowsPerRead))) != nil || l.Insert(now, 1) == nil {
		t.Error("the inserts did not get just their ration")
	}
	if err := l.Insert(now.Add(rationing), 1); err != nil {
		t.Errorf("once no search was being refused, an insert got %v", err)
	}
}

func TestOnlyBusyReplicasLimitSearches(t *testing.T) {
	now := time.Now()
	l := overloadedReplicas(now)
	l.enterAll(now.Add(cooldown/2), 1)
	now = now.Add(cooldown)
	if l.enterAll(now, 1000) != 1000 || l.Insert(now, 1000) != nil {
		t.Error("calls were refused during an outage that followed an overload")
	}
	l.Leave(now, errEvicted)
	if l.enterAll(now, 1000) != 1000 {
		t.Error("searches were refused because one had lacked memory")
	}
}
