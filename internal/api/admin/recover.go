package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// recoverTimeout bounds the work on one shard. It outlasts etcd's noticing that a node
	// has died, a roll call, an election, and the replay of a full log.
	recoverTimeout = 52 * time.Second
	// inspectTimeout is how long a replica gets to answer.
	inspectTimeout = 2 * time.Second
	// mirrorTimeout is how long a gateway gets. Its answer may list millions of deleted keys.
	mirrorTimeout = 15 * time.Second
	// inspectEvery is the pause between looks at a shard.
	inspectEvery = 200 * time.Millisecond
	// forceAfter is how long a shard must have been leaderless and unchanged before it is forced. By then
	// the old log's leases have ended, including any that the surviving replica never heard of.
	forceAfter = protocol.Lease + 300*time.Millisecond
	// shardsAtOnce is below the number of calls of one kind that a node serves at once.
	shardsAtOnce = 128
)

type recoverRequest struct {
	Shards     []string
	AcceptLoss bool
	Destroyed  []string
}

// Outcome is what Recover did about a shard.
type Outcome string

// The outcomes.
const (
	Untouched    Outcome = ""              // it was working, or Recovery.Error says why nothing could be done
	Resumed      Outcome = "resumed"       // a majority went on without the missing replicas
	Forced       Outcome = "forced"        // the best replica went on alone
	NeedsConsent Outcome = "needs consent" // forcing it may lose writes, so nothing was done
)

// Recovery says what Recover did about one shard, or would do.
type Recovery struct {
	Shard   string
	Outcome Outcome
	// Error, unless it is empty, says why the shard still has no leader.
	Error string
	// Best names the node with the best log, and Missing those whose replicas did not answer.
	Best    string
	Missing []string
	// Silent names the nodes that may hold a log and may still be running, so that the shard cannot be forced yet.
	// Destroyed names those that were given up on the operator's word.
	Silent, Destroyed []string
	// SilentGateways names the gateways that seem to have stopped. Loss does not count what only they saw.
	SilentGateways []string
	// Loss is nil if nothing can be lost, provided that no disk that answered is an old copy.
	Loss *Loss
}

// Loss is what forcing a shard gives up.
type Loss struct {
	// Certain is a time up to which every write is kept.
	Certain hlc.Timestamp
	// Seen is how far some gateway had followed the old log, or Certain if that is later. Between the two,
	// LostRows inserted rows are lost, and KeptDeletes deletes are applied again, with their bans. Nothing is known of later writes.
	Seen                  hlc.Timestamp
	LostRows, KeptDeletes int
	// EarlierForce means that the shard was once forced to go on without this log, and that the log which
	// took its place cannot be reached.
	EarlierForce bool
}

// Recover brings back the named shards, or all, if they are waiting for replicas that are gone.
// Without acceptLoss it leaves alone any shard that might lose an acknowledged write. With it, a replica
// that is merely silent is given up only if destroyed has its node's name or address.
func (c Client) Recover(ctx context.Context, acceptLoss bool, destroyed []string, shards ...string) (recoveries []Recovery, err error) {
	err = c.call(ctx, "recover", recoverRequest{shards, acceptLoss, destroyed}, &recoveries, nil)
	return recoveries, err
}

