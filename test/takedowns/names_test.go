package takedowns

import (
	"fmt"
	"maps"
	"slices"
)

// maxCollections bounds how many exist at once.
const maxCollections = 7

func (h *history) newName() string {
	h.lastName++
	return fmt.Sprint("v", h.lastName)
}

func (h *history) create(name string) *collection {
	want := h.step("create %s", name)
	h.createCollection(name)
	c := h.add(name)
	h.settle(want)
	return c
}

func (h *history) drop(c *collection) {
	for _, other := range h.live() {
		if other.successor == c {
			h.forward(other, nil)
		}
	}
	want := h.step("drop %s", c.name)
	h.check(h.clients[0].Drop(h.ctx(), c.name))
	delete(h.holders, c.name)
	h.abandonCopies(c)
	if c.successor != h.holders[alias] || !c.names[alias] { // Nothing could tell them from listings.
		h.abandonCopies(c.successor)
	}
	h.settle(want)
}

// spares returns the collections that the application does not use, oldest first.
func (h *history) spares() []*collection {
	return slices.DeleteFunc(h.live(), func(c *collection) bool { return c == h.holders[alias] || c.name == plainName })
}

func (h *history) dropSpare() {
	for len(h.live()) > maxCollections {
		h.drop(pick(h, h.spares()[:3]))
	}
}

// dropServed sometimes frees the plain name, for a rename, a restore or an import to take. If it is free, it gets an empty collection.
func (h *history) dropServed() {
	switch c := h.holders[plainName]; {
	case c == nil:
		h.create(plainName).served = true
	case c != h.holders[alias] && h.oneIn(2):
		h.drop(c)
	}
}

// move passes one of the application's names to a spare collection. After a refusal, the operator often mends that one and tries again.
func (h *history) move() {
	name := pick(h, []string{alias, alias, plainName})
	last := h.holders[name]
	// A successor takes only its original's names.
	candidates := slices.DeleteFunc(h.spares(), func(c *collection) bool {
		return slices.ContainsFunc(h.live(), func(other *collection) bool { return other.successor == c && other != last })
	})
	if len(candidates) == 0 {
		return
	}
	next := pickRecent(h, candidates)
	if last != nil && slices.Contains(candidates, last.successor) && h.oneIn(2) {
		next = last.successor
	}
	isSuccessor := last != nil && last.successor == next
	if isSuccessor && !h.oneIn(8) {
		h.catchUp(last, next)
	}
	if name == plainName && last != nil {
		h.mustRename(last, h.newName())
	}
	moved := h.pass(name, last, next)
	if !moved && !isSuccessor && !h.oneIn(3) && h.repeatTakedowns(name, next) {
		moved = h.pass(name, last, next)
	}
	if !moved && name == plainName && last != nil {
		h.mustRename(last, name)
	}
}

// catchUp copies the rows that a successor lacks.
func (h *history) catchUp(from, to *collection) {
	batch := from.rows.asOf(h.now)
	maps.DeleteFunc(batch, func(key int64, r row) bool { return to.rows[key].value == r.value })
	h.write(pendingCopy{to: to, rows: batch})
}

// repeatTakedowns deletes c's rows whose keys are down under a name, and reports whether it had any.
func (h *history) repeatTakedowns(name string, c *collection) bool {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(c.rows)), func(key int64) bool { return h.down[name][key] == 0 && !h.everBanned(key) })
	if len(keys) > 0 {
		h.deleteIn(c.name, keys)
	}
	return len(keys) > 0
}

// mustRename gives a collection a name that is new, or that it has just given up.
func (h *history) mustRename(c *collection, name string) {
	want := h.step("rename %s to %s", c.name, name)
	h.check(h.clients[0].Rename(h.ctx(), c.name, name))
	h.renamed(c, name)
	h.settle(want)
}

func (h *history) renamed(c *collection, name string) {
	delete(h.holders, c.name)
	c.name = name
	h.give(name, c)
	h.abandonCopies(c)
}

// pass tries to give next a name that last has, or has just had. last is nil if the name has been free for longer.
func (h *history) pass(name string, last, next *collection) (moved bool) {
	want, db := h.step("pass %s to %s", name, next.name), h.clients[h.dice.IntN(gateways)]
	if name == alias {
		moved = h.applied(db.AlterAlias(h.ctx(), alias, next.name))
	} else {
		moved = h.applied(db.Rename(h.ctx(), next.name, name))
	}
	isSuccessor := last != nil && last.successor == next
	// A successor's check deletes taken-down rows as it finds them. No other refusal may change anything.
	if isSuccessor || moved && (next.declared || next.backup != nil) {
		for key := range next.rows {
			if h.everBanned(key) || (last == nil || last.rows[key] == row{}) && h.removedAfter(key, 0) {
				want.may(next, key, row{})
			}
		}
	}
	if !moved {
		if name == plainName {
			h.expectFree(name)
		}
		h.settle(want)
		return false
	}

	switch {
	case isSuccessor && !next.served:
		h.succeeded["move to a successor"]++
		for key, r := range last.rows {
			want.must(next, key, r)
		}
	case next.backup != nil:
		h.succeeded["move to a restored copy"]++
	case !next.declared:
		h.succeeded["move to a plain rebuild"]++
	}
	if name == alias {
		h.succeeded["switch"]++
		h.give(alias, next)
	} else {
		h.succeeded["rename"]++
		h.renamed(next, name)
	}
	if !isSuccessor {
		h.abandonCopies(next) // Nothing could tell them from listings.
	}
	next.served = true
	h.settle(want)
	return true
}
