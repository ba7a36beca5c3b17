package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// scribe makes random changes to a log, as Raft would, and writes them down.
type scribe struct {
	*Replica
	rand *rand.Rand
}

func newScribe(t testing.TB, fs FS, seed uint64) scribe {
	w, _, err := openWAL(fs)
	if err != nil {
		t.Fatal(err)
	}
	founding := foundingRoster([]transport.Addr{"a"})
	s := scribe{&Replica{identity: identity{id: 1, known: founding}}, rand.New(rand.NewPCG(seed, 0))}
	s.disk.wal = w
	s.reset(snapshot{through: origin, roster: founding})
	return s
}

// write changes the log, and returns the Write for it.
func (s scribe) write() *Write {
	for range 1 + s.rand.IntN(3) {
		l := s.log
		uncommitted := l.last().index - l.hard.commit
		switch s.rand.IntN(10) {
		case 0: // A new leader overwrites the tail.
			l.hard.term++
			s.add(l.hard.commit+1+s.rand.Uint64N(uncommitted+1), s.rand.IntN(40))
		case 1, 2:
			l.hard.commit += s.rand.Uint64N(uncommitted + 1)
			s.applied = l.at(l.hard.commit)
			s.Trim(l.hard.commit-s.rand.Uint64N(2), []byte("trimmed"))
		case 3:
			if s.rand.IntN(3) == 0 {
				s.reset(snapshot{position{l.hard.term + 1, l.hard.commit + 1 + s.rand.Uint64N(9)}, s.known, []byte("sent")})
			}
		default:
			s.add(l.last().index+1, s.rand.IntN(40))
		}
	}
	return s.flush()
}

func (s scribe) add(index uint64, size int) {
	data := bytes.Repeat([]byte{byte(s.rand.Uint32())}, size)
	s.append([]*pb.Entry{{Term: new(s.log.hard.term), Index: &index, Data: data}})
}

func (s scribe) flush() *Write {
	s.disk.due, s.disk.synced = true, s.disk.issued
	return s.disk.next(s.identity, s.log)
}

func contents(l *memLog) string {
	return string(codec.Marshal(l.base)) + string(codec.Marshal(&batch{hard: l.hard, entries: l.entries}))
}

// reopen returns what a folder holds, or "" if it is empty.
func reopen(fs FS) (string, error) {
	w, s, err := openWAL(fs)
	if s == nil || err != nil {
		return "", err
	}
	return contents(s.log), w.close()
}

func mustDo(t testing.TB, w *Write) {
	t.Helper()
	if w.Do(); w.err != nil {
		t.Fatal(w.err)
	}
}

func TestCrashAtEveryWrite(t *testing.T) {
	forSeeds(t, 30, func(t *testing.T, seed uint64) {
		for budget := range 100 {
			fs := NewMemFS()
			s := newScribe(t, fs, seed)
			fs.FailAfter(budget)
			var synced string
			for w := s.write(); ; w = s.write() {
				if w.Do(); w.err != nil {
					break
				}
				synced = contents(s.log)
			}
			// The power also fails while the damage is being mended.
			for again := range 6 {
				fs.Crash(s.rand)
				fs.FailAfter(again)
				if _, err := reopen(fs); errors.Is(err, errDamaged) {
					t.Fatalf("after %d changes: %v", budget, err)
				}
			}
			fs.FailAfter(-1)
			got, err := reopen(fs)
			if err != nil || got != synced && got != contents(s.log) {
				t.Fatalf("after %d changes, the log is neither the last synced nor the next: %v", budget, err)
			}
			fs.Crash(s.rand)
			if again, err := reopen(fs); err != nil || again != got {
				t.Fatalf("after %d changes, what was read had not been made durable: %v", budget, err)
			}
		}
	})
}

func TestFailedWritesAreRetried(t *testing.T) {
	forSeeds(t, 100, func(t *testing.T, seed uint64) {
		fs := NewMemFS()
		s := newScribe(t, fs, seed)
		for range 30 {
			w := s.write()
			fs.FailAfter(s.rand.IntN(5))
			w.Do()
			if fs.FailAfter(-1); w.err != nil {
				mustDo(t, w)
			}
		}
		fs.Crash(s.rand)
		if got, err := reopen(fs); err != nil || got != contents(s.log) {
			t.Fatalf("the log differs: %v", err)
		}
	})
}

// Rot in the last frame looks like a torn write. Anywhere else it is damage.
func TestEveryFlippedByteIsNoticed(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		fs := NewMemFS()
		s := newScribe(t, fs, seed)
		for range 12 {
			mustDo(t, s.write())
		}
		lastFile, lastFrame := segmentName(s.disk.wal.next-1), s.disk.wal.size
		mustDo(t, s.flush()) // as settleAfter brings about
		for name, file := range fs.files {
			for at := range file.data {
				rotten := fs.Clone()
				rotten.files[name].data[at] ^= 1 << s.rand.IntN(8)
				got, err := reopen(rotten)
				if name == lastFile && at >= lastFrame {
					if got != contents(s.log) {
						t.Fatalf("byte %d, in the last frame: the log differs: %v", at, err)
					}
				} else if !errors.Is(err, errDamaged) || len(rotten.files) != len(fs.files) {
					t.Fatalf("byte %d of %s: got %v, and %d files left", at, name, err, len(rotten.files))
				}
			}
		}
	})
}

