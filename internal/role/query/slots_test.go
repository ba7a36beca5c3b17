package query

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
)

func TestAReadThatBecomesLongDuringAFetchLeaksNoSlot(t *testing.T) {
	queues := admission.NewSlowQueues()
	held := slots{queues: &queues, class: queues.Slow, used: func() time.Duration { return admission.LongAfter }}
	if err := held.acquire(t.Context()); err != nil {
		t.Fatal(err)
	}
	held.longAt = time.Now()
	if err := held.waitForStore(t.Context(), held.moveIfLong); err != nil {
		t.Fatal(err)
	}
	if err := held.moveIfLong(); err != nil || held.class != queues.Long {
		t.Fatalf("after the fetch, the read is in %s: %v", held.class.Name(), err)
	}
	held.releaseClass()

	free := func(q *admission.Queue) (n int) {
		for q.TryAcquire() {
			n++
		}
		return n
	}
	if got, want := free(queues.Long), free(admission.NewSlowQueues().Long); got != want {
		t.Errorf("%d of %d slots for long reads are free", got, want)
	}
}

// Bug 857.
func TestAReadThatWaitsForACoreIsNotLong(t *testing.T) {
	for _, c := range []struct {
		ran, used time.Duration
		want      string
	}{
		{time.Second, 5 * time.Millisecond, "slow"},
		{time.Second, admission.LongAfter, "long"},
		{admission.LongAfter + admission.MaxSlowWait, 5 * time.Millisecond, "long"},
	} {
		queues := admission.NewSlowQueues()
		held := slots{queues: &queues, class: queues.Slow, used: func() time.Duration { return c.used }}
		if err := held.acquire(t.Context()); err != nil {
			t.Fatal(err)
		}
		held.longAt = held.longAt.Add(-c.ran)
		if err := held.moveIfLong(); err != nil || held.class.Name() != c.want {
			t.Errorf("a read that used %v in %v is in the queue %s: %v", c.used, c.ran, held.class.Name(), err)
		}
	}
}
