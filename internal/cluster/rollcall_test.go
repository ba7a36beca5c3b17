package cluster

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestRollCallFindsOnlyTheNodesThatAnswerIt(t *testing.T) {
	store := blob.NewMemory()
	first, second := meta.Member{Name: "first", Addr: "[::1]:1", Alive: true}, meta.Member{Name: "second", Addr: "b:2", Alive: true}
	for _, running := range []meta.Member{first, second} {
		present, err := callRoll(t.Context(), store, func() error {
			answered := answerRollCalls(t.Context(), store, running, nil)
			answerRollCalls(t.Context(), store, running, answered)
			return nil
		})
		if err != nil || len(present) != 1 || present[0].Addr != running.Addr || !present[0].Alive {
			t.Errorf("got %v, %v; want %v alone", present, err, running)
		}
	}
	if left, err := store.List(t.Context(), "roll-calls/"); err != nil || len(left) > 0 {
		t.Errorf("it left %v, %v", left, err)
	}
}