func (s *Server) recoverShards(ctx context.Context, request recoverRequest, out reply) error {
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	var jobs []*shardRecovery
	nodes, forces := &liveness{Node: s.Node}, &forceRecorder{state: s.State}
	for _, collection := range s.State.Catalog().Collections {
		fence := new(viewFence)
		for i, placed := range collection.Shards {
			if name := collection.ShardName(i); len(request.Shards) == 0 || slices.Contains(request.Shards, name) {
				id := catalog.ShardID{Collection: collection.ID, Index: i}
				jobs = append(jobs, &shardRecovery{Server: s, id: id, name: name, placed: placed.Members, nodes: nodes, forces: forces,
					fence: fence, acceptLoss: request.AcceptLoss, destroyed: request.Destroyed})
			}
		}
	}
	for _, name := range request.Shards {
		if !slices.ContainsFunc(jobs, func(j *shardRecovery) bool { return j.name == name }) {
			return failure.NotFound.Errorf("there is no shard %q; their names have the form collection/0", name)
		}
	}
	recoveries := make([]Recovery, len(jobs))
	var running errgroup.Group
	running.SetLimit(shardsAtOnce)
	for i, job := range jobs {
		running.Go(func() error {
			r := job.run(ctx)
			r.Shard = job.name
			if r.Outcome != Untouched { // The operator's connection may break before the reply.
				s.Log.Warn("force-recover", "shard", r.Shard, "outcome", r.Outcome, "best", r.Best, "missing", r.Missing, "destroyed", r.Destroyed, "loss", r.Loss)
			}
			recoveries[i] = r
			return nil
		})
	}
	return errors.Join(running.Wait(), out.answer(recoveries))
}

// shardRecovery is the work on one shard.
type shardRecovery struct {
	*Server
	id         catalog.ShardID
	name       string
	placed     []transport.Addr // the catalog's members
	holders    []transport.Addr // every member that the catalog or the record has named meanwhile
	nodes      *liveness
	forces     *forceRecorder
	fence      *viewFence
	acceptLoss bool
	destroyed  []string
}

// assessment is one look at a shard.
type assessment struct {
	raftlog.Plan
	replicas []transport.Addr // those that answered
	reports  []raftlog.Report // theirs
	force    protocol.Force   // the order to send, if the plan is to force
	kept     hlc.Timestamp    // see catalog.Force
	sealed   hlc.Timestamp    // the frontier of the newest view
	summary  Recovery
}

// run looks at the shard and acts on what it sees, over and over, until the shard works or it is clear that it cannot.
func (j *shardRecovery) run(ctx context.Context) Recovery {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	var (
		done      Recovery    // what has been done so far
		ordered   *assessment // behind the last Force that was sent, whose reply may have been lost
		candidate *assessment // the first of an unbroken run of assessments that would force the same log
		since     time.Time   // when that was made
		refused   bool        // the last look for proof found none
		obstacle  = errors.New("the cluster did not answer in time")
	)
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, inspectEvery) {
		a, err := j.assess(ctx, done.Outcome == Untouched)
		if ordered != nil && a.Best.Epoch == ordered.force.LogEpoch {
			done = ordered.summary.as(Forced)
		}
		if ordered != nil && a.Best.Record.Epoch == ordered.force.LogEpoch && a.summary.Loss != nil {
			// This command recorded that epoch itself, and it never began.
			a.summary.Loss.EarlierForce = ordered.summary.Loss != nil && ordered.summary.Loss.EarlierForce
		}
		previous := candidate
		candidate = nil
		switch {
		case ctx.Err() != nil:
		case j.State.Catalog().Dropped(j.id.Collection):
			return done
		case err != nil:
			obstacle = err
		case a.Action == raftlog.NoAction:
			return done
		case done.Outcome == Forced:
			obstacle = errors.New("it has not elected a leader yet")
		case a.Action == raftlog.ActionResume:
			obstacle = errors.New("a majority has its logs, but has not elected a leader; check the links between its nodes")
			if len(a.Missing) > 0 {
				askAll(ctx, j.Net, inspectTimeout, a.replicas, protocol.ResumeMethod, protocol.Resume{Shard: j.id, Missing: a.Missing})
				done = a.summary.as(Resumed)
			}
		case previous == nil || !previous.Best.SameLog(a.Best):
			candidate, since = &a, time.Now()
		case time.Since(since) < forceAfter:
			candidate = previous
		default:
			var absent absence
			if !a.Complete {
				absent = j.probe(ctx, a, a.Best.Record)
			}
			a.summary.Silent, a.summary.Destroyed = absent.silent, absent.destroyed
			if a.summary.Loss != nil && !j.acceptLoss {
				return a.summary.as(NeedsConsent)
			}
			err = absent.err()
			// A node that is restarting is silent for a moment. And once the old log is fenced, giving up would leave the shard stalled.
			if len(absent.silent) > 0 && ordered == nil && refused {
				done.Silent, done.Error = absent.silent, err.Error()
				return done
			}
			refused = err != nil
			if refused {
				obstacle, candidate = err, previous
				continue
			}
			if !slices.ContainsFunc(j.placed, func(node transport.Addr) bool { return slices.Contains(a.replicas, node) }) {
				obstacle = cmp.Or(j.place(ctx, a.Best.Addr), obstacle)
				continue
			}
			ordered = &a
			err = j.force(ctx, a)
			if err == nil {
				done = a.summary.as(Forced)
			}
			obstacle = cmp.Or(err, obstacle)
		}
	}
	done.Error = obstacle.Error()
	if ordered != nil && done.Outcome != Forced {
		done.Error = "its old log may have been fenced, so run this command again even if the missing nodes return; " + done.Error
	}
	return done
}

