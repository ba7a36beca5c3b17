package bench

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestADiaryRebuildsTheLedgerWhereverItEnds(t *testing.T) {
	const loaded = 500
	path := filepath.Join(t.TempDir(), "diary")
	open := func() (*diary, *ledger) {
		d, l, err := openDiary(path, loaded)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { d.close() })
		return d, l
	}
	for range 2 {
		d, l := open()
		load := Load{Rate: 1000, Duration: time.Second}
		s := newSchedule(&Bench{part: Part{Count: 1}, config: Config{Catalogue: Catalogue{Rows: loaded}}, ledger: l}, load)
		for s.advance() < load.Duration {
			if c := s.draw(); !c.kind.isQuery() {
				if number, _ := d.sending(c, l); number%7 != 0 {
					d.acknowledged(number)
					l.acknowledge(c.write, c.due, 0)
				}
			}
		}
		l.finish()
		d.pending = append(d.pending, byte(insertCall), 3, 0xff) // torn
		if err := d.close(); err != nil {
			t.Fatal(err)
		}
		if _, again := open(); !slices.Equal(again.rows, l.rows) || again.live.Load() != l.live.Load() {
			t.Fatalf("%d rows of which %d live came back as %d and %d, or altered", len(l.rows), l.live.Load(), len(again.rows), again.live.Load())
		}
	}
	text, _ := os.ReadFile(path)
	for length := range 1000 {
		r := replay{rows: loadedRows(loaded, 0), open: map[uint32]entry{}}
		if _, err := r.read(bufio.NewReader(bytes.NewReader(text[:length]))); err != nil {
			t.Fatalf("cut at %d: %v", length, err)
		}
	}
}

func FuzzDiary(f *testing.F) {
	f.Add(appendPair(append(appendPair([]byte{byte(replaceCall), 1}, 12, 3), acknowledgement, 1), 0, 0))
	f.Fuzz(func(t *testing.T, text []byte) {
		r := replay{rows: loadedRows(10, 0), open: map[uint32]entry{}}
		if length, _ := r.read(bufio.NewReader(bytes.NewReader(text[:min(len(text), 32)]))); length > int64(len(text)) {
			t.Errorf("read %d bytes of %d", length, len(text))
		}
	})
}
