package faults

import "github.com/parcelbright/tidewater/client"

// failoverAfterBulkDelete deletes three million keys that the recorder does not use, and then
// kills the shard's leader three times. What the log remembers of them must not slow an election.
func failoverAfterBulkDelete(r *run) {
	const firstKey, batch, batches = 1 << 60, 100_000, 30
	_, name := r.connect(r.Gateways[0])
	c, err := client.DialTLS(r.admin.TLS, r.admin.Token, r.Gateways...)
	r.must(err)
	defer c.Close()
	collection, err := client.Open[int64](r.Context(), c, name)
	r.must(err)
	keys := make([]int64, batch)
	for n := range batches {
		for i := range keys {
			keys[i] = firstKey + int64(n*batch+i)
		}
		_, err = collection.Delete(r.Context(), keys...)
		r.must(err)
	}
	for range 3 {
		r.suffer(hold, kill.to(leader))
	}
}
