package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestBatchesOverlapButTheLastRowWithAKeyWins(t *testing.T) {
	const batches, never = 300, -1
	for _, failing := range []float32{never, 200} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			stored, want := map[schema.Key]float32{}, map[schema.Key]float32{}
			open, mostOpen, reported, refused := 0, 0, 0, errors.New("refused")
			l := loader{width: importWidth, wrote: func(int, []schema.Key) { reported++ }}
			l.send = func(_ context.Context, _ *catalog.Collection, rows *schema.Rows) ([]schema.Key, error) {
				number, delay := rows.Vectors[0], rows.Vectors[1]
				mu.Lock()
				open++
				mostOpen = max(mostOpen, open)
				mu.Unlock()
				time.Sleep(time.Duration(delay))
				mu.Lock()
				defer mu.Unlock()
				open--
				if number == failing {
					return nil, refused
				}
				stored[rows.Keys[0]] = number
				return nil, nil
			}
			random := rand.New(rand.NewPCG(1, 2))
			err := l.run(t.Context(), func(write func(*schema.Rows) error) (err error) {
				for i := float32(0); i < batches && err == nil; i++ {
					var rows schema.Rows
					rows.Append(schema.Row{Key: schema.Key{Int: random.Int64N(20)}, Vector: []float32{i, float32(1 + random.IntN(1000))}})
					want[rows.Keys[0]] = i
					err = write(&rows)
				}
				return err
			})
			switch {
			case mostOpen != importWidth:
				t.Errorf("up to %d batches were sent together", mostOpen)
			case failing == never && (err != nil || reported != batches || !maps.Equal(stored, want)):
				t.Errorf("%d batches were reported, with %v, and left %v in place of %v", reported, err, stored, want)
			case failing != never && (err != refused || reported != int(failing)):
				t.Errorf("batch %v failed, but %d were reported as done, with %v", failing, reported, err)
			}
		})
	}
}
