package takedown

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

func TestTheRecordIsExactAndBounded(t *testing.T) {
	now, store := time.Now(), blob.NewMemory()
	ago := func(key int64, d time.Duration) Entry {
		return Entry{DigestOf(schema.Key{Int: key}), hlc.At(now.Add(-d))}
	}
	old, recent := []Entry{ago(1, 2*Retention)}, []Entry{ago(2, Retention), ago(3, time.Minute)}
	for _, entries := range [][]Entry{old, recent, recent} {
		if err := Record(t.Context(), store, "c", entries); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(after hlc.Timestamp, want []Entry) {
		t.Helper()
		var got []Entry
		err := Scan(t.Context(), store, "c", after, func(batch []Entry) error { got = append(got, batch...); return nil })
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("after %v: got %v, %v; want %v", after, got, err, want)
		}
	}
	expect(0, slices.Concat(old, recent))
	expect(recent[0].Time, recent[1:])
	if err := Prune(t.Context(), store, now); err != nil {
		t.Fatal(err)
	}
	expect(0, recent)
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	data := Marshal(nil)
	data[0]++
	if _, err := Unmarshal(data); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatal(err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(Marshal([]Entry{{Time: 7}, {Time: 3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := Unmarshal(data); err == nil {
			if again, err := Unmarshal(Marshal(entries)); err != nil || !slices.Equal(again, entries) {
				t.Fatal(again, err)
			}
		}
	})
}
