package query

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
)

func TestAReadThatBecomesLongDuringAFetchLeaksNoSlot(t *testing.T) {
	queues := admission.NewSlowQueues()
	held := slots{queues: &queues, class: queues.Slow}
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
