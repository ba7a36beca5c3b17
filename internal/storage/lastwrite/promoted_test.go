package lastwrite

import (
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 2147. A call that is sent again with its retry ID would be acknowledged, and not applied.
func TestACallThatAFailoverLostIsNotOnRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		copied, lost, later := r.write(keysOf(1, 1), nil, 1), r.write(keysOf(2, 1), nil, 2), r.write(keysOf(3, 1), nil, 3)
		r.seal(true)
		r.Promotions = []catalog.Promotion{{Frontier: copied, At: lost}}
		r.restart()
		if a, b, c := r.ask(nil, 1).Applied, r.ask(nil, 2).Applied, r.ask(nil, 3).Applied; a != copied || b != 0 || c != later {
			t.Errorf("the calls applied at %v, %v and %v", a, b, c)
		}
	})
}
