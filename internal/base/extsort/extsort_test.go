package extsort

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func keyOf(n int) []byte { return binary.BigEndian.AppendUint64([]byte{0, 0}, uint64(n)) }

func TestRecordsAreSortedAndFoundInMemoryAndOnDisk(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	for _, n := range []int{0, 1, 100, 100_000} {
		s := Sorter{runBytes: 100 << 10}
		want := make([][]byte, n)
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(n) {
			want[i] = append(keyOf(2*i+1), bytes.Repeat([]byte{byte(i)}, i%150)...)
			if err := s.Add(want[i]); err != nil {
				t.Fatal(err)
			}
		}
		var got [][]byte
		err := s.Each(func(record []byte) error {
			got = append(got, bytes.Clone(record))
			return nil
		})
		if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("%d records came out of %d, or in the wrong order: %v", len(got), n, err)
		}
		table, err := s.Table(len(keyOf(0)))
		if err != nil {
			t.Fatal(err)
		}
		for key := range 2*n + 1 {
			record, err := table.Find(keyOf(key))
			if err != nil || key%2 == 0 && record != nil || key%2 == 1 && !bytes.Equal(record, want[key/2]) {
				t.Fatalf("key %d among %d records gave %v: %v", key, n, record, err)
			}
		}
		if onDisk := table.file.file != nil; onDisk != (n == 100_000) {
			t.Errorf("%d records are on disk: %t", n, onDisk)
		}
		if left, _ := os.ReadDir(os.TempDir()); len(left) > 0 {
			t.Errorf("a killed process would leave %v", left)
		}
		s.Close()
		table.Close()
	}
}

func TestATableRefusesADuplicateKey(t *testing.T) {
	var s Sorter
	defer s.Close()
	if err := errors.Join(s.Add([]byte("ab1")), s.Add([]byte("ab2"))); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Table(2); !errors.Is(err, ErrDuplicate) {
		t.Fatal(err)
	}
}

func TestAnUnusableFolderNamesTheSetting(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	s := Sorter{runBytes: 1}
	defer s.Close()
	if err := s.Add(make([]byte, spoolBytes)); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Fatal(err)
	}
}
