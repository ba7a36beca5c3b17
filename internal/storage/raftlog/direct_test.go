package raftlog

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	basedisk "github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// sectorFS is a folder of directFiles whose power can fail in the middle of a write.
type sectorFS struct {
	*MemFS
	random     *rand.Rand
	writesLeft int // before one fails
	recovers   bool
}

func (s *sectorFS) Open(name string) (File, error) {
	f, err := s.MemFS.Open(name)
	if err != nil {
		return nil, err
	}
	return &directFile{device: sectorDevice{f.(*memFile), s}}, nil
}

type sectorDevice struct {
	*memFile
	folder *sectorFS
}

func (d sectorDevice) Extend(offset, size int64) { d.resize(max(len(d.data), int(offset+size))) }

func (d sectorDevice) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(d.data).ReadAt(p, offset)
}

// WriteAt stores all its sectors, or else any few of them.
func (d sectorDevice) WriteAt(p []byte, offset int64) (int, error) {
	const sector = 512
	if offset%basedisk.Block != 0 || len(p)%basedisk.Block != 0 {
		return 0, syscall.EINVAL
	}
	d.Extend(offset, int64(len(p)))
	d.folder.writesLeft--
	for at := 0; at < len(p); at += sector {
		if d.folder.writesLeft != 0 || d.folder.random.IntN(4) > 0 {
			copy(d.data[int(offset)+at:], p[at:at+sector])
		}
	}
	if d.folder.writesLeft != 0 {
		return len(p), nil
	}
	if !d.folder.recovers {
		d.folder.FailAfter(0)
	}
	return 0, io.ErrShortWrite
}

func TestDirectWritesSurvivePowerCutsAndErrors(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		folder := &sectorFS{MemFS: NewMemFS(), random: random}
		base := &checkpoint{identity: identity{id: 1, known: foundingRoster([]transport.Addr{"a"})}}
		base.base = snapshot{through: origin, roster: base.known}
		var acknowledged [][]byte
		for range 8 {
			folder.FailAfter(-1)
			w, found, err := openWAL(folder)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for i, data := range acknowledged {
				if found == nil || i >= len(found.log.entries) || !bytes.Equal(found.log.entries[i].Data, data) {
					t.Fatalf("seed %d: entry %d of %d is lost", seed, i, len(acknowledged))
				}
			}
			for err == nil {
				if folder.writesLeft <= 0 {
					folder.writesLeft, folder.recovers = 1+random.IntN(8), random.IntN(2) == 0
				}
				data := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(1<<random.IntN(16)))
				b := &batch{hard: hardState{term: origin.term, commit: origin.index}}
				b.entries = []*pb.Entry{{Index: new(origin.index + 1 + uint64(len(acknowledged))), Term: new(origin.term), Data: data}}
				if len(acknowledged) == 0 || random.IntN(12) == 0 {
					b.checkpoint = base
				}
				err = w.write(b, false)
				if err != nil && folder.recovers {
					err = w.write(b, false)
				}
				if err == nil {
					acknowledged = append(acknowledged, data)
				}
			}
		}
	}
}
