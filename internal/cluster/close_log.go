package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A shard whose replicas keep panicking can commit nothing, not even its drop. Closing its log has the same
// three effects. A majority stops for good, so no write commits. Its leases run out, so no gateway answers.
// And the replica with the best log, which has every committed write, stores the last deletes from its files.
const (
	// askBrokenEvery is how long a fence goes on before the replicas are asked why, and how long they get to answer.
	askBrokenEvery = time.Second
	// leasesEndAfter allows for clocks that run at different rates.
	leasesEndAfter = protocol.Lease + protocol.Lease/5
	// readLogTimeout is ample for reading a full log, and for storing its deletes.
	readLogTimeout = 12 * time.Second
)

// fenceUnlessBroken is fenceShard, except that it gives up, with no error, on finding that the shard's log must be closed.
func (n Node) fenceUnlessBroken(ctx context.Context, def *catalog.Collection, index int) (broken bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		for !broken && wait.Sleep(ctx, askBrokenEvery) == nil {
			broken = n.isBroken(ctx, def, index)
		}
	})
	err = n.fenceShard(ctx, def, index)
	cancel()
	watcher.Wait()
	if err != nil && broken {
		return true, nil
	}
	return false, err
}

// isBroken reports whether some replica of a shard keeps panicking, and enough of them answer to close its log.
func (n Node) isBroken(ctx context.Context, def *catalog.Collection, index int) bool {
	if !n.State.Catalog().Allows(compat.Attributed) {
		return false
	}
	id, members := catalog.ShardID{Collection: def.ID, Index: index}, def.Shards[index].Members
	answers, _ := askReplicas(ctx, n, askBrokenEvery, id, members, protocol.BrokenMethod) // One that fails does not count.
	return len(answers) > len(members)/2 && slices.Contains(answers, true)
}

// closeLog ends a shard of a collection that is being dropped, without running its replicas.
func (n Node) closeLog(ctx context.Context, def *catalog.Collection, index int) error {
	id := catalog.ShardID{Collection: def.ID, Index: index}
	nodes, err := n.logHolders(ctx, id, def.Shards[index])
	if err != nil {
		return err
	}
	reports, unanswered := askReplicas(ctx, n, readLogTimeout, id, nodes, protocol.CloseLogMethod)
	closed := time.Now()
	plan, err := raftlog.PlanRecovery(reports)
	if err == nil && plan.Action != raftlog.ActionResume {
		err = errors.New("no majority of its replicas has answered with its log")
	}
	if err == nil {
		record, cancel := context.WithTimeout(ctx, readLogTimeout)
		defer cancel()
		_, err = protocol.RecordClosedMethod.Call(record, n.Net, plan.Best.Addr, id)
	}
	if err != nil {
		return failure.Unavailable.Errorf("shard %s keeps panicking, and its log cannot be closed: %v", def.ShardName(index), errors.Join(err, unanswered))
	}
	return wait.Sleep(ctx, leasesEndAfter-time.Since(closed))
}

// logHolders returns the nodes that may have a shard's log. One that commits nothing cannot follow the catalog to new members.
func (n Node) logHolders(ctx context.Context, id catalog.ShardID, placed catalog.Shard) ([]transport.Addr, error) {
	record, err := raftlog.ReadRecord(ctx, n.Store, id.LogName())
	if err != nil {
		return nil, failure.Unavailable.Errorf("cannot read the record of a log's members: %v", err)
	}
	nodes := slices.Clone(placed.Members)
	for _, m := range record.Members {
		nodes = append(nodes, m.Addr)
	}
	if len(record.Members) == 0 {
		nodes = append(nodes, placed.Founders...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// askReplicas calls all of a shard's replicas at once. It returns the answers, and why the others gave none.
func askReplicas[Reply any](ctx context.Context, n Node, timeout time.Duration, id catalog.ShardID, nodes []transport.Addr, method protocol.Method[catalog.ShardID, Reply]) (answers []Reply, failures error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex // guards the results
	var calls sync.WaitGroup
	for _, addr := range nodes {
		calls.Go(func() {
			answer, err := method.Call(ctx, n.Net, addr, id)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers = append(answers, answer)
			}
			failures = errors.Join(failures, err)
		})
	}
	calls.Wait()
	return answers, failures
}
