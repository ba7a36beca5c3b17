package gateway

import (
	"testing"
	"time"
)

func TestAVersionNeverSeemsOlderThanItIs(t *testing.T) {
	const last = 3 * maxSightings
	var h versionHistory
	at := func(version uint64) time.Time { return time.Unix(int64(version), 0) }
	for version := uint64(1); version <= last; version++ {
		h.note(version, at(version))
		h.note(version, at(version+1))
	}
	for version := uint64(0); version <= last; version++ {
		got := h.firstAfter(at(version))
		if got > version+1 || version > last-maxSightings/2 && got != version+1 {
			t.Fatalf("when version %d was new, the next is said to have been %d", version, got)
		}
	}
	if len(h.sightings) > maxSightings {
		t.Errorf("it keeps %d sightings", len(h.sightings))
	}
}
