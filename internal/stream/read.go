package stream

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/transport"
)

// maxWaitingReads bounds each queue of reads, and the reads that wait for their
// replica to catch up. More are refused.
const maxWaitingReads = 4096

// growingRead is a call of KindReadGrowing.
type growingRead struct {
	protocol.ReadGrowing
	call   transport.Request
	runner *runner
}

func (s *Server) handleRead(call transport.Request) {
	g := &growingRead{call: call}
	if err := codec.Unmarshal(call.Body, &g.ReadGrowing); err != nil {
		call.Fail(failure.Invalid.Errorf("reading a growing segment: %w", err))
		return
	}
	var err error
	if g.runner, err = s.runner(g.Shard); err != nil {
		call.Fail(err)
		return
	}
	s.enqueue(g)
}

func (s *Server) enqueue(g *growingRead) {
	queue := s.reads
	if g.Request.Mode == read.Exact {
		queue = s.exactReads
	}
	select {
	case queue <- g:
	default:
		g.call.Fail(failure.Overloaded.Errorf("%s has too many reads waiting", s.Name))
	}
}

func (s *Server) serveReads(ctx context.Context, queue <-chan *growingRead, workers *sync.WaitGroup) {
	var w codec.Writer
	for {
		select {
		case g := <-queue:
			if held, err := g.runner.holding(g.Through); err == nil {
				g.answer(held, &w)
			} else {
				s.postpone(ctx, g, err, workers)
			}
		case <-ctx.Done():
			return
		}
	}
}

// postpone queues a read again once its replica has caught up, so that no worker waits.
func (s *Server) postpone(ctx context.Context, g *growingRead, why error, workers *sync.WaitGroup) {
	if s.postponed.Add(1) > maxWaitingReads {
		s.postponed.Add(-1)
		g.call.Fail(why)
		return
	}
	workers.Go(func() {
		defer s.postponed.Add(-1)
		if _, err := g.runner.await(ctx, g.Through); err != nil {
			g.call.Fail(err)
		} else {
			s.enqueue(g)
		}
	})
}

func (g *growingRead) answer(held *growing.Segment, w *codec.Writer) {
	result, err := held.Read(g.After, g.Through, &g.Request)
	if err != nil {
		g.call.Fail(err)
		return
	}
	w.Buf = w.Buf[:0]
	result.Encode(w)
	g.call.Reply(w.Buf)
}
