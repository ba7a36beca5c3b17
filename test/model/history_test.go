package model_test

import "github.com/parcelbright/tidewater/client"

// value is what a key holds. A nil *value is a deleted row.
type value struct {
	vector  []float32
	group   int
	version string
}

// history is every acknowledged write, in the order in which they were made.
type history[K client.Key] struct {
	changes []change[K]
	// newest is the highest timestamp given to any write.
	newest client.Timestamp
	// blurred is the highest of a write that spanned shards. Each shard gave it a
	// timestamp of its own, unknown to us, so earlier snapshots cannot be predicted.
	blurred client.Timestamp
}

type change[K client.Key] struct {
	key   K
	value *value
	time  client.Timestamp
}

func (h *history[K]) write(keys []K, values []*value, at client.Timestamp, oneShard bool) {
	for i, key := range keys {
		h.changes = append(h.changes, change[K]{key, values[i], at})
	}
	if h.newest = max(h.newest, at); !oneShard {
		h.blurred = max(h.blurred, at)
	}
}

// at returns the rows that a read at that snapshot must see: those live then,
// less any taken down since.
func (h *history[K]) at(snapshot client.Timestamp) map[K]*value {
	rows := make(map[K]*value)
	for _, c := range h.changes {
		if c.value == nil {
			delete(rows, c.key)
		} else if c.time <= snapshot {
			rows[c.key] = c.value
		}
	}
	return rows
}
