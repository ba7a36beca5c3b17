package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A majority of replicas goes on without the store, so nothing stops one that is only cut off. A replica is therefore
// given up only on proof that it is not running: its port is closed, the node at its address has no log of the shard,
// or the operator states that its machine is destroyed. journal/log/force-needs-proof.md has the argument.

// absence is what is known of the replicas that a forced recovery would give up. It omits those whose absence is proved.
type absence struct {
	silent    []string // the names of nodes that may still be running
	destroyed []string // the same, but the operator says otherwise
	returned  []string // the names of nodes that report a log which the plan does not allow for
}

// probe finds out what has become of the nodes that may hold a log, and gave no report. It passes the latest
// record to those that did, so that they cannot form a majority with the others either.
func (j *shardRecovery) probe(ctx context.Context, a assessment, record raftlog.Record) (found absence) {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.holders, a.Missing, a.replicas))))
	inspections, failures := askAll(ctx, j.Net, inspectTimeout, nodes, protocol.InspectMethod, protocol.AskInspection{ShardID: j.id, Record: record})

	dialling, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	gone := make([]bool, len(nodes))
	var dials sync.WaitGroup
	for i, node := range nodes {
		if failures[node] != nil {
			dials.Go(func() {
				gone[i] = errors.Is(failures[node], failure.NotServed) || transport.PortIsClosed(dialling, node)
			})
		}
	}
	dials.Wait()

	members := j.nodes.members(ctx)
	for i, node := range nodes {
		name := nameOf(members, node)
		switch {
		case gone[i]:
		case failures[node] == nil && slices.ContainsFunc(a.reports, inspections[node].Log.SameLog):
		case failures[node] == nil:
			found.returned = append(found.returned, name)
		case slices.Contains(j.destroyed, name) || slices.Contains(j.destroyed, string(node)):
			found.destroyed = append(found.destroyed, name)
		default:
			found.silent = append(found.silent, name)
		}
	}
	return found
}

// err is nil if the replicas may be given up.
func (found absence) err() error {
	if len(found.returned) > 0 {
		return fmt.Errorf("%s has come back", strings.Join(found.returned, ", "))
	}
	if len(found.silent) > 0 {
		return fmt.Errorf("no answer came from %s, and a silent node may still be taking writes. Stop each, or start an empty node at its address. "+
			"If their machines are destroyed, add --destroyed %s", strings.Join(found.silent, ", "), strings.Join(found.silent, " --destroyed "))
	}
	return nil
}

// recordDestroyed keeps the operator's statement beside the shard's records, for whoever later asks why writes were given up.
func (j *shardRecovery) recordDestroyed(ctx context.Context, epoch uint64, names []string) error {
	if len(names) == 0 {
		return nil
	}
	statement, err := json.Marshal(map[string]any{"shard": j.name, "time": time.Now().UTC(), "destroyed": names})
	if err != nil {
		return err
	}
	return j.Store.Put(ctx, fmt.Sprintf("logs/%s/destroyed/%020d.json", j.id.LogName(), epoch), statement)
}
