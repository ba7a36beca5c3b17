package planner

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// script answers a planner's calls one by one, so that a test decides what has ended and what has not.
type script struct {
	*Planner
	t    *testing.T
	now  time.Time
	open []Call
}

// sealing returns a script in which both shards of a settled collection have just been asked to seal.
func sealing(t *testing.T) *script {
	w := settledWorld(t)
	s := &script{t: t, now: w.now}
	s.Planner = New(w.now, Config{Collection: w.collection, View: w.view(), Policy: w.policy, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler)})
	w.planners = []*running{{Planner: s.Planner}}
	w.announce()
	s.AllowOffers(true)
	s.step()
	s.prepared()
	s.answer(protocol.KindBacklog, protocol.Backlog{Newest: hlc.At(s.now), Changes: w.policy.SealRows, Bytes: 1000}, nil)
	return s
}

func (s *script) step() {
	actions := s.Step(s.now)
	s.open = slices.DeleteFunc(append(s.open, actions.Start...), func(c Call) bool { return slices.Contains(actions.Cancel, c.ID) })
}

func (s *script) calls(kind transport.Kind) []Call {
	return slices.DeleteFunc(slices.Clone(s.open), func(c Call) bool { return c.Kind != kind })
}

func (s *script) end(c Call, reply any, err error) {
	s.open = slices.DeleteFunc(s.open, func(other Call) bool { return other.ID == c.ID })
	s.Done(s.now, c.ID, reply, err)
	s.step()
}

// answer ends the open calls of a kind, of which there must be some.
func (s *script) answer(kind transport.Kind, reply any, err error) {
	s.t.Helper()
	calls := s.calls(kind)
	s.expect(len(calls) > 0, "no call of the kind is open")
	for _, c := range calls {
		s.end(c, reply, err)
	}
}

func (s *script) prepared() {
	for _, c := range s.calls(protocol.KindPrepare) {
		var reply protocol.Prepared
		for _, r := range c.Request.(*view.View).Regions {
			reply.Regions = append(reply.Regions, protocol.RegionState{ID: r.ID, Live: r.Rows + r.Added})
		}
		s.end(c, reply, nil)
	}
}

func isWork[W StoreWork](c Call) bool {
	_, ok := c.Request.(W)
	return ok
}

func (s *script) publishing() bool { return slices.ContainsFunc(s.open, isWork[Publish]) }

// endWork ends the open call that is has picked.
func (s *script) endWork(is func(Call) bool, err error) {
	s.t.Helper()
	i := slices.IndexFunc(s.open, is)
	s.expect(i >= 0, "that work has not begun")
	s.end(s.open[i], nil, err)
}

// stored takes a seal as far as the end of all its uploads.
func (s *script) stored() {
	s.t.Helper()
	result := s.loadedEarly()
	s.answer(protocol.KindSeal, struct{}{}, nil)
	s.answer(protocol.KindSealJob, result, nil)
}

// result returns what the newest attempt at the seal's job would.
func (s *script) result() protocol.Sealed {
	jobs := s.calls(protocol.KindSealJob)
	job := jobs[len(jobs)-1].Request.(protocol.SealJob)
	return protocol.Sealed{Delta: view.Delta{File: job.Prefix + ".delta", After: job.After, Through: job.Through, Earliest: job.Through}}
}

// loadedEarly takes a seal as far as it can go while no upload has ended.
func (s *script) loadedEarly() protocol.Sealed {
	s.t.Helper()
	s.answer(protocol.KindSealOffer, struct{}{}, nil)
	jobs := s.calls(protocol.KindSealJob)
	s.expect(len(jobs) == 1 && len(jobs[0].Request.(protocol.SealJob).Holders) == 2, "the job was not sent the replicas' offers")
	result := s.result()
	s.answer(protocol.KindDeltaOffer, result, nil)
	s.expect(len(s.calls(protocol.KindPrepare)) > 0 && slices.Equal(s.Uploading(), []string{result.Delta.File}), "the offered delta is not being prepared")
	s.prepared()
	return result
}

func (s *script) expect(ok bool, problem string) {
	s.t.Helper()
	if !ok {
		s.t.Fatalf("%s; the open calls are %+v", problem, s.open)
	}
}

func TestOnlyThePublicationWaitsForUploadsAndItWaitsForAll(t *testing.T) {
	for last := range 3 {
		s := sealing(t)
		result := s.loadedEarly()
		uploads := append(s.calls(protocol.KindSeal), s.calls(protocol.KindSealJob)...)
		uploads[last], uploads[2] = uploads[2], uploads[last]
		for _, c := range uploads {
			s.expect(!s.publishing(), "a view is being published before an upload has ended")
			s.end(c, result, nil)
		}
		s.expect(s.publishing(), "the view is not being published")
	}
}

