package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// importTaskTimeout ends a task on a node that is alive but stuck. It doubles each time that a task reaches it.
const importTaskTimeout = 2 * time.Minute

// importPercents has the progress at the start and the end of each stage. The rest is the loading of the regions.
var importPercents = map[protocol.ImportStage][2]int{
	protocol.ImportInspect: {0, 1}, protocol.ImportScan: {1, 25}, protocol.ImportDedupe: {25, 29}, protocol.ImportGroup: {29, 30},
	protocol.ImportSample: {30, 35}, protocol.ImportTrain: {35, 50}, protocol.ImportRoute: {50, 75}, protocol.ImportBuild: {75, 85},
}

// runningTask is an attempt at one of a stage's tasks.
type runningTask struct {
	index int
	node  transport.Addr
	// process is the node's, as the attempt began.
	process process
	cancel  context.CancelFunc

	// These are set when it ends.
	result   protocol.ImportResult
	err      error
	timedOut bool
}

// indexNodes returns how many tasks each index node takes at once. Drained nodes are used only if there is no other.
func (b *importBuild) indexNodes() map[transport.Addr]int {
	slots, drained := map[transport.Addr]int{}, map[transport.Addr]int{}
	for _, m := range b.node.Meta.Members() {
		switch {
		case !m.Serves(meta.IndexRole):
		case b.node.State.Catalog().Drains(m.Addr):
			drained[m.Addr] = protocol.ImportSlots(m.Cores)
		default:
			slots[m.Addr] = protocol.ImportSlots(m.Cores)
		}
	}
	if len(slots) == 0 {
		return drained
	}
	return slots
}

// stage runs n tasks on the index nodes. It repeats any that fails, unless its input is at fault, or may be; see taskLosses.
func (b *importBuild) stage(ctx context.Context, stage protocol.ImportStage, n int, task func(int) protocol.ImportTask) (none protocol.ImportResult, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	results, timeouts, waiting := make([]protocol.ImportResult, n), make([]int, n), make([]int, n)
	for i := range waiting {
		waiting[i] = i
	}
	var running []*runningTask
	losses := map[int]*taskLosses{}
	var sinceSuccess stageLosses
	restUntil := map[transport.Addr]time.Time{}
	ended := make(chan *runningTask, n)
	for len(waiting)+len(running) > 0 {
		members := b.node.Meta.Members()
		ready, err := readyTasks(waiting, losses, members)
		if err != nil {
			return none, err
		}
		slots := b.indexNodes()
		most, err := sinceSuccess.mayStart(len(ready), len(running), len(slots), members, time.Now())
		if err != nil {
			return none, err
		}
		for j, node := range freeSlots(slots, running, restUntil, most) {
			i, at := ready[j], slices.Index(waiting, ready[j])
			request := task(i)
			request.Stage = stage
			t := &runningTask{index: i, node: node, process: processAt(members, node)}
			b.start(ctx, t, request, importTaskTimeout<<timeouts[i], ended)
			waiting, running = slices.Delete(waiting, at, at+1), append(running, t)
		}
		var t *runningTask
		select {
		case t = <-ended:
		case <-time.After(importPoll):
			continue
		case <-ctx.Done():
			return none, ctx.Err()
		}
		running = slices.DeleteFunc(running, func(other *runningTask) bool { return other == t })
		if t.err == nil {
			results[t.index], sinceSuccess = t.result, stageLosses{}
			b.noteDone(stage, n-len(waiting)-len(running), n)
			continue
		}
		code := failure.CodeOf(t.err)
		if code == failure.Invalid || code == failure.NotFound {
			return none, t.err
		}
		if code != failure.Overloaded {
			b.noteObstacle(fmt.Errorf("stage %s on %s: %w", stage, t.node, t.err))
		}
		place := len(waiting)
		if file := task(t.index).Split.File.Name; file != "" && hungUp(t.err) && !b.node.State.Catalog().Drains(t.node) {
			losses[t.index] = cmp.Or(losses[t.index], &taskLosses{input: "the same part of " + file})
			losses[t.index].add(t.process, time.Now())
			sinceSuccess.input = file + " or another file of the job"
			sinceSuccess.add(t.process, time.Now())
			place = 0 // Otherwise every other bad part would end a process before this one counted its second.
		}
		if t.timedOut {
			timeouts[t.index]++
		}
		waiting, restUntil[t.node] = slices.Insert(waiting, place, t.index), time.Now().Add(retryPause)
	}
	b.log.Info("finished a stage of a bulk import", "job", b.id, "stage", stage, "tasks", n, "ms", time.Since(began).Milliseconds())
	return combine(results), nil
}

// readyTasks returns those of the waiting tasks that are not waiting for nodes which they have lost.
func readyTasks(waiting []int, losses map[int]*taskLosses, members []meta.Member) (ready []int, _ error) {
	for _, i := range waiting {
		if lost := losses[i]; lost != nil {
			mayRetry, err := lost.mayRetry(members, time.Now())
			if err != nil {
				return nil, err
			}
			if !mayRetry {
				continue
			}
		}
		ready = append(ready, i)
	}
	return ready, nil
}

// freeSlots returns a node for each of up to n more tasks, the idlest first. It also cancels the tasks of nodes that have gone.
func freeSlots(slots map[transport.Addr]int, running []*runningTask, restUntil map[transport.Addr]time.Time, n int) (nodes []transport.Addr) {
	for _, t := range running {
		if _, alive := slots[t.node]; alive {
			slots[t.node]--
		} else {
			t.cancel()
		}
	}
	for now := time.Now(); len(nodes) < n; {
		var idlest transport.Addr
		for node, free := range slots {
			if free > slots[idlest] && !now.Before(restUntil[node]) {
				idlest = node
			}
		}
		if idlest == "" {
			break
		}
		slots[idlest]--
		nodes = append(nodes, idlest)
	}
	return nodes
}

// start sends a request under file names of its own, and passes t to ended when it has an outcome.
func (b *importBuild) start(ctx context.Context, t *runningTask, request protocol.ImportTask, timeout time.Duration, ended chan<- *runningTask) {
	request.Job = b.job
	request.Prefix = fmt.Sprintf("%s%s%s-%016x", b.job.Prefix, b.fileTag(), request.Stage, rand.Uint64())
	ctx, t.cancel = context.WithTimeout(ctx, timeout)
	go func() {
		defer t.cancel()
		t.result, t.err = protocol.ImportTaskMethod.Call(ctx, b.node.Net, t.node, request)
		t.timedOut = ctx.Err() == context.DeadlineExceeded
		ended <- t
	}()
}

func (b *importBuild) noteDone(stage protocol.ImportStage, done, of int) {
	span := importPercents[stage]
	b.progress.Percent, b.progress.Obstacle = span[0]+(span[1]-span[0])*done/of, ""
	b.report()
}
