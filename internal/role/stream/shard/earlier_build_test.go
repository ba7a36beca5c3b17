package shard

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/test/regression"
)

// Entries have gained fields since 5685f9e, and still begin with version 1. A replica that starts on a log
// of that build panics again and again with "malformed encoding". It should read the entry, or refuse it by its version.
func TestEntryOfAnEarlierBuild(t *testing.T) {
	const at = 471629697395458048
	var tick codec.Writer // as 5685f9e wrote it: the version, the time, and no writes, joins or leaves
	tick.Byte(1)
	tick.Uint64(at)
	for range 3 {
		tick.Count(0)
	}
	var e entry
	err := codec.Unmarshal(tick.Buf, &e)
	if err == nil && e.time != at || err != nil && !strings.Contains(err.Error(), "version") {
		regression.Fatalf(t, 120, "the entry was neither read nor refused for its version: %v", err)
	}
}
