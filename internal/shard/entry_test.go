package shard

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/codec"
)

func TestAnUnknownVersionIsRefused(t *testing.T) {
	for _, v := range []codec.Decoder{&entry{}, &memory{}} {
		if err := codec.Unmarshal([]byte{revokingFormat + 1}, v); err == nil || !strings.Contains(err.Error(), "has version 3") {
			t.Errorf("%T: %v", v, err)
		}
	}
}
