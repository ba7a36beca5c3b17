package console

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// Bug 700. The gateway would panic if it were used.
func TestASearchWaitsForItsTurn(t *testing.T) {
	c := &Console{gateway: &gateway.Gateway{}, searches: admission.NewConsoleQueue()}
	for c.searches.TryAcquire() {
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := c.rows(ctx, rowsQuery{collection: "c"}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}