// place gives the shard to a node in the catalog, in place of one that is gone. It is for a shard none
// of whose listed nodes answers, since gateways look for a leader only through those.
func (j *shardRecovery) place(ctx context.Context, node transport.Addr) error {
	replacement := planner.Replacement{Shard: j.id, Old: j.placed[0], New: node}
	return j.State.Update(ctx, func(c *catalog.Catalog) error {
		replacement.Apply(c)
		return nil
	})
}

// force records a new epoch, which fences every older log even if the best replica is lost a moment later, and then orders it.
// It also records the interval whose deletes are given up, so that a restore can warn of it.
func (j *shardRecovery) force(ctx context.Context, a assessment) error {
	if a.summary.Loss != nil {
		if err := j.fenceViews(ctx, a); err != nil {
			return err
		}
	}
	err := j.recordDestroyed(ctx, a.force.LogEpoch, a.summary.Destroyed)
	if err == nil {
		err = raftlog.RecordForce(ctx, j.Store, j.id.LogName(), a.force.LogEpoch, a.Best.Member)
	}
	if err != nil {
		return fmt.Errorf("cannot record the recovery in the object store: %w", err)
	}
	// A node that starts from now on reads the new record first. One that started since the last proof has not seen it.
	if !a.Complete {
		err = j.probe(ctx, a, raftlog.ForceRecord(a.force.LogEpoch, a.Best.Member)).err()
		if err != nil {
			return err
		}
	}
	if loss := a.summary.Loss; loss != nil {
		lost := takedown.Interval{After: loss.Seen, Through: max(loss.Seen+1, hlc.At(time.Now()))}
		if err := takedown.NewRecord(j.Store, uint64(j.id.Collection)).AddLost(blob.UsingReserve(ctx), lost); err != nil {
			return fmt.Errorf("cannot record the loss in the object store: %w", err)
		}
		// A lost write that stayed on record would make a restore take its own row for a client's, and spare it a takedown.
		if err := takedown.NewWriteRecord(j.Store, uint64(j.id.Collection)).DiscardAfter(ctx, j.id.Index, loss.Certain); err != nil {
			return fmt.Errorf("cannot remove the lost writes from the record in the object store: %w", err)
		}
	}
	if a.summary.Loss != nil && j.State.Catalog().Allows(compat.Stamped) {
		a.force.Epoch, err = j.forces.record(ctx, j.id, a.kept)
		if err != nil {
			return fmt.Errorf("cannot record the recovery in the catalog: %w", err)
		}
	}
	_, err = protocol.ForceMethod.Call(ctx, j.Net, a.Best.Addr, a.force)
	return err
}

func (r Recovery) as(outcome Outcome) Recovery {
	r.Outcome = outcome
	return r
}

