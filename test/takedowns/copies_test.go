package takedowns

import (
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/client"
)

// pendingCopy is a batch that the application has read from one collection, and has yet to write to another.
type pendingCopy struct {
	to          *collection
	rows        rows
	conditional bool
}

// rebuild copies a name's rows to a new collection, with no relation declared, as users of Milvus do.
func (h *history) rebuild() {
	_, from := h.served()
	h.copyFrom(from, h.create(h.newName()))
}

// copyOldRows fills a spare collection by plain writes from a file, which may be older than that collection.
func (h *history) copyOldRows() {
	spares := slices.DeleteFunc(h.spares(), func(c *collection) bool { return c.declared || c.successor != nil })
	if len(spares) > 0 && len(h.files) > 0 {
		batch := maps.Clone(pick(h, h.files).rows)
		maps.DeleteFunc(batch, func(key int64, _ row) bool { return h.everBanned(key) })
		h.write(pendingCopy{to: pickRecent(h, spares), rows: batch})
	}
}

// declareSuccessor begins a change of model, as docs/guide/aliases.md has it.
func (h *history) declareSuccessor() {
	_, from := h.served()
	next := h.create(h.newName())
	h.forward(from, next)
	h.copyFrom(from, next)
}

// forward sets a collection's successor, or ends its forwarding if that is nil.
func (h *history) forward(from, to *collection) {
	name := ""
	if to != nil {
		name, to.declared = to.name, true
	}
	want := h.step("forward the takedowns of %s to %q", from.name, name)
	h.check(h.clients[0].ForwardTakedowns(h.ctx(), from.name, name))
	h.abandonCopies(from.successor)
	from.successor = to
	h.settle(want)
}

// copyFrom copies every row at once, and reads a batch that will land later.
func (h *history) copyFrom(from, to *collection) {
	h.write(h.readFor(from, to, len(from.rows)))
	h.copies = append(h.copies, h.readFor(from, to, 10))
}

func (h *history) readFor(from, to *collection, n int) pendingCopy {
	batch := rows{}
	for _, key := range some(h, from.rows, n) {
		batch[key] = row{from.rows[key].value, h.now}
	}
	return pendingCopy{to, batch, from.successor == to && h.oneIn(3)}
}

// readCopy reads another batch for a successor.
func (h *history) readCopy() {
	_, from := h.served()
	if from.successor != nil && !from.successor.served {
		h.copies = append(h.copies, h.readFor(from, from.successor, 10))
	}
}

func (h *history) landCopy() {
	if len(h.copies) > 0 {
		i := h.dice.IntN(len(h.copies))
		batch := h.copies[i]
		h.copies = slices.Delete(h.copies, i, i+1)
		h.write(batch)
	}
}

func (h *history) abandonCopies(to *collection) {
	h.copies = slices.DeleteFunc(h.copies, func(batch pendingCopy) bool { return batch.to == to })
}

func (h *history) write(batch pendingCopy) {
	c := batch.to
	if !batch.conditional {
		// A plain write after a takedown in its own collection is a new listing, as far as any server can tell.
		maps.DeleteFunc(batch.rows, func(key int64, r row) bool { return c.deleted[key] > r.wanted })
	}
	if len(batch.rows) == 0 {
		return
	}
	want := h.step("copy to %s (conditional: %v): %v", c.name, batch.conditional, batch.rows)
	var err error
	expect := want.must
	if batch.conditional {
		expect = want.may
		_, err = h.session(c.name).Edit(h.ctx(), client.EditOptions{Version: "version", OrEqual: true, OnMissing: client.InsertMissing}, batch.rows.encode()...)
	} else {
		_, err = h.session(c.name).Insert(h.ctx(), batch.rows.encode()...)
	}
	if h.applied(err) {
		h.succeeded["copy"]++
		for key, r := range batch.rows {
			expect(c, key, r)
		}
	}
	h.settle(want)
}
