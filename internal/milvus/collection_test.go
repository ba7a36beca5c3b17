package milvus

import (
	"context"
	"errors"
	"testing"
)

// Bug 94: a read failed once five changes of the index had overtaken it.
func TestAReadOutlastsAnyNumberOfRedefinitions(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	attempts := 0
	_, err := withCurrentDefinition(ctx, func() (int, error) {
		if attempts++; attempts <= 100 {
			return 0, errRedefined
		}
		return 0, nil
	})
	if err != nil {
		t.Errorf("after %d attempts: %v", attempts, err)
	}
	leave()
	if _, err := withCurrentDefinition(ctx, func() (int, error) { return 0, errRedefined }); !errors.Is(err, errRedefined) {
		t.Errorf("after its caller had left: %v", err)
	}
}
