package ban

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Snapshot is every record of one name up to some moment, and perhaps some later ones.
type Snapshot struct {
	// Unsealed has the records that the ledger may not have yet.
	Unsealed []Record
	Ledger   Ledger
}

// Ban is one ban of one key.
type Ban struct {
	Key  Digest
	ID   ID
	Made *Note
	Lift *Note // nil while the ban is in force
}

// bansOf pairs each ban among some normalized records with its lift.
func bansOf(records []Record) (bans []Ban) {
	for _, r := range records {
		last := len(bans) - 1
		if !r.Lifted {
			bans = append(bans, Ban{Key: r.Key, ID: r.ID, Made: r.Note})
		} else if last >= 0 && bans[last].Key == r.Key && bans[last].ID == r.ID {
			bans[last].Lift = r.Note
		}
	}
	return bans
}

// Each visits every record, in no order. Some may be visited twice.
func (s Snapshot) Each(ctx context.Context, visit func([]Record) error) error {
	if err := visit(slices.Clone(s.Unsealed)); err != nil {
		return err
	}
	return s.Ledger.each(ctx, All, withNotes, visit)
}

// Find returns the bans of each key, lifted ones too, oldest first.
func (s Snapshot) Find(ctx context.Context, keys []schema.Key) ([][]Ban, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found, hashes := make(map[Digest][]Record, len(keys)), make([]uint64, len(keys))
	for i, key := range keys {
		found[DigestOf(key)], hashes[i] = nil, key.Hash()
	}
	slices.Sort(hashes)
	wanted := func(r Range) bool {
		i, _ := slices.BinarySearch(hashes, r.First)
		return i < len(hashes) && hashes[i] <= r.Last
	}
	collect := func(records []Record) {
		for _, r := range records {
			if earlier, named := found[r.Key]; named {
				found[r.Key] = append(earlier, r)
			}
		}
	}
	collect(s.Unsealed)
	err := s.Ledger.eachBlock(ctx, Range{hashes[0], hashes[len(hashes)-1]}, wanted, collect)
	bans := make([][]Ban, len(keys))
	for i, key := range keys {
		bans[i] = bansOf(normalize(slices.Clone(found[DigestOf(key)])))
		slices.SortStableFunc(bans[i], func(a, b Ban) int { return a.Made.compare(b.Made) })
	}
	return bans, err
}

// Page returns the bans of the first limit keys whose digests follow after, lifted ones too, in the order of the digests.
// If more may follow, next is the digest after which they do. Otherwise it is zero.
func (s Snapshot) Page(ctx context.Context, after Digest, limit int) (bans []Ban, next Digest, err error) {
	var page []Record
	within := Range{after.Hash, math.MaxUint64} // narrows once the page is full
	collect := func(records []Record) {
		for _, r := range records {
			if r.Key.Compare(after) > 0 && within.contains(r.Key.Hash) {
				page = append(page, r)
			}
		}
		page = normalize(page)
		keys := 0
		for i, r := range page {
			if i == 0 || r.Key != page[i-1].Key {
				keys++
			}
			if keys == limit {
				next, within.Last = r.Key, r.Key.Hash
				page = page[:sort.Search(len(page), func(j int) bool { return page[j].Key.Compare(next) > 0 })]
				break
			}
		}
	}
	collect(s.Unsealed)
	err = s.Ledger.eachBlock(ctx, within, func(r Range) bool { return r.overlaps(within) }, collect)
	return bansOf(page), next, err
}

// eachBlock visits the records in the blocks whose ranges are wanted, perhaps twice. No calls of wanted or visit overlap.
func (l Ledger) eachBlock(ctx context.Context, within Range, wanted func(Range) bool, visit func([]Record)) error {
	var mu sync.Mutex
	wantedInTurn := func(r Range) bool {
		mu.Lock()
		defer mu.Unlock()
		return wanted(r)
	}
	visitInTurn := func(records []Record) {
		mu.Lock()
		defer mu.Unlock()
		visit(records)
	}
	return l.eachFile(ctx, within, partsAtOnce, func(f file) error { return l.readBlocks(ctx, f, wantedInTurn, visitInTurn) })
}

func (l Ledger) readBlocks(ctx context.Context, f file, wanted func(Range) bool, visit func([]Record)) error {
	if !wanted(f.Range) {
		return nil
	}
	return l.fromEitherCopy(f, func(object string) error {
		head := make([]byte, min(f.size, maxHeadBytes))
		if err := l.store.ReadAt(ctx, object, head, 0); err != nil {
			return err
		}
		blocks, err := decodeHead(head, f.size)
		if err != nil {
			return err
		}
		for _, b := range blocks {
			if !wanted(b.Range) {
				continue
			}
			data := make([]byte, b.length)
			if err := l.store.ReadAt(ctx, object, data, int64(b.offset)); err != nil {
				return err
			}
			records, err := b.decode(data, withNotes)
			if err != nil {
				return err
			}
			visit(records)
		}
		return nil
	})
}
