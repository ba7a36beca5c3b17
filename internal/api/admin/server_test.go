package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// Handler panics if a route has no rule. This also fails if a rule has no route.
func TestEveryCommandNeedsAnAdmin(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Create(dir, nil); err != nil {
		t.Fatal(err)
	}
	guard, err := auth.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	handler := (&Server{Layer: ops.Layer{Guard: guard}}).Handler()
	for level, want := range map[auth.Level]int{0: http.StatusUnauthorized, auth.Read: http.StatusForbidden, auth.Write: http.StatusForbidden} {
		caller, _ := auth.CallerIn(dir, level)
		for _, name := range ops.CommandOps() {
			method := http.MethodPost
			if name == "audit" || name == "audit-log" {
				method = http.MethodGet
			}
			request, reply := httptest.NewRequest(method, root+version+"/"+name, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+caller.Token)
			handler.ServeHTTP(reply, request)
			if reply.Code != want {
				t.Errorf("%s at level %d: status %d, want %d", name, level, reply.Code, want)
			}
		}
	}
	for name := range auditedFields {
		if !ops.CommandOp(name).Action {
			t.Errorf("%s has fields for the audit log, and is no action", name)
		}
	}
}
