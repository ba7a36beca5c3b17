package router

import "github.com/parcelbright/tidewater/internal/vector/kernel"

// Closest is like Route, but appends n cells however easy the query, and in no order.
func (t *Table) Closest(query []float32, n int, buf []Probe) []Probe {
	d := t.beginDescent(query)
	defer d.end()
	home, start := d.home(), len(buf)
	d.gather(n)
	limit := kernel.Cutoff(d.scores, n, n/32)
	if d.rerank(limit) {
		limit = kernel.Cutoff(d.scores, n, n/32)
	}
	for _, i := range d.below(d.scores, limit) {
		buf = append(buf, d.probe(int(i)))
	}
	if !includes(buf[start:], home) {
		buf = append(buf, home)
	}
	return buf
}
