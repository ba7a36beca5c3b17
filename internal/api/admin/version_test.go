package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// The backup command of ef1d3e8 would report success, and store a definition without its declared schema.
func TestAnUnversionedProgramCannotCopyACollection(t *testing.T) {
	s := &Server{Node: cluster.Node{State: cluster.NewState(blob.NewMemory(), nil, nil)}, Gateway: &gateway.Gateway{}}
	for _, route := range []string{"snapshot", "describe", "create"} {
		reply := httptest.NewRecorder()
		s.Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/admin/v1/"+route, nil))
		if !strings.Contains(reply.Body.String(), "too old for the cluster") {
			t.Errorf("%s: %q", route, reply.Body)
		}
	}
}
