package shard

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func TestAnUnknownVersionIsRefused(t *testing.T) {
	for next, v := range map[byte]codec.Decoder{entryFormat + 1: &entry{}, snapshotFormat + 1: &memory{}} {
		if err := codec.Unmarshal([]byte{next}, v); err == nil || !strings.Contains(err.Error(), fmt.Sprint("has version ", next)) {
			t.Errorf("%T: %v", v, err)
		}
	}
}

// Logs outlive the program, so a change to these bytes needs a new version.
func TestLayoutOfAnEntryChangesOnlyWithItsVersion(t *testing.T) {
	e := entry{time: 9, floor: 1, wall: 8, writes: []write{{sent: 7}}, joined: []protocol.Holder{3}, epoch: 4}
	const want = "0500090000000000000001020100000000000000000000000000000000000000000000000007000000000000000000000000000000000001030000000000000000000400"
	if got := hex.EncodeToString(codec.Marshal(&e)); got != want {
		t.Errorf("an entry is written as %s, and was %s", got, want)
	}
}

func TestLogOfAnEarlierBuildIsRefusedWhenOpened(t *testing.T) {
	earlierTick := []byte{firstFormat, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	for _, c := range []struct {
		data    []byte
		refused bool
	}{{codec.Marshal(&entry{time: 9}), false}, {earlierTick, true}} {
		log, err := raftlog.Open(t.Context(), raftlog.Config{
			Shard: "test", Self: "a", Founders: []transport.Addr{"a"}, FS: raftlog.NewMemFS(), Store: blob.NewMemory(), Rand: rand.New(rand.NewPCG(0, 0)),
		})
		if err == nil {
			_, err = log.Force(1, c.data)
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := CheckVersion(log); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "version") {
			t.Errorf("%x: got %v", c.data, err)
		}
	}
}
