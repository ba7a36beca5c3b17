package faults

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// These scenarios strike while a gateway is on a detour or is losing its lease. Both
// are over in a fraction of a second, so a second fault seldom meets them by chance.

const (
	detours     = "tidewater_transport_detours_total"
	revocations = "tidewater_stream_revocations_total"
	// longestBlink is beyond the time to find a detour, or to revoke a lease and wait out the notice.
	longestBlink = 300 * time.Millisecond
)

// gatewayAndReplicas is a gateway and then the stream nodes, the leader first.
func gatewayAndReplicas(r *run) nodes {
	return slices.Concat(gateway.victims(r), r.rank("stream", shardsLed))
}

func (r *run) blink() { time.Sleep(time.Duration(r.rand.Int64N(int64(longestBlink)))) }

// rising returns a function that waits for a counter to pass its present value.
func (r *run) rising(counter string, list ...*local.Node) (await func()) {
	before := r.metric(counter, list...)
	return func() { r.await(counter+" to rise", func() bool { return r.metric(counter, list...) > before }) }
}

// lostRelays breaks the relay that a detour is using. Service must go on through the other.
func lostRelays(r *run) {
	for _, h := range []harm{kill, pause, cutOff, mute, deafen, delay, emptyDisk} {
		f := h.to(target{"relay", gatewayAndReplicas})
		f.single, f.strike = false, func(r *run, victims nodes) {
			g, lead, relay, spare := victims[0], victims[1], victims[2], victims[3]
			detoured := r.rising(detours, g)
			r.split(g, spare, lead)
			detoured()
			r.put(g, "link/to/"+spare.Addr, "")
			r.put(g, "link/from/"+spare.Addr, "")
			time.Sleep(calm) // for that link to be dialled again
			h.do(r, relay)
		}
		r.goesOn = append(r.goesOn, f.name)
		r.suffer(hold, f)
	}
}

// flickeringPaths keeps cutting, slowing and mending one direction of a gateway's links, so that
// messages overtake each other on the way to a detour and back, and relays lose some.
func flickeringPaths(r *run) {
	flicker := fault{"a gateway's links flicker", false, gatewayAndReplicas, func(r *run, victims nodes) {
		g, streams := victims[0], victims[1:]
		detoured := r.rising(detours, victims...)
		for range 60 {
			point := []string{"link/to/", "link/from/"}[r.rand.IntN(2)] + streams[r.rand.IntN(len(streams))].Addr
			r.set(g, point, []string{"fail", "sleep 150ms", "", ""}[r.rand.IntN(4)])
			r.blink()
		}
		r.split(g, streams[0])
		r.put(g, "link/to/"+streams[1].Addr, "")
		r.put(g, "link/from/"+streams[1].Addr, "")
		detoured()
	}}
	for range 3 {
		r.suffer(0, flicker)
	}
}

// interruptedRevocations stalls a gateway, and strikes the leader at some moment
// of revoking its lease. The gateway wakes among replicas that may not know of it.
func interruptedRevocations(r *run) {
	for _, h := range []harm{kill, pause, cutOff, mute, emptyDisk, kill, pause, deafen} {
		f := h.to(target{"leader of a stalled gateway", gatewayAndReplicas})
		f.single, f.strike = false, func(r *run, victims nodes) {
			g, lead := victims[0], victims[1]
			noDetours(r, g)
			noDetours(r, lead)
			r.split(g, lead) // or it would find the deletes waiting in its socket
			r.pause(g)
			r.blink()
			h.do(r, lead)
			r.blink()
			r.resume(g)
		}
		r.suffer(2*calm, f)
	}
}

// ignorantWitnesses leaves a gateway with a revoked lease, a replica that never heard of
// that, and then a second replica that has heard and may have forgotten.
func ignorantWitnesses(r *run) {
	for _, h := range []harm{{"spare %s", false, func(*run, *local.Node) {}}, kill, emptyDisk, oldDisk} {
		f := h.to(target{"the only witness of a revocation", gatewayAndReplicas})
		f.single, f.strike = false, func(r *run, victims nodes) {
			g, lead, ignorant, witness := victims[0], victims[1], victims[2], victims[3]
			revoked := r.rising(revocations, lead)
			noDetours(r, g)
			noDetours(r, lead)
			r.split(ignorant, lead, witness)
			r.split(g, lead)
			revoked()
			r.blink()
			h.do(r, witness)
			r.relaunch(witness)
		}
		r.suffer(2*calm, f)
	}
}

// stutteringGateways pauses one gateway after another, for about as long as it takes to lose a lease.
func stutteringGateways(r *run) {
	stutter := fault{"gateways stutter", false, every("gateway").victims, func(r *run, all nodes) {
		revoked := r.rising(revocations, r.WithRole("stream")...)
		for range 25 {
			g := all[r.rand.IntN(len(all))]
			r.pause(g)
			r.blink()
			r.resume(g)
			r.blink()
		}
		revoked()
	}}
	r.goesOn = append(r.goesOn, stutter.name)
	for range 3 {
		r.suffer(0, stutter)
	}
}
