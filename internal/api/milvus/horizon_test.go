package milvus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
)

func (g *stub) Horizon() time.Duration { return g.catalog.Horizon() }

func TestACallOlderThanTheHorizonIsStopped(t *testing.T) {
	g, s := newStub(t)
	g.catalog.HorizonSetting = time.Minute
	for _, kind := range []sdkretry.SDK{sdkretry.Python, sdkretry.Node, sdkretry.Go} {
		call := sdkCall(t, s, kind)
		_, insertErr := s.insert(call(61*time.Second), validInsert(nil))
		_, deleteErr := s.delete(call(62*time.Second), &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1]"})
		for _, err := range []error{insertErr, deleteErr} {
			if !strings.Contains(fmt.Sprint(err), "horizon") || g.mutation != nil {
				t.Errorf("a late call of SDK %d gave %v", kind, err)
			}
		}
	}
	now := time.Now().UnixMilli()
	for age, stopped := range map[int64]bool{61_000: true, 50_000: false} {
		id := fmt.Sprintf("%s%032x:%d:%d", sdkretry.RequestIDPrefix, age, now+60_000, now-age)
		if _, err := s.insert(sdkCall(t, s, sdkretry.Python)(0, "client-request-id", id), validInsert(nil)); (err != nil) != stopped {
			t.Errorf("a prompt attempt with a retry ID made %d ms ago gave %v", age, err)
		}
	}
}
