package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
)

func TestCompactionWaitsForRoomInTheStore(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.planner().SetStoreRoom(0)
	before := len(w.started(protocol.KindCompactJob))
	w.delete(0, 100)
	w.untilSealed(time.Minute)
	w.run(time.Minute)
	w.expect(len(w.started(protocol.KindCompactJob)) == before, "a compaction began with no room for its output")
	w.planner().SetStoreRoom(1 << 30)
	w.until("compaction begins", time.Minute, func() bool { return len(w.started(protocol.KindCompactJob)) > before })
}

func TestSealsThatKeepFailingBackOff(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	before := len(w.started(protocol.KindSealJob))
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob }
	w.delete(0, 10)
	w.run(time.Minute)
	attempts, indexers := len(w.started(protocol.KindSealJob))-before, len(w.planner().indexers.alive)
	w.expect(attempts > 0 && attempts <= indexers*(5+int(time.Minute/maxBackoff)), "%d seal jobs began in a minute", attempts)
	w.fails = nil
	w.untilSealed(2 * maxBackoff)
}
