package serving

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAutoIDsPassTheRowsThatAreWrittenIntoTheirBlock(t *testing.T) {
	mirror := growing.New(10)
	ids := autoIDs{idBlock: idBlock{next: 100, end: 200, checked: []hlc.Timestamp{10}}}
	write := func(at hlc.Timestamp, key schema.Key) {
		change := &growing.Change{Time: at}
		change.Rows.Append(schema.Row{Key: key, Vector: []float32{0}})
		mirror.Append(change)
	}
	expect := func(wantFirst int64, wantFree hlc.Timestamp) {
		t.Helper()
		if first, free := ids.take(0, mirror, 5); first != wantFirst || free != wantFree {
			t.Fatalf("the IDs begin at %d and are free at %d; want %d and %d", first, free, wantFirst, wantFree)
		}
	}
	expect(100, 10)
	write(11, schema.Key{Int: 120})
	write(12, schema.Key{Int: 500})
	expect(121, 12)

	write(13, schema.Key{Str: "150"})
	ids.beforeTrim([]*growing.Segment{mirror})
	mirror.Trim(13)
	expect(151, 13)

	// After a write that it has not seen, the gateway must read the block again.
	write(14, schema.Key{Int: 156})
	mirror.Trim(14)
	expect(0, 0)
}
