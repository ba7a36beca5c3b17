package houserules

import (
	"fmt"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	reads "github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// messages are the bodies that nodes send one another.
var messages = []any{
	protocol.Raft{}, protocol.Request{}, protocol.Reply{}, protocol.Feed{},
	protocol.AskInspection{}, protocol.Inspection{}, protocol.Resume{}, protocol.Force{}, protocol.AskMirror{}, protocol.Mirror{},
	protocol.ReadSealed{}, reads.Result{}, protocol.AskPage{}, protocol.Page{}, protocol.AskParcel{}, protocol.AskRange{},
	protocol.AskKeys{}, protocol.Keys{}, protocol.Locate{}, protocol.Located{}, protocol.AskNews{}, protocol.News{},
	protocol.AskBacklog{}, protocol.Backlog{}, protocol.Seal{}, protocol.Prepare{}, protocol.Prepared{},
	protocol.SealJob{}, protocol.Sealed{}, protocol.CompactJob{}, protocol.Compacted{}, protocol.MergeJob{},
	protocol.Abridged[protocol.MergeJob, *protocol.MergeJob]{},
	protocol.Upkeep{}, protocol.UpkeepState{}, protocol.Standings{}, protocol.HandOver{}, protocol.AskVouch{}, protocol.Vouch{},
	protocol.Fence{}, protocol.RecordDrop{}, protocol.SnapshotPin{}, protocol.KeepViews{}, protocol.AskChangedKeys{}, protocol.ChangedKeys{},
	protocol.ReadStore{}, protocol.StoreData{},
	protocol.AskChallenge{}, protocol.ChallengeFound{},
}

// shapes has a digest of the messages' fields at each version of the protocol.
var shapes = map[int]uint32{2: 0xcdff3d2a, 3: 0xcf8acd1e, 4: 0x4eec1c27, 5: 0x5a909690, 6: 0xd782da4a, 7: 0xd782da4a, 8: 0x606fedfc, 9: 0xcb3b81f3, 10: 0x564872a4, 11: 0x34d83fb4, 12: 0x274d4dfd, 13: 0xa6336a95, 14: 0xfb16cc1e, 15: 0xda137066, 16: 0xf090c7e0, 17: 0xec3e3d55, 18: 0xe1537a79, 19: 0xa97412a5, 20: 0x33428183, 21: 0xd4fae600, 22: 0xafc6c9be, 23: 0xdff444e0, 24: 0x33f0870a, 25: 0x6ec168b1, 26: 0xe1706268, 27: 0x462205c8, 28: 0xe8f7b18c, 29: 0x38ef5921, 30: 0xfb780347, 31: 0xc4a3e654, 32: 0x5c9506dc}

// A node ignores a JSON field that it does not know, and misreads a binary one. Either
// can lose rows, so nodes whose messages differ must refuse each other.
func TestTheProtocolsVersionRisesWithItsMessages(t *testing.T) {
	shape := fmt.Sprint(int(failure.Unknown)) // the last of the codes
	for _, m := range messages {
		shape += shapeOf(reflect.TypeOf(m))
	}
	if sum := crc32.ChecksumIEEE([]byte(shape)); sum != shapes[transport.Version] {
		t.Errorf("the messages are not those of version %d: raise transport.Version, and list it in shapes with %#08x", transport.Version, sum)
	}
}

// shapeOf describes a type by its exported fields, all the way down.
func shapeOf(t reflect.Type) string {
	shape := t.Kind().String()
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return shape + " of " + shapeOf(t.Elem())
	case reflect.Struct:
		for i := range t.NumField() {
			if field := t.Field(i); field.IsExported() {
				shape += fmt.Sprintf("(%s %s)", field.Name, shapeOf(field.Type))
			}
		}
	}
	return shape
}

func TestTheGuideGivesTheCurrentMessageVersion(t *testing.T) {
	if want := fmt.Sprintf("Messages between nodes are at version %d,", transport.Version); !strings.Contains(read(t, "docs/operations.md"), want) {
		t.Errorf("docs/operations.md must say %q", want)
	}
}
