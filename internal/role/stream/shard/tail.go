package shard

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// ReadTail returns the writes in a log that has just been opened, committed or not. None after floor is missing.
// It only decodes the entries, since applying them may be what makes a replica panic.
func ReadTail(log *raftlog.Replica) (floor hlc.Timestamp, changes []*growing.Change, err error) {
	var s state
	if base := log.Base(); len(base.Data) > 0 {
		if err := codec.Unmarshal(base.Data, &s.memory); err != nil {
			return 0, nil, fmt.Errorf("its snapshot at index %d: %w", base.Index, err)
		}
	}
	floor = s.floor
	for _, held := range log.Unapplied() {
		if len(held.Data) == 0 {
			continue
		}
		var e entry
		err := codec.UnmarshalInPlace(held.Data, &e)
		if err == nil {
			err = s.unstage(&e)
		}
		if err != nil {
			return 0, nil, fmt.Errorf("its entry at index %d: %w", held.Index, err)
		}
		floor = max(floor, e.floor)
		for i := range e.writes {
			changes = append(changes, e.writes[i].change())
		}
	}
	return floor, changes, nil
}