func TestMissingSegmentIsDamage(t *testing.T) {
	fs := NewMemFS()
	s := newScribe(t, fs, 0)
	for index := uint64(2); index < 10; index++ {
		s.add(index, 10)
		s.disk.checkpoint = true
		mustDo(t, s.flush())
	}
	names, _ := fs.List()
	for _, name := range names[:len(names)-1] {
		holed := fs.Clone()
		delete(holed.files, name)
		if _, err := reopen(holed); !errors.Is(err, errDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func TestUnknownFormatIsRefusedAndKept(t *testing.T) {
	fs := NewMemFS()
	mustDo(t, newScribe(t, fs, 0).write())
	header := fs.files[segmentName(1)].data
	header[4]++
	binary.LittleEndian.PutUint32(header[17:], place{segment: 1}.checksum(header))
	if _, err := reopen(fs); err == nil || errors.Is(err, errDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestRealFolderRollsAndTrims(t *testing.T) {
	fs := Dir(filepath.Join(t.TempDir(), "logs", "shard"))
	s := newScribe(t, fs, 0)
	for index := uint64(2); index <= 5; index++ {
		s.add(index, segmentBytes/3+1)
		mustDo(t, s.flush())
	}
	check := func(files ...uint64) {
		t.Helper()
		names, _ := fs.List()
		got, err := reopen(fs)
		if err != nil || got != contents(s.log) || !slices.EqualFunc(names, files, func(name string, n uint64) bool { return name == segmentName(n) }) {
			t.Fatalf("files %v, want %v; %v", names, files, err)
		}
	}
	check(1, 2)
	s.log.hard.commit, s.applied = 5, s.log.last()
	s.Trim(4, []byte("state"))
	mustDo(t, s.flush())
	check(2, 3)
	if s.log.bytes != sizeOf(s.log.entries) || len(s.log.entries) != 1 || s.Close() != nil {
		t.Errorf("%d entries and %d bytes remain", len(s.log.entries), s.log.bytes)
	}
}

func TestFailpoints(t *testing.T) {
	for _, point := range []string{"log/write", "log/sync", "log/trim"} {
		fs := NewMemFS()
		s := newScribe(t, fs, 0)
		mustDo(t, s.flush())
		s.disk.replaced()
		w := s.flush()
		err := failpoint.Set(point, "fail")
		w.Do()
		if err := errors.Join(err, failpoint.Set(point, "")); err != nil {
			t.Fatal(err)
		}
		if (w.err == nil) != (point == "log/trim") || fs.files[segmentName(1)] == nil {
			t.Errorf("at %s: %v", point, w.err)
		}
	}
}

// FuzzSegment gives Open a file of any bytes, and one of any batch in a sound frame.
func FuzzSegment(f *testing.F) {
	fs := NewMemFS()
	w := newScribe(f, fs, 3).write()
	mustDo(f, w)
	f.Add(fs.files[segmentName(1)].data)
	f.Add(codec.Marshal(&w.batch))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b := new(batch); codec.Unmarshal(data, b) == nil {
			data = appendFrame(nil, place{segment: 1}, b)
		}
		fs := NewMemFS()
		fs.restore(segmentName(1), slices.Clone(data))
		_, _ = reopen(fs)
	})
}

// BenchmarkWrite measures one group commit on the temporary folder's disk.
func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{6 << 10, 4 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s := newScribe(b, Dir(b.TempDir()), 0)
			b.SetBytes(int64(size))
			for b.Loop() {
				s.add(s.log.last().index+1, size)
				if s.log.bytes > segmentBytes {
					s.applied, s.log.hard.commit = s.log.last(), s.log.last().index
					s.Trim(s.applied.index, nil)
				}
				mustDo(b, s.flush())
			}
		})
	}
}

// A killed process leaves frames that only the kernel holds. The next one will
// acknowledge them, so it must sync them.
func TestOpenSyncsWhatItReads(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		fs := NewMemFS()
		s := newScribe(t, fs, seed)
		mustDo(t, s.flush())
		s.add(2, 100)
		w := s.flush()
		fs.FailAfter(1) // the write, but not the sync
		w.Do()
		fs.FailAfter(-1)
		read, _ := reopen(fs)
		fs.Crash(s.rand)
		if kept, err := reopen(fs); read != contents(s.log) || kept != read {
			t.Fatalf("the entry was read and then lost: %v", err)
		}
	})
}

// On a full disk the failed write may never fit, and only a checkpoint can make room.
func TestACheckpointReplacesTheFailedWriteThatItCovers(t *testing.T) {
	replaced := 0
	for seed := range uint64(200) {
		fs := NewMemFS()
		s := newScribe(t, fs, seed)
		s.logger = slog.New(slog.DiscardHandler)
		for range 10 {
			mustDo(t, s.write())
		}
		s.add(s.log.last().index+1, 1000)
		failed := s.flush()
		fs.FailAfter(s.rand.IntN(2))
		failed.Do()
		fs.FailAfter(-1)
		s.Written(failed)

		s.log.hard.commit, s.applied = s.log.last().index, s.log.last()
		s.Trim(s.applied.index, []byte("trimmed"))
		s.add(s.applied.index+1, 10)
		s.disk.idle = retryWrite
		next := s.disk.next(s.identity, s.log)
		if next != failed && next.ReplacesLog() {
			replaced++
		}
		mustDo(t, next)
		s.Written(next)
		fs.Crash(s.rand)
		files, _ := fs.List()
		got, err := reopen(fs)
		if err != nil || got != contents(s.log) || s.disk.synced != s.disk.issued {
			t.Fatalf("seed %d: the log in %v differs: %v", seed, files, err)
		}
	}
	if replaced != 200 {
		t.Errorf("only %d of the failed writes were replaced", replaced)
	}
}
