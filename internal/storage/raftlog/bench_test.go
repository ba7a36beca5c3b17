package raftlog

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// BenchmarkCommit commits one entry at a time on three replicas, which share the
// temporary folder's disk and have no network between them.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{6 << 10, 4 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			founders, store := []transport.Addr{"0", "1", "2"}, blob.NewMemory()
			var replicas []*Replica
			for i, addr := range founders {
				r, err := Open(b.Context(), Config{
					Shard: "bench", Self: addr, Founders: founders, FS: Dir(b.TempDir()), Store: store,
					Rand: rand.New(rand.NewPCG(uint64(i), 0)),
				})
				if err != nil {
					b.Fatal(err)
				}
				b.Cleanup(func() { _ = r.Close() })
				replicas = append(replicas, r)
			}
			settle(replicas)
			data := make([]byte, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				index, err := replicas[0].Propose(data)
				if settle(replicas); err != nil || replicas[0].Status().Applied != index {
					b.Fatal("not committed: ", err)
				}
			}
		})
	}
}

// settle runs replicas named "0", "1", ... until none has anything to do.
func settle(replicas []*Replica) {
	for busy := true; busy; {
		busy = false
		var disks sync.WaitGroup
		writes := make([]*Write, len(replicas))
		for i, r := range replicas {
			if s := r.Status(); s.RetainedBytes > segmentBytes {
				r.Trim(s.Applied, nil)
			}
			out := r.Ready()
			for _, m := range out.Messages {
				_ = replicas[m.To[0]-'0'].Receive(r.cfg.Self, m.Data)
			}
			if writes[i] = out.Write; out.Write != nil {
				disks.Go(out.Write.Do)
			}
			busy = busy || out.More || out.Write != nil || len(out.Messages) > 0
		}
		disks.Wait()
		for i, w := range writes {
			if w != nil {
				replicas[i].Written(w)
			}
		}
	}
}
