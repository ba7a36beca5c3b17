package sim

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The events of a run in which seals' files are offered while they are uploaded.
const (
	sealsReadEarly  = "seal files indexed before their upload"
	deltasReadEarly = "deltas prepared before their upload"
	offersNotStored = "offered files whose upload failed"
)

// offer is a file in one life of a node's memory, and what the node says of it.
type offer struct {
	holder       *process
	life         int
	ticket, file string
	data         []byte
	reply        any
}

func (o *offer) served() bool { return o.holder.up && !o.holder.paused && o.holder.life == o.life }

// sealedInterval is a stretch of one shard's log whose records are in the store.
type sealedInterval struct {
	shard          int
	after, through hlc.Timestamp
}

// peerStore is the store as nodes see it that read offered files from their holders, and offer their own.
type peerStore struct{ *store }

type offerKey struct{}

// Put leaves a seal file or a delta in the context's offer, if it has one. The caller uploads it later.
func (s peerStore) Put(ctx context.Context, name string, data []byte) error {
	if o, ok := ctx.Value(offerKey{}).(*offer); ok && !strings.HasSuffix(name, ".base") {
		o.file, o.data = name, data
		return nil
	}
	return s.store.Put(ctx, name, data)
}

// ReadAt asks the file's holder first.
func (s peerStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	for _, o := range s.w.offers {
		if o.file == name && o.served() {
			copy(p, o.data[offset:])
			return nil
		}
	}
	return s.store.ReadAt(ctx, name, p, offset)
}

// answer is serve, for the calls that end some time after they have begun too.
func (p *process) answer(call planner.Call, done func(any, error)) {
	switch request := call.Request.(type) {
	case protocol.AwaitOffer:
		p.awaitOffer(request.Ticket, p.now+call.Timeout, done)
		return
	case protocol.Seal:
		if request.Ticket != "" {
			p.offerSeal(request, done)
			return
		}
	case protocol.SealJob:
		p.countUnstored(sealsReadEarly, request.Seals...)
		if request.Ticket != "" {
			p.offerDelta(request, done)
			return
		}
	case *view.View:
		if p.shape.offers && len(request.Deltas) > 0 {
			p.countUnstored(deltasReadEarly, request.Deltas[len(request.Deltas)-1].File)
		}
	}
	done(p.serve(call))
}

func (w *world) countUnstored(event string, files ...string) {
	for _, file := range files {
		if w.shape.offers && w.store.Memory.ReadAt(context.Background(), file, nil, 0) != nil {
			w.counts[event]++
		}
	}
}

func (p *process) awaitOffer(ticket string, deadline time.Duration, done func(any, error)) {
	i := slices.IndexFunc(p.offers, func(o *offer) bool { return o.ticket == ticket && o.served() })
	switch {
	case i >= 0:
		done(p.offers[i].reply, nil)
	case p.now >= deadline:
		done(nil, failure.NotFound)
	default:
		p.later(10*time.Millisecond, func() { p.awaitOffer(ticket, deadline, done) })
	}
}

func (p *process) offerSeal(seal protocol.Seal, done func(any, error)) {
	n, o := p.program.(*streamNode), &offer{ticket: seal.Ticket, reply: struct{}{}}
	changes, err := n.changesOf(seal)
	if err == nil {
		err = segment.WriteSeal(context.WithValue(context.Background(), offerKey{}, o), peerStore{p.store}, seal.File, changes)
	}
	if err != nil {
		done(nil, err)
		return
	}
	p.upload(o, func() error { return n.storeRecords(seal, changes) }, done)
}

func (p *process) offerDelta(job protocol.SealJob, done func(any, error)) {
	o := &offer{ticket: job.Ticket}
	result, err := p.program.(*indexNode).Seal(context.WithValue(context.Background(), offerKey{}, o), job)
	if err != nil {
		done(nil, err)
		return
	}
	o.reply = result
	p.upload(o, func() error { return nil }, done)
}

// upload offers a file for a few seconds. Some time later it stores the file and whatever goes with it, and ends the call.
func (p *process) upload(o *offer, storeRest func() error, done func(any, error)) {
	const ms, kept = time.Millisecond, 8 * time.Second
	o.holder, o.life = p, p.life
	p.offers = append(p.offers, o)
	p.after(kept, func() { p.offers = slices.DeleteFunc(p.offers, func(other *offer) bool { return other == o }) })
	p.later(p.upTo(pick(p.world, 100*ms, 100*ms, 500*ms, 3*time.Second)), func() {
		err := storeRest()
		if err == nil {
			err = p.store.Put(context.Background(), o.file, o.data)
		}
		if err != nil {
			p.counts[offersNotStored]++
		}
		done(o.reply, err)
	})
}

// storeRecords stands for all that a shard's seal stores beside its file.
func (n *streamNode) storeRecords(seal protocol.Seal, changes []*growing.Change) error {
	err := n.sealBans(seal.Shard.Index, changes)
	if err == nil && seal.Segment != "" {
		err = segment.WriteLog(context.Background(), n.store, seal.Segment, changes)
	}
	if err == nil {
		n.recorded[sealedInterval{seal.Shard.Index, seal.After, seal.Through}] = true
	}
	return err
}

// checkRecords requires every shard's records of the intervals that a new view seals to be in the store.
func (w *world) checkRecords(v *view.View) {
	for _, d := range v.DeltasAfter(w.view.Frontier) {
		for shard := range w.shape.shards {
			if !w.recorded[sealedInterval{shard, d.After, d.Through}] {
				w.fail("promise 11: view %d was published before shard %d had stored its records of (%v, %v]", v.Number, shard, d.After, d.Through)
			}
		}
	}
}
