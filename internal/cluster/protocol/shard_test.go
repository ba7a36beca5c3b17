package protocol

import (
	"bytes"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var sampleWrite = schema.Write{
	Deletes: []schema.Key{{Int: -1}, {Str: "a"}},
	Rows:    schema.Rows{Keys: []schema.Key{{Int: 2}}, Vectors: []float32{1, 2}, Attrs: [][]byte{{3}}},
	Tags:    []schema.Tag{{Region: 4, Cell: 5}},
}

// fuzzMessage checks that the samples decode, that no input panics, and that
// whatever decodes survives another round trip.
func fuzzMessage[M any, P interface {
	*M
	codec.Encoder
	codec.Decoder
}](f *testing.F, samples ...P) {
	for _, sample := range samples {
		data := codec.Marshal(sample)
		if got := P(new(M)); codec.Unmarshal(data, got) != nil || !bytes.Equal(codec.Marshal(got), data) {
			f.Fatalf("%+v came back as %+v", sample, got)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second := P(new(M)), P(new(M))
		if codec.Unmarshal(data, first) != nil {
			return
		}
		data = codec.Marshal(first)
		if err := codec.Unmarshal(data, second); err != nil || !bytes.Equal(codec.Marshal(second), data) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func FuzzRequest(f *testing.F) {
	fuzzMessage(f, &Request{Attempts: []Attempt{{}, {}}}, &Request{
		Holder: 1, Have: 2, Probe: 3, TickTo: 4, Leaving: true, Stranded: true,
		Attempts: []Attempt{{Number: 5, ID: [16]byte{6}, Expiry: 7, Sent: 8, ClientExpiry: true, Guard: Guard{9, 11, 12, 10, GuardFlags{Strict: true, GapsSince: 13, Began: 14, New: true, DryRun: true}}, Takedown: true, Condition: Condition{UnchangedSince: 9, AutoIDs: true}, Write: sampleWrite}},
	})
}

func FuzzReply(f *testing.F) {
	fuzzMessage(f, &Reply{Outcomes: []Outcome{{}, {}}}, &Reply{
		Holder: 1, Leader: "a:1", Term: 2, Clock: 3, Full: true, Grant: Grant{4, 5, true}, Outcomes: []Outcome{{6, Busy, 7, sampleWrite.Deletes}},
	})
}

func FuzzVouch(f *testing.F) {
	fuzzMessage(f, &Vouch{AskVouch{Holder: 1, Asked: 2, Since: 3}, Electorate{4, 5, 6}})
}

func FuzzFeed(f *testing.F) {
	fuzzMessage(f, &Feed{
		After: 1, Through: 4, Floor: 1, Urgent: true, Changes: []*growing.Change{{Time: 2}, {Time: 3, Write: sampleWrite}},
	}, &Feed{Through: 2, Changes: []*growing.Change{{Time: 1}, {Time: 2}}})
}

func FuzzAskPage(f *testing.F) { fuzzMessage(f, &AskPage{1, 2, 3, 4, true}) }

func FuzzPage(f *testing.F) {
	fuzzMessage(f, &Page{Rows: sampleWrite.Rows, Hashes: []vector.Digest{}, Origins: []uint64{9, 5}, Next: 1, Cells: []uint32{2, 3}, Urgent: true},
		&Page{Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Attrs: [][]byte{{2}}}, Hashes: []vector.Digest{{7}}, Origins: []uint64{9}},
		&Page{
			Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Attrs: [][]byte{{2}}}, Encoded: []float32{7, 8}, Origins: []uint64{9}, Cells: []uint32{2},
			Header: &LoanHeader{Metric: 1, Centroids: []float32{1, 2}, Origin: []float32{3}, Checksum: 4, Dead: 5},
		})
}

func FuzzAskParcel(f *testing.F) {
	fuzzMessage(f, &AskParcel{view.Delta{File: "f", Bytes: 1}, []view.RegionID{2}})
}

func FuzzRaft(f *testing.F) { fuzzMessage(f, &Raft{Wall: 1, Sought: true, Data: []byte{2}}) }

func TestPacerSlowsOnlyRoundsThatGatherWork(t *testing.T) {
	for items, want := range map[int]int{0: 403, 1: 403, 2: 202, 50: 101} {
		p, rounds := Pacer{Longest: 10 * time.Millisecond}, 0
		for now := time.Hour; now < time.Hour+time.Second; now += time.Millisecond / 10 {
			for p.Take(now, items) {
				rounds++
			}
		}
		if rounds != want {
			t.Errorf("%d rounds of %d items in a second, want %d", rounds, items, want)
		}
	}
}

func FuzzAskRange(f *testing.F)    { fuzzMessage(f, &AskRange{"file", 2, 3}) }
func FuzzAskViewDiff(f *testing.F) { fuzzMessage(f, &AskViewDiff{1, 2, 3}) }