// assess consults the shard's replicas and, if it has no leader, the gateways and the newest view. In that
// case it first finds out which nodes are running, if callRoll is set. An error says why it would not be safe to act now.
func (j *shardRecovery) assess(ctx context.Context, callRoll bool) (a assessment, err error) {
	members := j.nodes.members(ctx)
	inspections, failures, err := j.inspect(ctx, members)
	if err != nil {
		return a, err
	}
	// Of equal logs the first is chosen, so the catalog's members go first.
	for _, node := range slices.Concat(j.placed, slices.Sorted(maps.Keys(inspections))) {
		if _, answered := inspections[node]; answered && !slices.Contains(a.replicas, node) {
			a.replicas = append(a.replicas, node)
		}
	}
	for _, node := range a.replicas {
		a.reports = append(a.reports, inspections[node].Log)
	}
	a.Plan, err = raftlog.PlanRecovery(a.reports)
	if err == nil && a.Action == raftlog.NoAction {
		return a, nil
	}
	if callRoll {
		if err := j.nodes.callRoll(ctx); err != nil {
			return a, fmt.Errorf("cannot find out which nodes are running: %w", err)
		}
		return j.assess(ctx, false)
	}
	if len(a.reports) == 0 {
		a.Plan, err = j.planAfresh(members, failures)
	}
	if err != nil {
		return a, err
	}

	a.summary.Best = nameOf(members, a.Best.Addr)
	for _, node := range a.Missing {
		a.summary.Missing = append(a.summary.Missing, nameOf(members, node))
	}
	suspects := slices.Concat(a.Missing, j.placed)
	if a.Action == raftlog.ActionForce { // The best log may be too old to name every node that holds a better one.
		suspects = slices.Sorted(maps.Keys(failures))
	}
	if err := checkConsulted(suspects, members, failures); err != nil {
		return a, err
	}

	newest, err := view.Latest(ctx, j.Store, j.id.Collection)
	if err != nil {
		return a, fmt.Errorf("cannot tell how much is sealed: %w", err)
	}
	best := inspections[a.Best.Addr]
	longest, silent, err := j.longestMirror(ctx, members, max(best.Certain, newest.Frontier))
	if err != nil {
		return a, err
	}
	a.weighLoss(best, newest.Frontier, longest, time.Now())
	a.force.Shard, a.sealed, a.summary.SilentGateways = j.id, newest.Frontier, silent
	return a, nil
}

// checkConsulted fails if one of the nodes is running, may have a log of the shard, and has not described it.
func checkConsulted(nodes []transport.Addr, members []meta.Member, failures map[transport.Addr]error) error {
	for _, node := range nodes {
		if cause := failures[node]; cause != nil && !errors.Is(cause, failure.NotServed) && isAlive(members, node) {
			return fmt.Errorf("%s is running and may hold the best log, but cannot be consulted (%w); repair it or stop it", nameOf(members, node), cause)
		}
	}
	return nil
}

// inspect asks every stream node about the shard, because a log changes its members after the catalog does.
func (j *shardRecovery) inspect(ctx context.Context, members []meta.Member) (map[transport.Addr]protocol.Inspection, map[transport.Addr]error, error) {
	collection := j.State.Catalog().Get(j.id.Collection)
	if collection == nil {
		return nil, nil, errors.New("its collection has been dropped")
	}
	j.placed = collection.Shards[j.id.Index].Members
	record, err := raftlog.ReadRecord(ctx, j.Store, j.id.LogName())
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the record of its members: %w", err)
	}
	j.holders = append(j.holders, j.placed...)
	for _, m := range record.Members {
		j.holders = append(j.holders, m.Addr)
	}
	slices.Sort(j.holders)
	j.holders = slices.Compact(j.holders)
	nodes := slices.Concat(j.holders, withRole(members, meta.StreamRole))
	slices.Sort(nodes)
	ask := protocol.AskInspection{ShardID: j.id, Record: record}
	inspections, failures := askAll(ctx, j.Net, inspectTimeout, slices.Compact(nodes), protocol.InspectMethod, ask)
	return inspections, failures, nil
}

