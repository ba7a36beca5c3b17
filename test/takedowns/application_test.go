package takedowns

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/client"
)

// The application uses two names. One is an alias, which is switched, and the other passes by renames.
const alias, plainName = "shop", "outlet"

const sellers = 12

func (h *history) begin() {
	first := h.create(h.newName())
	h.check(h.clients[0].CreateAlias(h.ctx(), alias, first.name))
	h.give(alias, first)
	first.served, h.create(plainName).served = true, true
	for range 8 {
		h.list()
	}
}

// served returns one of the application's names, and its holder.
func (h *history) served() (string, *collection) {
	if h.holders[plainName] != nil && h.oneIn(3) {
		return plainName, h.holders[plainName]
	}
	return alias, h.holders[alias]
}

// session opens a name at either gateway.
func (h *history) session(name string) *client.Collection[int64] {
	return h.open(h.dice.IntN(gateways), name)
}

func (h *history) newRow() row {
	h.lastVersion++
	return row{value{h.lastVersion, 1 + h.dice.Int64N(sellers)}, h.now + 1}
}

// newListings returns rows for a name: fresh keys, one that it took down, and any one, which the other name may have too.
func (h *history) newListings(name string) rows {
	batch := rows{}
	for range 3 {
		h.lastKey++
		batch[h.lastKey] = h.newRow()
	}
	for _, key := range append(some(h, h.down[name], 1), 1+h.dice.Int64N(h.lastKey)) {
		if !h.everBanned(key) || h.oneIn(4) {
			batch[key] = h.newRow()
		}
	}
	return batch
}

// list writes whole rows. Only a ban may stop that.
func (h *history) list() {
	name, c := h.served()
	batch := h.newListings(name)
	want := h.step("list in %s: %v", name, batch)
	_, err := h.session(name).Insert(h.ctx(), batch.encode()...)
	if h.applied(err) {
		h.succeeded["listing"]++
		for key, r := range batch {
			want.must(c, key, r)
			if h.down[name][key] != 0 {
				h.succeeded["relisting"]++
			}
		}
	} else if !errors.Is(err, client.ErrBanned) || !slices.ContainsFunc(client.BannedKeys[int64](err), h.everBanned) {
		h.t.Fatal("a new listing was refused, and not for a ban")
	}
	h.settle(want)
}

// edit changes two live rows, and tries one that was taken down.
func (h *history) edit() {
	name, c := h.served()
	keys := append(some(h, c.rows, 2), some(h, h.down[name], 1)...)
	if len(keys) == 0 {
		return
	}
	want := h.step("edit in %s: %v", name, keys)
	var edits []client.Row[int64]
	for _, key := range keys {
		h.lastVersion++
		edits = append(edits, client.Row[int64]{Key: key, Fields: map[string]any{"version": h.lastVersion}})
		if r, live := c.rows[key]; live {
			r.version = h.lastVersion
			want.must(c, key, r)
			h.succeeded["edit"]++
		}
	}
	_, err := h.session(name).Edit(h.ctx(), client.EditOptions{}, edits...)
	h.check(err)
	h.settle(want)
}

// moderated returns a name that takedowns are sent to. That is sometimes the own name of the alias's collection.
func (h *history) moderated() (string, *collection) {
	name, c := h.served()
	if h.oneIn(4) {
		name = c.name
	}
	return name, c
}

// deleteKeys takes down two live rows, and a key that may have none.
func (h *history) deleteKeys() {
	name, c := h.moderated()
	h.deleteIn(name, append(some(h, c.rows, 2), 1+h.dice.Int64N(h.lastKey)))
}

func (h *history) deleteIn(name string, keys []int64) {
	want := h.step("delete in %s: %v", name, keys)
	_, err := h.session(name).Delete(h.ctx(), keys...)
	h.check(err)
	h.takeDown(want, h.holders[name], keys, false)
	h.succeeded["delete by key"]++
	h.settle(want)
}

// sellerFilter matches one seller's rows.
type sellerFilter int64

func (f sellerFilter) String() string { return fmt.Sprint("seller == ", int64(f)) }

func (f sellerFilter) keysIn(c *collection) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.rows)), func(key int64) bool { return c.rows[key].seller != int64(f) })
}

// forwardFrom allows for the filter itself to be forwarded, as it is once a name has moved.
func (f sellerFilter) forwardFrom(c *collection, want expectation) {
	if c.successor != nil {
		for _, key := range f.keysIn(c.successor) {
			want.may(c.successor, key, row{})
		}
	}
}

// aSeller returns a filter, and the keys that it matches in c.
func (h *history) aSeller(c *collection) (sellerFilter, []int64) {
	filter := sellerFilter(1 + h.dice.Int64N(sellers))
	return filter, filter.keysIn(c)
}

func (h *history) deleteSeller() {
	name, c := h.moderated()
	filter, keys := h.aSeller(c)
	want := h.step("delete in %s where %s: %v", name, filter, keys)
	_, err := h.session(name).DeleteWhere(h.ctx(), filter.String())
	filter.forwardFrom(c, want)
	h.check(err)
	h.takeDown(want, c, keys, false)
	h.succeeded["delete by filter"] += min(len(keys), 1)
	h.settle(want)
}

func (h *history) ban() {
	name, c := h.moderated()
	var want expectation
	var err error
	filter, keys := h.aSeller(c)
	if len(c.rows) == 0 || h.oneIn(3) {
		want = h.step("ban in %s where %s: %v", name, filter, keys)
		_, err = h.session(name).BanWhere(h.ctx(), "counterfeit", filter.String())
		filter.forwardFrom(c, want)
	} else {
		keys = some(h, c.rows, 1)
		want = h.step("ban in %s: %v", name, keys)
		_, err = h.session(name).Ban(h.ctx(), "counterfeit", keys...)
	}
	h.check(err)
	h.takeDown(want, c, keys, true)
	h.succeeded["ban"] += min(len(keys), 1)
	h.settle(want)
}
