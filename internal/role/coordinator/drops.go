package coordinator

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// dropGrace is how long a drop is left to the gateway that began it, which needs well under a second as a rule.
const dropGrace = 2 * time.Second

// undeletedGrace outlasts a passing failure of the store, and the round of deletions after it.
const undeletedGrace = time.Minute

// finishDrop completes the drop of a collection if its gateway does not. It returns when ctx
// ends, which it does once the collection has left the catalog.
func (s *Server) finishDrop(ctx context.Context, id catalog.ID) {
	defer s.stuckDrops.Delete(id)
	for wait.Sleep(ctx, dropGrace) == nil {
		def := s.node.State.Catalog().Get(id) // Its replicas may have been replaced since the last attempt.
		if def == nil {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, storeTimeout)
		err := s.node.FinishDrop(attempt, def)
		cancel()
		if err != nil && ctx.Err() == nil {
			s.node.Log.Warn("cannot finish a drop, and will keep trying", "collection", def.Name, "error", err)
			s.stuckDrops.Store(id, fmt.Sprintf("collection %q is half dropped: %v", def.Name, err))
		}
	}
}

// Problems lists the seals, drops and erasures that this node, as the coordinator, has failed to finish, the query
// nodes that are behind, and what would not survive the loss of a zone.
func (s *Server) Problems() []protocol.Problem {
	problems := healthProblems(s.healths(), time.Now())
	for _, detail := range s.stuckDrops.Range {
		problems = append(problems, protocol.Problem{Kind: "drop_stuck", Detail: detail.(string)})
	}
	problems = append(problems, s.unswept.Load().problems("a dropped collection", time.Now())...)
	problems = append(problems, s.unerased.Load().problems("a restored collection", time.Now())...)
	s.mu.Lock()
	for _, d := range s.drivers {
		problems = append(problems, d.erasureProblems(time.Now())...)
	}
	s.mu.Unlock()
	for _, risk := range s.zoneRisks() {
		problems = append(problems, protocol.Problem{Kind: "zone_risk", Detail: risk.Detail})
	}
	return problems
}

// erasureProblems reports that old files have kept failing to be found, or to be deleted.
func (d *driver) erasureProblems(now time.Time) []protocol.Problem {
	return d.undeleted.Load().problems(fmt.Sprintf("collection %q", d.collection.Name), now)
}

// problems reports u, which may be nil, once it has lasted. The owner is whoever had the file.
func (u *undeleted) problems(owner string, now time.Time) []protocol.Problem {
	if u == nil || now.Sub(u.since) <= undeletedGrace {
		return nil
	}
	return []protocol.Problem{{Kind: "erasure_stuck", Detail: fmt.Sprintf("%s: %v", owner, u.err)}}
}
