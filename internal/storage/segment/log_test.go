package segment

import (
	"context"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

type discardingStore struct{ blob.Store }

func (discardingStore) Put(context.Context, string, []byte) error { return nil }

// BenchmarkEncodingASecondOfWrites compares a log segment with a seal file, at the full load in calls of ten keys.
func BenchmarkEncodingASecondOfWrites(b *testing.B) {
	changes := make([]*growing.Change, 7500)
	for i := range changes {
		c := &growing.Change{Time: hlc.Timestamp(i + 1)}
		for j := range 10 {
			key := schema.Key{Int: int64(10*i + j)}
			if i%5 == 0 {
				c.Deletes = append(c.Deletes, key)
			} else {
				c.Rows.Append(schema.Row{Key: key, Vector: make([]float32, 128)})
			}
		}
		changes[i] = c
	}
	for name, write := range map[string]func(context.Context, blob.Store, string, []*growing.Change) error{"seal": WriteSeal, "log": WriteLog} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := write(b.Context(), discardingStore{}, name, changes); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
