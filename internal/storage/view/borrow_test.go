package view

import "testing"

func TestWideRowsAreBorrowedOnlyWhenTheirKeysWeighAsMuch(t *testing.T) {
	v, r := &View{Deltas: []Delta{{Through: 1, Bytes: 100 << 20}}}, &Region{Bytes: 1 << 20}
	if narrow, wide := v.WorthBorrowing(r, 128), v.WorthBorrowing(r, 768); !narrow || wide {
		t.Errorf("borrowing narrow rows: %v; wide rows: %v", narrow, wide)
	}
}
