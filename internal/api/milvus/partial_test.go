package milvus

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// Bug 2004. One shard applied its part of a call that seemed late, and another had a conflict.
func TestAnUnchallengedCallFinishesItsPartialWriteUnderTheSameName(t *testing.T) {
	_, s := newStub(t)
	call, _ := s.beginWrite(sdkCall(t, s, sdkretry.None)(time.Second))
	var names [][16]byte
	err := call.submit(t.Context(), func(retry shardclient.Retry) error {
		names = append(names, retry.Name)
		if len(names) == 1 {
			return failure.Unknown.Errorf("%w", shardclient.ErrSuperseded)
		}
		return nil
	})
	if err != nil || len(names) != 2 || names[0] == [16]byte{} || names[0] != names[1] {
		t.Errorf("the writes were named %x: %v", names, err)
	}
}
