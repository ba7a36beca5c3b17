package gateway

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAStalledShardOfARelativeHoldsBackOnlyItsOwnPosition(t *testing.T) {
	mirrors := []*growing.Segment{growing.New(10), growing.New(90), growing.New(40)}
	if got := committedByShard(mirrors, 20, 3); !slices.Equal(got, []hlc.Timestamp{20, 90, 40}) {
		t.Errorf("the positions are %v", got)
	}
	if got := committedByShard(mirrors, 20, 2); !slices.Equal(got, []hlc.Timestamp{20, 20}) {
		t.Errorf("with another number of shards, the positions are %v", got)
	}
}
