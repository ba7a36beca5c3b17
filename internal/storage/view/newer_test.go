package view

import (
	"errors"
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

func TestRecordsOfOtherReleases(t *testing.T) {
	_, first, second := history()
	ledger := NewLedger(nil, second.Collection)

	older := encodeRecord(first, second)
	older[0] = firstBinaryVersion
	if got, err := ledger.decode(second.Number, older[:len(older)-1]); err != nil || fmt.Sprint(got) != fmt.Sprint(second) {
		t.Errorf("a record without Reverted is read as %v, %v", got, err)
	}

	newer := codec.Writer{Buf: encodeRecord(first, second)}
	newer.Extension(100, func() { newer.Uint(1) })
	if _, err := ledger.decode(second.Number, newer.Buf); !errors.Is(err, codec.ErrTooNew) || errors.Is(err, ErrInvalid) {
		t.Errorf("a record with an unknown extension gives %v", err)
	}
}
