package faults

import (
	"errors"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/test/regression"
)

// floodLimit is how much a shard may take in while nothing can be sealed.
const floodLimit = 2 << 30

// A gateway paces calls of 100 rows or more.
const pacedCall, unpacedCall = 128, 96

// flood writes large rows to a second collection while there is no index node,
// until they are refused. Its deletes and queries must go on, and so must the
// recorded collection's. Once healed it must take inserts again, and hold every row.
func flood(r *run, perCall int64) {
	const dim = 4096
	ctx := r.Context()
	c, err := client.DialTLS(r.admin.TLS, r.admin.Token, r.Gateways...)
	r.must(err)
	defer c.Close()
	big, err := client.Create[int64](ctx, c, client.Spec{Name: "flood", Dim: dim, Shards: 1})
	r.must(err)
	var stored int64
	var took time.Duration
	insert := func() error {
		rows := make([]client.Row[int64], perCall)
		for i := range rows {
			rows[i] = client.Row[int64]{Key: stored + int64(i), Vector: make([]float32, dim)}
			rows[i].Vector[r.rand.IntN(dim)] = r.rand.Float32()
		}
		_, err := big.Insert(ctx, rows...)
		if err == nil {
			stored += perCall
		}
		return err
	}
	checkCount := func() {
		result, err := big.Count(ctx, client.Options{Level: client.Strong})
		if err != nil || result.Count != stored-1 {
			r.Errorf("BROKEN back-pressure: counted %d of %d flooded rows: %v", result.Count, stored-1, err)
		}
	}
	f := fault{"flood with no index node", false, every("index").victims, func(r *run, all nodes) {
		r.kill(all...)
		began := time.Now()
		for err = nil; err == nil && stored*dim*4 < floodLimit; {
			err = insert()
		}
		took = time.Since(began)
		r.note("after %d MiB: %v", stored*dim*4>>20, err)
		if !errors.Is(err, client.ErrRefused) {
			r.Fatalf("BROKEN back-pressure: inserts were not refused: %v", err)
		}
		if _, err := big.Delete(ctx, 0); err != nil {
			r.Errorf("BROKEN back-pressure: a delete failed along with the inserts: %v", err)
		}
		checkCount()
	}}
	r.goesOn = append(r.goesOn, f.name)
	r.suffer(0, f)
	r.await("inserts to be taken again", func() bool { return insert() == nil })
	checkCount()
	r.must(c.Drop(ctx, "flood"))
	if perCall == pacedCall && took > 2*time.Minute {
		regression.Fatalf(r.T, 495, "the shard took %v to fill", took.Round(time.Second))
	}
}