func TestUnderHeavyWritesTheQueryNodesWaitForTheUploadAndTheNextJobDoesNot(t *testing.T) {
	for _, allowed := range []bool{true, false} {
		s := sealing(t)
		s.AllowFanOut(allowed)
		s.policy.SealRows = DefaultPolicy.SealRows // Three query nodes then need no couriers.
		s.ingest.sealedRate = 10 * fanOutBytesPerRow * float64(s.policy.SealRows)
		s.answer(protocol.KindSealOffer, struct{}{}, nil)
		s.answer(protocol.KindSeal, struct{}{}, nil)
		job, result := s.calls(protocol.KindSealJob)[0], s.result()
		s.answer(protocol.KindDeltaOffer, result, nil)
		waits := len(s.calls(protocol.KindPrepare)) == 0
		s.expect(waits == allowed && job.Request.(protocol.SealJob).FanOut == allowed, "the query nodes read the delta from the wrong place")

		s.now = s.now.Add(time.Millisecond)
		s.answer(protocol.KindBacklog, protocol.Backlog{Newest: hlc.At(s.now), Changes: s.policy.SealRows, Bytes: 1000}, nil)
		s.answer(protocol.KindSealOffer, struct{}{}, nil)
		s.expect(len(s.calls(protocol.KindSealJob)) == 2, "the next job is waiting for the upload")

		s.end(job, result, nil)
		s.expect(len(s.calls(protocol.KindPrepare)) > 0 && len(s.Uploading()) == 0, "the stored delta is not being prepared")
		s.prepared()
		s.expect(s.publishing(), "the view is not being published")
	}
}

func TestAnotherReplicaMayStoreTheRecordsOfAnOfferedSeal(t *testing.T) {
	s := sealing(t)
	result := s.loadedEarly()
	s.answer(protocol.KindSealJob, result, nil)
	s.answer(protocol.KindSeal, nil, errors.New("this replica cannot reach the store"))
	s.expect(!s.publishing(), "a view is being published without its records")
	s.answer(protocol.KindSeal, struct{}{}, nil)
	s.expect(s.publishing(), "the view is not being published")
}

func TestAViewIsWithdrawnIfWhatWasOfferedIsNeverStored(t *testing.T) {
	refused := errors.New("the store is full")
	for name, fail := range map[string]func(*script){
		"no replica stores its seal": func(s *script) {
			for len(s.calls(protocol.KindSeal)) > 0 {
				s.end(s.calls(protocol.KindSeal)[0], nil, refused)
			}
		},
		"no index node stores a delta": func(s *script) {
			for len(s.calls(protocol.KindSealJob)) > 0 {
				s.answer(protocol.KindSealJob, nil, refused)
			}
		},
		"another index node stores its own": func(s *script) {
			s.answer(protocol.KindSeal, struct{}{}, nil)
			s.answer(protocol.KindSealJob, nil, refused)
			s.answer(protocol.KindSealJob, s.result(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := sealing(t)
			s.loadedEarly()
			fail(s)
			s.expect(s.draft == nil && !s.publishing() && len(s.sealer.intervals) == 0, "the view was not withdrawn")

			for _, c := range s.calls(protocol.KindBacklog) { // They ask about what followed the interval.
				s.end(c, protocol.Backlog{}, nil)
			}
			s.now = s.now.Add(2 * time.Second)
			s.step()
			s.answer(protocol.KindBacklog, protocol.Backlog{Newest: hlc.At(s.now), Changes: s.policy.SealRows, Bytes: 1000}, nil)
			s.expect(len(s.calls(protocol.KindSeal)) == 2 && len(s.calls(protocol.KindSealOffer)) == 0, "it is not being sealed again through the store")
		})
	}
}

func TestTheNextViewIsPreparedButNotPutWhileTheLastIsUnconfirmed(t *testing.T) {
	for _, outcome := range []error{nil, blob.ErrRolledBack} {
		s := sealing(t)
		s.stored()
		s.endWork(isWork[Publish], nil)
		flush := protocol.Upkeep{Seal: s.view.Frontier}
		s.now = s.now.Add(time.Millisecond)
		s.answer(protocol.KindBacklog, protocol.Backlog{Newest: hlc.At(s.now), Changes: s.policy.SealRows, Bytes: 1000}, nil)
		s.stored()

		s.endWork(isWork[Confirm], errors.New("the store did not answer"))
		s.now = s.now.Add(retryPause)
		s.step()
		s.expect(!s.publishing() && !s.Upkeep(flush).Sealed, "an unconfirmed view is being relied on")
		s.endWork(isWork[Confirm], outcome)
		confirmed := outcome == nil
		s.expect(s.publishing() == confirmed && s.Upkeep(flush).Sealed == confirmed && s.Deposed() != confirmed, "the outcome was ignored")
	}
}
