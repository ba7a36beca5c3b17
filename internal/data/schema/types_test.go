package schema

import (
	"bytes"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

func TestAValueOfALaterTypeIsSkippedAndKept(t *testing.T) {
	row := []byte{40, 3, 'a', 'b', 'c', byte(Int64), 14}
	if got := Attr(row, 1); got.Type != Int64 || got.Int != 7 {
		t.Errorf("the value after it is %v", got)
	}
	if again := AppendAttrs(nil, []Value{Attr(row, 0), Attr(row, 1), Attr(row, 2)}); !bytes.Equal(again, row) {
		t.Errorf("the row is written back as %v", again)
	}
	if err := codec.Unmarshal(row[:5], new(Value)); !errors.Is(err, codec.ErrTooNew) {
		t.Errorf("as a filter's constant it gives %v", err)
	}
}

func TestTheDynamicFieldNeedNotBeLast(t *testing.T) {
	s := Schema{Key: Field{ID: 100, Name: "id", Type: Int64}, Vector: "v", VectorID: 101, Dim: 2, Dynamic: true}
	for _, name := range []string{DynamicField, "added"} {
		s.Attrs = append(s.Attrs, Field{ID: s.NextFieldID(), Name: name, Type: JSON, Nullable: true})
	}
	if err := s.Check(); err != nil || s.DynamicAttr() != 0 || s.Attrs[1].ID != 103 {
		t.Errorf("%+v: %v", s, err)
	}
	for _, bad := range []string{"id", DynamicField} {
		s.Attrs[1].Name = bad
		if s.Check() == nil {
			t.Errorf("a last field named %q is accepted", bad)
		}
	}
}
