package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A majority of the replicas has answered, and the best log ends at time 20.
func TestLossIsWeighedAgainstWhatOthersHaveSeen(t *testing.T) {
	best := protocol.Inspection{Log: raftlog.Report{Epoch: 1}, Certain: 10, Newest: 20, Unconfirmed: []hlc.Timestamp{15}}
	held := protocol.MirroredWrite{Time: 15, Rows: 1, Deletes: []schema.Key{{Int: 1}}}
	lost := protocol.MirroredWrite{Time: 25, Rows: 3, Deletes: []schema.Key{{Int: 2}}}
	for name, c := range map[string]struct {
		sealed  hlc.Timestamp
		mirror  protocol.Mirror
		loss    *Loss
		deletes []schema.Key
	}{
		"nobody has seen more":                        {sealed: 5, mirror: protocol.Mirror{LogEpoch: 1, Newest: 20, Writes: []protocol.MirroredWrite{held}}},
		"a mirror of an earlier epoch proves nothing": {mirror: protocol.Mirror{Newest: 30, Writes: []protocol.MirroredWrite{lost}}},
		"the sealed rows prove that a disk is old":    {sealed: 30, loss: &Loss{Certain: 30, Seen: 30}},
		"a gateway proves that a disk is old": {
			mirror: protocol.Mirror{LogEpoch: 1, Newest: 30, Writes: []protocol.MirroredWrite{held, lost}},
			loss:   &Loss{Certain: 10, Seen: 30, LostRows: 3, KeptDeletes: 1}, deletes: lost.Deletes,
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := assessment{Plan: raftlog.Plan{Action: raftlog.ActionResume, Complete: true}}
			a.weighLoss(best, c.sealed, c.mirror, time.Unix(0, 0))
			if a.force.LogEpoch <= best.Log.Epoch || !slices.Equal(a.force.Deletes, c.deletes) {
				t.Errorf("the order is %+v", a.force)
			}
			got := a.summary.Loss
			if c.loss == nil {
				if got != nil || a.Action != raftlog.ActionResume {
					t.Errorf("got action %d and loss %+v, want to resume with no loss", a.Action, got)
				}
			} else if got == nil || *got != *c.loss || a.Action != raftlog.ActionForce || a.force.After < c.loss.Seen {
				t.Errorf("got action %d, loss %+v and order %+v, want to force with loss %+v", a.Action, got, a.force, c.loss)
			}
		})
	}
}
