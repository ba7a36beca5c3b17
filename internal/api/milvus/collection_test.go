package milvus

import (
	"context"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
)

// Bug 94: a read failed once five changes of the index had overtaken it.
func TestAReadOutlastsAnyNumberOfRedefinitions(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	attempts := 0
	_, err := withCurrentDefinition(ctx, func() (int, error) {
		if attempts++; attempts <= 100 {
			return 0, ops.ErrRedefined
		}
		return 0, nil
	})
	if err != nil {
		t.Errorf("after %d attempts: %v", attempts, err)
	}
	leave()
	if _, err := withCurrentDefinition(ctx, func() (int, error) { return 0, ops.ErrRedefined }); !errors.Is(err, ops.ErrRedefined) {
		t.Errorf("after its caller had left: %v", err)
	}
}

// Otherwise a few reads that a stream of changes keeps overtaking would fill the budget.
func TestAReadThatStartsAgainIsChargedOnce(t *testing.T) {
	const parsedBytes = 1 << 20
	_, s := newStub(t)
	c, attempts := newCall(t.Context(), s, "Query"), 0
	c.Request.Use(&s.budgets.Reads)
	_, err := withCurrentDefinition(c, func() (int, error) {
		attempts++
		if err := c.Reserve(parsedBytes); err != nil || attempts == 100 {
			return 0, err
		}
		return 0, ops.ErrRedefined
	})
	if err != nil || c.Request.Bytes() != admission.CallBytes+parsedBytes {
		t.Errorf("after %d attempts it holds %d bytes: %v", attempts, c.Request.Bytes(), err)
	}
}
