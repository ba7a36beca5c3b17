package checker

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// The heavy clients together offer 24 MiB a second. They replace the same rows again and again,
// so the live rows stay at 2 MiB for each client, and no node has a reason to grow.
const (
	textBytes         = 32 << 10
	heavyRowsPerCall  = 48
	heavyPace         = time.Second / 16
	heavyBackOff      = time.Second // after an insert has failed
	heavyKeys         = 64          // of each client
	clientsPerGateway = 2
)

var textField = &schemapb.FieldSchema{Name: "text", DataType: schemapb.DataType_VarChar, TypeParams: pairs("max_length", strconv.Itoa(textBytes))}

// letters is random text, from which each heavy row takes a part.
var letters = sync.OnceValue(func() string {
	text, random := make([]byte, 128*textBytes), rand.New(rand.NewPCG(1, 1))
	for i := range text {
		text[i] = byte('0' + random.IntN(64))
	}
	return string(text)
})

// columns returns an insert's rows. Only a heavy client's calls have heavyRowsPerCall of them, and the others' text is empty.
func (g *gateway) columns(c *Call) []*schemapb.FieldData {
	if !g.hasText {
		return c.columns()
	}
	texts := make([]string, len(c.Keys))
	if len(texts) == heavyRowsPerCall {
		random := rand.New(rand.NewPCG(uint64(c.Version), 0))
		for i := range texts {
			texts[i] = letters()[random.IntN(len(letters())-textBytes):][:textBytes]
		}
	}
	return append(c.columns(), &schemapb.FieldData{FieldName: textField.Name, Type: textField.DataType, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: texts}}},
	}})
}

type heavyCounts struct {
	bytes   atomic.Int64
	failure atomic.Pointer[Call]
}

// HeavyWrites returns how many bytes of the heavy clients' rows were acknowledged, and the latest of their inserts that was not, if any.
func (r *Recorder) HeavyWrites() (bytes int64, failure *Call) {
	return r.heavy.bytes.Load(), r.heavy.failure.Load()
}

// writeHeavyRows runs the heavy clients. Whichever is idle takes the next turn, so a gateway that has stopped does not lower the rate.
func (r *Recorder) writeHeavyRows(ctx context.Context) {
	turns := time.NewTicker(heavyPace)
	defer turns.Stop()
	var clients sync.WaitGroup
	for i := range clientsPerGateway * len(r.gateways) {
		s, gateway, keys := r.newSession(), i%len(r.gateways), r.stock.fresh(heavyKeys)
		s.patience = probePatience
		clients.Go(func() {
			for ; ctx.Err() == nil; <-turns.C {
				s.rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
				s.insertHeavyRows(context.WithoutCancel(ctx), gateway, slices.Sorted(slices.Values(keys[:heavyRowsPerCall])))
			}
		})
	}
	clients.Wait()
}

func (s *session) insertHeavyRows(ctx context.Context, gateway int, keys []int64) {
	c := s.once(ctx, Call{Kind: Insert, Gateway: gateway, Keys: keys, Version: s.stock.newVersion()})
	s.stock.note(c, c.inserted())
	if c.Outcome == OK {
		s.heavy.bytes.Add(heavyRowsPerCall * textBytes)
	} else {
		s.heavy.failure.Store(c)
		time.Sleep(heavyBackOff)
	}
	s.look(ctx, gateway, pick(s.rand, Strong, Session, Bounded), c.inserted())
}
