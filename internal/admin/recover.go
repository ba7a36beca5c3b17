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

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/shardlog"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// recoverTimeout bounds the work on one shard. It outlasts etcd's noticing that a node
	// has died, an election, and the replay of a full log.
	recoverTimeout = 30 * time.Second
	// inspectTimeout is how long a node gets to answer.
	inspectTimeout = 2 * time.Second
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
	// Loss is nil if nothing can be lost, provided that no disk that answered is an old copy.
	Loss *Loss
}

// Loss is what forcing a shard gives up.
type Loss struct {
	// Certain is a time up to which every write is kept.
	Certain hlc.Timestamp
	// Seen is how far some gateway had followed the old log, or Certain if that is later. Between the two,
	// LostRows inserted rows are lost, and KeptDeletes deletes are applied again. Nothing is known of later writes.
	Seen                  hlc.Timestamp
	LostRows, KeptDeletes int
}

// Recover brings back the named shards, or all, if they are waiting for replicas that are gone.
// Without acceptLoss it leaves alone any shard that might lose an acknowledged write.
func (c Client) Recover(ctx context.Context, acceptLoss bool, shards ...string) (recoveries []Recovery, err error) {
	err = c.call(ctx, "recover", recoverRequest{shards, acceptLoss}, &recoveries, nil)
	return recoveries, err
}

