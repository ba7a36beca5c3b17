package sim

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// fault harms a node, or everything, and returns how to undo that.
type fault struct {
	name string
	do   func(victim *process) (undo func())
}

// outages are the faults of promise 9.
var outages = []fault{{"kill", kill}, {"pause", pause}, {"isolate", isolate}, {"hide", hide}, {"spoil the disk of", spoilDisk}}

var faults = append([]fault{
	{"cut the power of", cutPower},
	{"cut every stream node's power, besides", cutAllPower},
	{"stop", stopCleanly},
	{"cut some links of", cutLinks},
	{"delay the links of", delayLinks},
	{"lose and reorder messages, besides", garble},
	{"shift the clock of", shiftClock},
	{"slow the disk of", slowDisk},
	{"fill the disk of", fillDisk},
	{"blind", blind},
	{"fail the object store, besides", failStore},
}, slices.Repeat(outages, 2)...)

// stutters are the faults that leave a node with all that it knew.
var stutters = []fault{{"pause", pause}, {"isolate", isolate}, {"cut some links of", cutLinks}, {"delay the links of", delayLinks}}

// victim chooses a node, most often a shard's leader or a gateway.
func (w *world) victim() *process {
	if len(w.stateless) > 0 && w.chance(0.2) {
		return pick(w, w.stateless...).process
	}
	leader := w.leader(w.rand.IntN(w.shape.shards))
	switch n := w.rand.IntN(10); {
	case n < 3 && leader != nil:
		return leader.process
	case n < 5:
		return pick(w, w.streams...).process
	case n < 8:
		return pick(w, w.gateways...).process
	case n < 9:
		return pick(w, w.coordinators...).process
	}
	return pick(w, w.processes...)
}

func (w *world) inflict(f fault, victim *process) (undo func()) {
	w.note("FAULT %s %s", f.name, victim.addr)
	w.counts["faults"]++
	undoFault := f.do(victim)
	return func() {
		w.note("UNDO %s %s", f.name, victim.addr)
		undoFault()
	}
}

func (w *world) faultLength() time.Duration {
	return w.upTo(pick(w, 100*time.Millisecond, time.Second, 3*time.Second, 12*time.Second))
}

// oneFaultAtATime lets the cluster become whole between faults.
func (w *world) oneFaultAtATime() {
	for end := w.now + troubleTime; w.now < end; {
		w.backUp()
		w.runFor(time.Second + w.upTo(time.Second))
		victim := w.victim()
		victim.troubled = end + healTime
		undo := w.inflict(pick(w, outages...), victim)
		w.runFor(w.faultLength())
		undo()
		victim.troubled = w.now
		w.runFor(2 * time.Second)
		w.runUntil("the cluster is whole again", healTime, w.whole)
		w.damaged = nil
	}
}

// storm inflicts a random subset of the faults, overlapping, and then undoes all.
func (w *world) storm() {
	chosen := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.chance(0.4) })
	gap, end := pick(w, time.Second, 2*time.Second, 5*time.Second), w.now+troubleTime
	for ; w.now < end && len(chosen) > 0; w.runFor(w.upTo(gap)) {
		if w.damaged != nil && w.whole() {
			w.damaged = nil
		}
		w.backUp()
		undo := w.inflict(pick(w, chosen...), w.victim())
		w.after(min(w.faultLength(), end-w.now), undo)
	}
}

// stutter stops a gateway or its links again and again, for about as long as it takes to
// revoke a lease. Half the time a stream node is harmed too, while that is under way.
func (w *world) stutter() {
	const longest = 800 * time.Millisecond
	for end := w.now + stutterTime; w.now < end; w.runFor(w.upTo(longest)) {
		w.after(w.upTo(longest), w.inflict(pick(w, stutters...), pick(w, w.gateways...).process))
		if w.runFor(w.upTo(longest / 4)); w.chance(0.5) {
			victim := pick(w, w.streams...)
			if leader := w.leader(w.rand.IntN(w.shape.shards)); leader != nil && w.chance(0.5) {
				victim = leader
			}
			harm := pick(w, pick(w, stutters...), pick(w, stutters...), fault{"cut the power of", cutPower})
			w.after(w.upTo(longest), w.inflict(harm, victim.process))
		}
	}
	w.runFor(longest)
}

const gatewaysSuspended = "suspended gateways"

// suspensions suspends one machine after another, for anything from part of a lease's notice to several leases.
func (w *world) suspensions() {
	for end := w.now + stutterTime; w.now < end; w.runFor(w.upTo(time.Second)) {
		victim := w.victim()
		if victim.role == meta.GatewayRole {
			w.counts[gatewaysSuspended]++
		}
		if w.chance(0.3) {
			w.after(w.upTo(time.Second), w.inflict(pick(w, stutters...), w.victim()))
		}
		undo := w.inflict(fault{"suspend", suspend}, victim)
		w.runFor(w.upTo(pick(w, 300*time.Millisecond, 3*time.Second)))
		undo()
	}
	w.runFor(time.Second)
}