// planAfresh plans for a shard that has no replica left. It is to start again from an empty log, on a node that has none.
func (j *shardRecovery) planAfresh(members []meta.Member, failures map[transport.Addr]error) (raftlog.Plan, error) {
	if err := checkConsulted(j.placed, members, failures); err != nil {
		return raftlog.Plan{}, err
	}
	c := j.State.Catalog()
	var spares []transport.Addr
	for _, node := range withRole(members, meta.StreamRole) {
		if !errors.Is(failures[node], failure.NotServed) {
			continue
		}
		if slices.Contains(j.placed, node) {
			return raftlog.Plan{}, fmt.Errorf("%s has yet to start its replica", nameOf(members, node))
		}
		if !c.Drains(node) && !c.DiskFailed(node) {
			spares = append(spares, node)
		}
	}
	if len(spares) == 0 {
		return raftlog.Plan{}, errors.New("no replica answers, and no other stream node can take the shard; start one")
	}
	slices.Sort(spares)
	host := spares[(int(j.id.Collection)+j.id.Index)%len(spares)]
	return raftlog.Plan{Action: raftlog.ActionForce, Best: raftlog.Report{Member: raftlog.Member{Addr: host}}, Missing: j.placed}, nil
}

// longestMirror returns what the read replica that has followed the shard furthest saw after some time, and the names of the
// gateways that have stopped. One that is running must answer, since it may be the only one to know of a takedown.
func (j *shardRecovery) longestMirror(ctx context.Context, members []meta.Member, after hlc.Timestamp) (longest protocol.Mirror, silent []string, err error) {
	ask := protocol.AskMirror{Shard: j.id, After: after}
	gateways := withRole(members, meta.GatewayRole)
	// Any stream node may have been running a read replica, but only those that now should must answer.
	asked := slices.Compact(slices.Sorted(slices.Values(slices.Concat(gateways, withRole(members, meta.StreamRole)))))
	asked = slices.DeleteFunc(asked, func(node transport.Addr) bool { return !slices.Contains(gateways, node) && !isAlive(members, node) })
	mirrors, failures := askAll(ctx, j.Net, mirrorTimeout, asked, protocol.MirrorMethod, ask)
	answered := slices.DeleteFunc(slices.Clone(gateways), func(node transport.Addr) bool { return failures[node] != nil })
	forwarded, moreFailures := askAll(ctx, j.Net, mirrorTimeout, answered, protocol.ForwardedDeletesMethod, ask)
	maps.Copy(failures, moreFailures)
	hosts := j.ReadReplicas().Hosts
	for _, gateway := range asked {
		switch mirror, name := mirrors[gateway], nameOf(members, gateway); {
		case failures[gateway] != nil && !slices.Contains(gateways, gateway) && !slices.Contains(hosts, gateway):
		case failures[gateway] != nil && isAlive(members, gateway):
			return longest, nil, fmt.Errorf("%s is running and may have seen deletes that the log lacks, but cannot be consulted (%w); "+
				"repair it, or stop it to give those up", name, failures[gateway])
		case failures[gateway] != nil:
			silent = append(silent, name)
		case mirror.HasLeader:
			return longest, nil, fmt.Errorf("%s still hears a leader that this node cannot reach", name)
		case cmp.Or(cmp.Compare(mirror.LogEpoch, longest.LogEpoch), cmp.Compare(mirror.Newest, longest.Newest)) > 0:
			longest = mirror
		}
	}
	slices.Sort(silent)
	return addForwarded(longest, slices.Collect(maps.Values(forwarded))), silent, nil
}

