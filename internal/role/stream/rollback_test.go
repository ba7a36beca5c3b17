package stream

import (
	"log/slog"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

type unheard struct{}

func (unheard) Announce(string, uint64)                       {}
func (unheard) Notices() (map[string]uint64, <-chan struct{}) { return nil, nil }

func TestALogThatIsTrimmedBeyondTheStoreRefusesInserts(t *testing.T) {
	const floor = 100
	for stored, rolledBack := range map[hlc.Timestamp]bool{floor: false, floor - 1: true} {
		store, log := blob.NewMemory(), slog.New(slog.DiscardHandler)
		s := &Server{Node: cluster.Node{State: cluster.NewState(store, unheard{}, log)}}
		r := &runner{server: s, id: catalog.ShardID{Collection: 1}, shards: 1, log: log, last: report{segment: growing.New(floor)}}
		s.runners.Store(&map[catalog.ShardID]*runner{r.id: r})
		// The node knows only view 0, so its copy is behind the log in both cases.
		first := &view.View{Collection: 1}
		s.State.Published(first)
		if err := view.NewLedger(store, 1).Publish(t.Context(), first, &view.View{Collection: 1, Number: 1, Frontier: stored}); err != nil {
			t.Fatal(err)
		}
		r.checkForRollback(t.Context())
		if problems := s.rollbackProblems(); (len(problems) > 0) != rolledBack || (r.maxBacklog() < 0) != rolledBack {
			t.Errorf("with the store at %d: problems %v, and room for %d bytes", stored, problems, r.maxBacklog())
		}
	}
}
