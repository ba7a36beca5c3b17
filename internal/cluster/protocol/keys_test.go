package protocol

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

var sampleBookmark = Bookmark{Region: 300, Copy: 1 << 63, Row: 70_000}

func FuzzAskKeys(f *testing.F) {
	fuzzMessage(f, &AskKeys{Collection: 1, Stamp: 2, Partitions: 5, From: []Bookmark{sampleBookmark, {}}})
}

func FuzzKeys(f *testing.F) {
	fuzzMessage(f, &Keys{Regions: []RegionKeys{{sampleBookmark, []uint64{1, 2}, true}, {}}})
}

func FuzzLocate(f *testing.F) { fuzzMessage(f, &Locate{Collection: 1, Stamp: 2, Hashes: []uint64{3}}) }

func FuzzLocated(f *testing.F) { fuzzMessage(f, &Located{Regions: []view.RegionID{1, 300}}) }
