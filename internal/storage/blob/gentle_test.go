package blob

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGentleBodyIsWholeAndSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := bytes.Repeat([]byte("0123456789"), gentleRate/10/4), time.Now()
		if got, err := io.ReadAll(requestBody(Gently(t.Context()), data)); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("read %d bytes of %d: %v", len(got), len(data), err)
		}
		if took := time.Since(began); took.Round(10*time.Millisecond) != time.Second/4 {
			t.Errorf("a quarter of a second's bytes took %v", took)
		}
	})
}