// addForwarded adds to a mirror the later deletes that gateways without mirrors have forwarded.
func addForwarded(mirror protocol.Mirror, forwarded []protocol.Mirror) protocol.Mirror {
	for _, record := range forwarded {
		if record.LogEpoch > mirror.LogEpoch {
			mirror = protocol.Mirror{LogEpoch: record.LogEpoch}
		}
	}
	for _, record := range forwarded {
		if record.LogEpoch < mirror.LogEpoch {
			continue
		}
		mirror.Issued = max(mirror.Issued, record.Issued)
		for _, w := range record.Writes {
			if w.Time > mirror.Newest {
				mirror.Writes = append(mirror.Writes, w)
			}
		}
	}
	// A client may have sent one write through two gateways.
	slices.SortStableFunc(mirror.Writes, func(a, b protocol.MirroredWrite) int { return cmp.Compare(a.Time, b.Time) })
	mirror.Writes = slices.CompactFunc(mirror.Writes, func(a, b protocol.MirroredWrite) bool { return a.Time == b.Time && a.Time > mirror.Newest })
	return mirror
}

// weighLoss compares the best log with what is sealed and with the longest of the gateways' mirrors,
// and fills in the order to force and what it would lose.
func (a *assessment) weighLoss(best protocol.Inspection, sealed hlc.Timestamp, mirror protocol.Mirror, now time.Time) {
	if mirror.LogEpoch < best.Log.Epoch {
		mirror = protocol.Mirror{} // An earlier recovery has already dealt with these writes.
	}
	// The clock orders two recoveries that know nothing of each other, so that the later one prevails.
	epoch := max(uint64(hlc.At(now)), best.Log.Epoch+1, best.Log.Record.Epoch+1, mirror.LogEpoch+1)
	a.force = protocol.Force{Inspected: best.Log, LogEpoch: epoch, After: max(sealed, mirror.Newest, mirror.Issued)}
	// A committed timestamp that no replica has reached proves that some disk is an old copy.
	if a.Complete && a.force.After <= best.Newest && mirror.LogEpoch <= best.Log.Epoch {
		return
	}
	a.Action, a.Complete = raftlog.ActionForce, false
	if sealed > best.Certain {
		a.force.Sealed = sealed
	}
	loss := &Loss{Certain: max(best.Certain, sealed), EarlierForce: a.Fenced}
	loss.Seen = max(loss.Certain, mirror.Newest)
	for _, w := range mirror.Writes {
		if _, held := slices.BinarySearch(best.Unconfirmed, w.Time); !held {
			loss.LostRows += w.Rows
			a.force.Deletes = append(a.force.Deletes, w.Deletes...)
			a.force.Bans = append(a.force.Bans, w.Bans...)
		}
	}
	loss.KeptDeletes = len(a.force.Deletes)
	a.summary.Loss, a.kept = loss, max(loss.Seen, best.Newest)
}

func withRole(members []meta.Member, role string) (nodes []transport.Addr) {
	for _, m := range members {
		if m.Has(role) {
			nodes = append(nodes, m.Addr)
		}
	}
	return nodes
}

func isAlive(members []meta.Member, node transport.Addr) bool {
	return slices.ContainsFunc(members, func(m meta.Member) bool { return m.Addr == node && m.Alive })
}

func nameOf(members []meta.Member, node transport.Addr) string {
	if i := slices.IndexFunc(members, func(m meta.Member) bool { return m.Addr == node }); i >= 0 {
		return members[i].Name
	}
	return string(node)
}

// askAll makes the same call to several nodes at once, and returns the replies and the errors by node.
func askAll[Request, Reply any](ctx context.Context, net *transport.Network, timeout time.Duration, nodes []transport.Addr, method protocol.Method[Request, Reply], request Request) (map[transport.Addr]Reply, map[transport.Addr]error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mu sync.Mutex // guards the maps
	replies, failures := map[transport.Addr]Reply{}, map[transport.Addr]error{}
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := method.Call(ctx, net, node, request)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[node] = err
			} else {
				replies[node] = reply
			}
		})
	}
	calls.Wait()
	return replies, failures
}
