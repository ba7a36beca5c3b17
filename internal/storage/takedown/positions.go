package takedown

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Positions says how far the logs of the related collections had got when a gateway sent a change. The times in two
// logs cannot be compared, so this is what orders a write in one collection and a delete of its key in another. It is
// part of the change's log entry, and so is as durable as the change. It is immutable, and nil where there are no relatives.
type Positions struct {
	// Catalog is the version of the catalog that the gateway had. A related collection
	// whose ID is no higher, and that is not in Live, had been dropped.
	Catalog uint64
	Live    []Position
}

// Replay returns what a restore's own deletes carry. They repeat those of a related collection, so a write
// there follows them if it follows the last of those. The source is left out if it is not known.
func Replay(source ...Position) *Positions { return &Positions{Live: source} }

// IsReplay reports whether p came from Replay. No catalog that lists a collection has version 0.
func (p *Positions) IsReplay() bool { return p != nil && p.Catalog == 0 }

// Position is a time in the log that holds the change's keys in one related collection.
type Position struct {
	Collection uint64
	// Time is one up to which that log had committed everything.
	Time hlc.Timestamp
	// Current says that Time also covers whatever had been acknowledged there before the change was sent: every
	// delete if the change is a write, and every write if it is a delete. It is false if the log did not answer.
	Current bool
}

// Of returns the position of a collection that has the same root, and is in the same cluster, as the one that was changed.
func (p *Positions) Of(collection uint64) Position {
	if p == nil {
		return Position{Collection: collection}
	}
	for _, position := range p.Live {
		if position.Collection == collection {
			return position
		}
	}
	if collection > p.Catalog {
		return Position{Collection: collection}
	}
	return Position{collection, hlc.Max, true}
}

// Encode implements codec.Encoder. A nil p takes one byte.
func (p *Positions) Encode(w *codec.Writer) {
	w.Bool(p != nil)
	if p == nil {
		return
	}
	w.Uint(p.Catalog)
	w.Count(len(p.Live))
	for _, position := range p.Live {
		w.Uint(position.Collection)
		w.Uint64(uint64(position.Time))
		w.Bool(position.Current)
	}
}

// DecodePositions reads what Encode wrote.
func DecodePositions(r *codec.Reader) *Positions {
	if !r.Bool() {
		return nil
	}
	p := &Positions{Catalog: r.Uint(), Live: make([]Position, r.Count(10))}
	for i := range p.Live {
		p.Live[i] = Position{r.Uint(), hlc.Timestamp(r.Uint64()), r.Bool()}
	}
	return p
}
