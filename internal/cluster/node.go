// Package cluster is what every role is given: its node's connections, and that
// node's copy of the newest catalog and views.
//
// Invariant: the copy holds only what the object store has published, whether read
// there or passed on by a meta node, and only moves forward. It may be late, which
// costs time, since whoever is asked about a view checks it.
package cluster

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Node is one role's surroundings.
type Node struct {
	Name    string
	Dir     string // the role's own folder, which may not exist yet
	Net     *transport.Network
	Store   blob.Store
	Meta    *meta.Client
	State   *State
	Log     *slog.Logger
	Metrics prometheus.Registerer
	Panics  *panics.Monitor
	// Disk watches the file system under Dir, and StoreDisk the one under an object store
	// that is a folder. Either may be nil.
	Disk, StoreDisk *disk.Monitor
	// Contact is nil on a node that answers no roll calls.
	Contact *Contact
	// Attempts is shared by the node's roles.
	Attempts *Attempts
}

var membersMethod = protocol.Control[struct{}, []meta.Member](protocol.KindMembers)

// Members is Meta.Members with every node, even on one that does not follow them all.
// If no meta node answers, it returns those that this node knows of.
func (n Node) Members(ctx context.Context) []meta.Member {
	known := n.Meta.Members()
	for _, m := range known {
		if n.State.asker != nil && m.Serves(meta.MetaRole) {
			ctx, cancel := context.WithTimeout(ctx, sharePatience/4)
			all, err := membersMethod.Call(ctx, n.Net, m.Addr, struct{}{})
			if cancel(); err == nil {
				return all
			}
		}
	}
	return known
}

// ServeMembers answers other nodes' calls of Members and BorrowMembers.
func ServeMembers(net *transport.Network, members func() []meta.Member) {
	membersMethod.Serve(net, maxShareCalls, func(context.Context, struct{}) ([]meta.Member, error) { return members(), nil })
}

// BorrowMembers returns the members as some stream node last heard of them, or nil. It is for a node that has not reached etcd.
func (n Node) BorrowMembers(ctx context.Context) []meta.Member {
	const maxAsked = 8
	nodes := logMembers(n.State.Catalog())
	nodes = nodes[:min(len(nodes), maxAsked)]
	ctx, cancel := context.WithTimeout(ctx, sharePatience/4)
	defer cancel()
	lists := make(chan []meta.Member, len(nodes))
	for _, addr := range nodes {
		go func() {
			list, _ := membersMethod.Call(ctx, n.Net, addr, struct{}{}) // A node that fails knows of none.
			lists <- list
		}()
	}
	for range nodes {
		if list := <-lists; len(list) > 0 {
			return list
		}
	}
	return nil
}

// reportTimeout bounds one report of damage.
const reportTimeout = time.Second

// ReportDamage asks the coordinator to replace some files of a collection that this node could
// not read. The report may be lost, so a node repeats it for as long as it meets the damage.
func (n Node) ReportDamage(ctx context.Context, id catalog.ID, files []string) {
	if len(files) == 0 || n.Meta == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if coordinator := n.Meta.Coordinator(); coordinator != "" {
		_, _ = protocol.UpkeepMethod.Call(ctx, n.Net, coordinator, protocol.Upkeep{Collection: id, Damaged: files})
	}
}

// Busy is what the node tells the coordinator of its processors: that they have no time to spare.
func (n Node) Busy() bool { return n.Net.Saturated() && n.State.Catalog().Allows(compat.Audited) }
