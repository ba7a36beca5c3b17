package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestClockReportsEachStepOfTheWallClockOnce(t *testing.T) {
	var elapsed, wall time.Duration
	var steps []time.Duration
	c := clock{
		read:   func() (time.Duration, time.Duration) { return elapsed, wall },
		onStep: func(_, length time.Duration) { steps = append(steps, length) },
	}
	for _, step := range []time.Duration{0, 3 * time.Second, 0, minStep / 2, minStep / 2, -time.Minute, 0} {
		elapsed, wall = elapsed+time.Second, wall+time.Second+step
		if now := c.now(); now != elapsed {
			t.Errorf("it reads %v at %v", now, elapsed)
		}
	}
	if want := []time.Duration{3 * time.Second, minStep, time.Minute}; !slices.Equal(steps, want) {
		t.Errorf("it reported %v, want %v", steps, want)
	}
}

func TestSuspensionAgesLeasesAndSnapshots(t *testing.T) {
	const probed, now = time.Second, time.Second + time.Millisecond
	bounded, minute := Freshness{Level: Bounded, Bound: DefaultBound}, Freshness{Level: Bounded, Bound: time.Minute}
	for name, c := range map[string]struct {
		at, length time.Duration
		want       Freshness
		served     bool
	}{
		"a short one costs nothing":     {now, time.Millisecond, bounded, true},
		"the notice runs out":           {now, protocol.Notice, bounded, false},
		"a session needs its lease":     {now, protocol.Lease, Freshness{Level: Session}, false},
		"a long bound outlasts a lease": {now, protocol.Lease, minute, true},
		"a long bound runs out":         {now, time.Hour, minute, false},
		"it was before the probe":       {probed - 1, time.Hour, bounded, true},
	} {
		m := &Machine{}
		m.horizon.Store(&horizon{time: 1, began: probed, leased: probed + protocol.Lease, unrevoked: probed})
		m.Suspended(c.at, c.length)
		s, served := m.Peek(now, c.want)
		if served != c.served {
			t.Errorf("%s: served = %v", name, served)
		}
		if !served || c.want.Level != Bounded {
			continue
		}
		m.Suspended(now+1, c.want.Bound)
		if m.Check(now+1, s) == nil {
			t.Errorf("%s: a query that was suspended for its whole bound may still reply", name)
		}
	}
}

func TestManySuspensionsAreAllCounted(t *testing.T) {
	m := &Machine{}
	for i := range time.Duration(5 * keptSuspensions) {
		m.Suspended(1+i, time.Second)
	}
	if got := m.suspendedSince(0); got != 5*keptSuspensions*time.Second {
		t.Errorf("they add up to %v", got)
	}
}

// A copy that is sent to a suspended replica may arrive only after that has woken and heard from the leaders.
func TestAForwardedWriteIsDatedBeforeItsReplicasSuspension(t *testing.T) {
	const polled, stopped, arrived = time.Second, 1100 * time.Millisecond, 2 * time.Second
	m := NewMachine(&catalog.Collection{}, 0, 1, nil)
	var replica Remote
	replica.Hear(polled, polled, m.Status(polled))
	sent := Forward(stopped+time.Millisecond, Write{Age: 1}, [16]byte{1}).Copy(&replica, &Suspensions{})
	m.Suspended(stopped, 3*time.Second)
	if call := m.WriteForwarded(arrived, sent, func(hlc.Timestamp, error) {}); !call.guarded || call.earliest >= stopped {
		t.Errorf("the write is dated %v, and the machine stopped at %v", call.earliest, stopped)
	}
}