func (s *Server) recoverShards(ctx context.Context, request recoverRequest, out reply) error {
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	var jobs []*shardRecovery
	for _, collection := range s.State.Catalog().Collections {
		for i, placed := range collection.Shards {
			if name := collection.ShardName(i); len(request.Shards) == 0 || slices.Contains(request.Shards, name) {
				id := catalog.ShardID{Collection: collection.ID, Index: i}
				jobs = append(jobs, &shardRecovery{Server: s, id: id, name: name, placed: placed.Members, acceptLoss: request.AcceptLoss})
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
				s.Log.Warn("force-recover", "shard", r.Shard, "outcome", r.Outcome, "best", r.Best, "missing", r.Missing, "loss", r.Loss)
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
	acceptLoss bool
}

// assessment is one look at a shard.
type assessment struct {
	shardlog.Plan
	replicas []transport.Addr // those that answered
	force    protocol.Force   // the order to send, if the plan is to force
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
		obstacle  = errors.New("the cluster did not answer in time")
	)
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, inspectEvery) {
		a, err := j.assess(ctx)
		if ordered != nil && a.Best.Epoch == ordered.force.LogEpoch {
			done = ordered.summary.as(Forced)
		}
		previous := candidate
		candidate = nil
		switch {
		case ctx.Err() != nil:
		case err != nil:
			obstacle = err
		case a.Action == shardlog.NoAction:
			return done
		case done.Outcome == Forced:
			obstacle = errors.New("it has not elected a leader yet")
		case a.Action == shardlog.ActionResume:
			obstacle = errors.New("a majority has its logs, but has not elected a leader; check the links between its nodes")
			if len(a.Missing) > 0 {
				askAll[struct{}](ctx, j.Net, a.replicas, protocol.KindResume, protocol.Resume{Shard: j.id, Missing: a.Missing})
				done = a.summary.as(Resumed)
			}
		case previous == nil || !previous.Best.SameLog(a.Best):
			candidate, since = &a, time.Now()
		case time.Since(since) < forceAfter:
			candidate = previous
		case a.summary.Loss != nil && !j.acceptLoss:
			return a.summary.as(NeedsConsent)
		default:
			ordered = &a
			_, err = protocol.Ask[struct{}](ctx, j.Net, a.Best.Addr, protocol.KindForce, a.force)
			if err == nil {
				done = a.summary.as(Forced)
			}
			obstacle = cmp.Or(err, obstacle)
		}
	}
	done.Error = obstacle.Error()
	return done
}

func (r Recovery) as(outcome Outcome) Recovery {
	r.Outcome = outcome
	return r
}

// assess consults the shard's replicas and, if it has no leader, the gateways and the newest view.
// An error says why it would not be safe to act now.
func (j *shardRecovery) assess(ctx context.Context) (a assessment, err error) {
	members := j.Members(ctx)
	// A log changes its members after the catalog does, so any stream node may hold a replica.
	nodes := slices.Concat(j.placed, withRole(members, meta.StreamRole))
	slices.Sort(nodes)
	inspections, failures := askAll[protocol.Inspection](ctx, j.Net, slices.Compact(nodes), protocol.KindInspect, j.id)
	var reports []shardlog.Report
	for _, node := range slices.Sorted(maps.Keys(inspections)) {
		a.replicas, reports = append(a.replicas, node), append(reports, inspections[node].Log)
	}
	a.Plan, err = shardlog.PlanRecovery(reports)
	if err != nil || a.Action == shardlog.NoAction {
		return a, err
	}

	a.summary.Best = nameOf(members, a.Best.Addr)
	for _, node := range a.Missing {
		a.summary.Missing = append(a.summary.Missing, nameOf(members, node))
	}
	for _, node := range slices.Concat(a.Missing, j.placed) {
		cause := failures[node]
		if cause == nil || errors.Is(cause, failure.NotServed) {
			continue
		}
		if slices.ContainsFunc(members, func(m meta.Member) bool { return m.Addr == node && m.Alive }) {
			return a, fmt.Errorf("%s is running and may hold the best log, but cannot be consulted (%w); repair it or stop it", nameOf(members, node), cause)
		}
		if a.Best.Empty() && slices.Contains(j.placed, node) {
			return a, fmt.Errorf("no node that answers holds any of its log, and %s is down; start it, with an empty folder only if its disk is lost", nameOf(members, node))
		}
	}

	newest, err := view.Latest(ctx, j.Store, j.id.Collection)
	if err != nil {
		return a, fmt.Errorf("cannot tell how much is sealed: %w", err)
	}
	best := inspections[a.Best.Addr]
	ask := protocol.AskMirror{Shard: j.id, After: max(best.Certain, newest.Frontier)}
	mirrors, _ := askAll[protocol.Mirror](ctx, j.Net, withRole(members, meta.GatewayRole), protocol.KindMirror, ask)
	var longest protocol.Mirror
	for gateway, mirror := range mirrors {
		if mirror.HasLeader {
			return a, fmt.Errorf("%s still hears a leader that this node cannot reach", nameOf(members, gateway))
		}
		if cmp.Or(cmp.Compare(mirror.LogEpoch, longest.LogEpoch), cmp.Compare(mirror.Newest, longest.Newest)) > 0 {
			longest = mirror
		}
	}
	a.weighLoss(best, newest.Frontier, longest, time.Now())
	a.force.Shard = j.id
	return a, nil
}

// weighLoss compares the best log with what is sealed and with the longest of the gateways' mirrors,
// and fills in the order to force and what it would lose.
func (a *assessment) weighLoss(best protocol.Inspection, sealed hlc.Timestamp, mirror protocol.Mirror, now time.Time) {
	if mirror.LogEpoch < best.Log.Epoch {
		mirror = protocol.Mirror{} // An earlier recovery has already dealt with these writes.
	}
	// The clock orders two recoveries that know nothing of each other, so that the later one prevails.
	epoch := max(uint64(hlc.At(now)), best.Log.Epoch+1, mirror.LogEpoch+1)
	a.force = protocol.Force{Inspected: best.Log, LogEpoch: epoch, After: max(sealed, mirror.Newest)}
	// A committed timestamp that no replica has reached proves that some disk is an old copy.
	if a.Complete && a.force.After <= best.Newest && mirror.LogEpoch <= best.Log.Epoch {
		return
	}
	a.Action, a.Complete = shardlog.ActionForce, false
	if sealed > best.Certain {
		a.force.Sealed = sealed
	}
	loss := &Loss{Certain: max(best.Certain, sealed)}
	loss.Seen = max(loss.Certain, mirror.Newest)
	for _, w := range mirror.Writes {
		if _, held := slices.BinarySearch(best.Unconfirmed, w.Time); !held {
			loss.LostRows += w.Rows
			a.force.Deletes = append(a.force.Deletes, w.Deletes...)
		}
	}
	loss.KeptDeletes = len(a.force.Deletes)
	a.summary.Loss = loss
}

func withRole(members []meta.Member, role string) (nodes []transport.Addr) {
	for _, m := range members {
		if m.Has(role) {
			nodes = append(nodes, m.Addr)
		}
	}
	return nodes
}

func nameOf(members []meta.Member, node transport.Addr) string {
	if i := slices.IndexFunc(members, func(m meta.Member) bool { return m.Addr == node }); i >= 0 {
		return members[i].Name
	}
	return string(node)
}

// askAll makes the same call to several nodes at once, and returns the replies and the errors by node.
func askAll[Reply any](ctx context.Context, net *transport.Network, nodes []transport.Addr, kind transport.Kind, request any) (map[transport.Addr]Reply, map[transport.Addr]error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	var mu sync.Mutex // guards the maps
	replies, failures := map[transport.Addr]Reply{}, map[transport.Addr]error{}
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := protocol.Ask[Reply](ctx, net, node, kind, request)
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