// backUp may copy a stream node's disk, to bring back later as an old one.
func (w *world) backUp() {
	n := pick(w, w.streams...)
	for i, disk := range n.disks {
		if disk != nil {
			n.backup[i] = disk.Clone()
		}
	}
}

// eachDisk calls do for each of p's disks, if it has any.
func (p *process) eachDisk(do func(*raftlog.MemFS)) {
	if n, ok := p.program.(*streamNode); ok {
		for _, disk := range n.disks {
			if disk != nil {
				do(disk)
			}
		}
	}
}

func kill(p *process) func() {
	p.kill()
	return p.start
}

func stopCleanly(p *process) func() {
	if g, ok := p.program.(*gatewayNode); ok && !p.paused {
		g.stop()
	}
	return kill(p)
}

func cutPower(p *process) func() {
	p.kill()
	p.eachDisk(func(disk *raftlog.MemFS) { disk.Crash(p.rand) })
	return p.start
}

func cutAllPower(p *process) func() {
	for _, n := range p.streams {
		cutPower(n.process)
	}
	return func() {
		for _, n := range p.streams {
			n.start()
		}
	}
}

// spoilDisk brings a node back with an old, empty or corrupt disk. The log
// survives only a minority of those, so it waits until the last has been made good.
func spoilDisk(p *process) func() {
	undo := cutPower(p)
	n, ok := p.program.(*streamNode)
	if !ok || p.damaged != nil && p.damaged != n {
		return undo
	}
	p.damaged, n.rotten = n, false
	p.counts["spoilt disks"]++
	switch p.rand.IntN(3) {
	case 0:
		clear(n.disks)
	case 1:
		n.rotten = true
		p.eachDisk(func(disk *raftlog.MemFS) { disk.Flip(p.rand) })
	default:
		copy(n.disks, n.backup)
		clear(n.backup)
	}
	return undo
}

func pause(p *process) func() {
	p.paused = p.up
	return p.resume
}

// suspend is a pause during which the monotonic clock stands still.
func suspend(p *process) func() {
	if p.up && !p.paused {
		p.suspendedAt = p.now
	}
	return pause(p)
}

func isolate(p *process) func() {
	p.isolate(true)
	return func() { p.isolate(false) }
}

// hide cuts a node off from the gateways alone, one way or both.
func hide(p *process) func() {
	var in, out []link
	for _, g := range p.gateways {
		in, out = append(in, link{g.process, p}), append(out, link{p, g.process})
	}
	return setLinks(p.cuts, pick(p.world, in, out, slices.Concat(in, out)), true)
}

// someLinks returns about half of p's links, each direction counting as one.
func (p *process) someLinks() (links []link) {
	for _, other := range p.processes {
		links = append(links, link{p, other}, link{other, p})
	}
	return slices.DeleteFunc(links, func(l link) bool { return l.from == l.to || p.chance(0.5) })
}

func cutLinks(p *process) func() { return setLinks(p.cuts, p.someLinks(), true) }

func delayLinks(p *process) func() {
	return setLinks(p.delays, p.someLinks(), p.upTo(pick(p.world, 200*time.Millisecond, 3*time.Second)))
}

func setLinks[T any](state map[link]T, links []link, value T) (undo func()) {
	for _, l := range links {
		state[l] = value
	}
	return func() {
		for _, l := range links {
			delete(state, l)
		}
	}
}

func garble(p *process) func() {
	p.loss, p.jitter = pick(p.world, 0, 0.02, 0.3), pick(p.world, 0, 20*time.Millisecond, time.Second)
	return func() { p.loss, p.jitter = 0, 0 }
}

func shiftClock(p *process) func() {
	p.skew = pick[time.Duration](p.world, -1, 1) * p.upTo(pick(p.world, 400*time.Millisecond, 10*time.Second, time.Hour))
	return func() { p.skew = 0 }
}

func slowDisk(p *process) func() {
	n, ok := p.program.(*streamNode)
	if !ok {
		return func() {}
	}
	n.slowness = p.upTo(pick(p.world, 100*time.Millisecond, 2*time.Second))
	return func() { n.slowness = 0 }
}

func fillDisk(p *process) func() {
	p.eachDisk(func(disk *raftlog.MemFS) { disk.FailAfter(p.rand.IntN(5)) })
	return func() { p.eachDisk(func(disk *raftlog.MemFS) { disk.FailAfter(-1) }) }
}

func blind(p *process) func() {
	p.blind = true
	return func() { p.blind = false }
}

func failStore(p *process) func() {
	p.store.failing = pick[uint64](p.world, 10, 100)
	return func() { p.store.failing = 0 }
}
