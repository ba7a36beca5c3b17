//go:build linux

package shard

import (
	"encoding/binary"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// For five minutes a shard gets 15,000 small deletes a second, each with a retry ID that expires as late as the leader
// allows. It may refuse any of them. Then a new leader is elected. Its first step must take well under the 500 ms
// after which its followers campaign. Otherwise each leader is deposed before it has committed an entry, and IDs
// expire only when entries commit. The step is timed in processor time, so a busy machine does not fail the test.
func TestElectionAfterManyRetryIDs(t *testing.T) {
	if testing.Short() {
		t.Skip("it is long, and timed")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := newSoloShard(t)
	var calls uint64
	for range 290 * 10 {
		attempts := make([]protocol.Attempt, 1500)
		for i := range attempts {
			calls++
			attempts[i] = protocol.Attempt{Number: 1, Write: oneDelete(7), ClientExpiry: true, Expiry: hlc.At(s.now.Wall.Add(295 * time.Second))}
			binary.LittleEndian.PutUint64(attempts[i].ID[:], calls)
		}
		s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: attempts})
		s.stepAfter(100 * time.Millisecond)
		s.SetFloor(s.newest)
		s.answered = s.answered[:0]
	}

	s.leader = nil // The next step takes office afresh, as after an election.
	before := cpuTimeOfThread(t)
	s.step()
	took := cpuTimeOfThread(t) - before
	if s.leader == nil {
		t.Fatal("set-up: the replica did not take office again")
	}
	if took > 400*time.Millisecond {
		t.Fatalf("with %d retry IDs, a new leader is silent for %v; its followers campaign after 500ms", s.retries.count, took)
	}
}

func TestRetryIDsAreBoundedAndLongLivedOnesGoFirst(t *testing.T) {
	s := newSoloShard(t)
	for _, c := range []struct {
		held int
		life time.Duration
		want bool
	}{
		{maxRetryIDs/2 - 1, maxRetryLife, true},
		{maxRetryIDs / 2, maxRetryLife, false},
		{maxRetryIDs / 2, time.Minute, true},
		{maxRetryIDs, time.Minute, false},
		{maxRetryIDs, 7 * time.Second, true},
	} {
		s.retries = manyRetries(c.held)
		now := hlc.At(s.now.Wall)
		attempt := protocol.Attempt{Write: oneDelete(1), ClientExpiry: true, Expiry: now.Add(c.life)}
		if got := s.leader.judge(&attempt, now, false, &lateCheck{leader: s.leader, entry: &entry{}}); (got == protocol.Applied) != c.want {
			t.Errorf("with %d IDs held, the verdict on one that lives for %v is %v", c.held, c.life, got)
		}
	}
}

// One client has filled a shard's table of IDs, and none of them will expire soon.
func TestAFloodOfRetryIDsSlowsDeletesButDoesNotStopThem(t *testing.T) {
	const flood = 2 * time.Second
	s := newSoloShard(t)
	s.retries = manyRetries(maxRetryIDs)
	now := hlc.At(s.now.Wall)
	for _, life := range []time.Duration{protocol.SendTimeLife, maxRetryLife} {
		taken := 0
		for end := now.Add(flood); now < end; now = now.Add(roundEvery) {
			before, attempt := taken, protocol.Attempt{Write: oneDelete(1), Takedown: true, Expiry: now.Add(life)}
			for range 200 {
				if s.leader.judge(&attempt, now, false, &lateCheck{leader: s.leader, entry: &entry{}}) == protocol.Applied {
					taken++
				}
			}
			if taken == before {
				t.Fatalf("a round took no delete whose ID lives for %v", life)
			}
		}
		if added := time.Duration(taken) * life / flood; added > maxRetryIDs*2/3 {
			t.Errorf("in the end, deletes whose IDs live for %v would add %d of them", life, added)
		}
	}
}

func cpuTimeOfThread(t *testing.T) time.Duration {
	const thisThread = 1 // RUSAGE_THREAD
	var usage syscall.Rusage
	if err := syscall.Getrusage(thisThread, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
