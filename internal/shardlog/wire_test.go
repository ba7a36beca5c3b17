package shardlog

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/codec"
)

func TestAMessageOfAnUnknownVersionIsRefused(t *testing.T) {
	if err := codec.Unmarshal([]byte{wireVersion + 1}, &envelope{}); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Error(err)
	}
}
