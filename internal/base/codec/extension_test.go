package codec

import (
	"errors"
	"testing"
)

const (
	tagHint  = Tag(1)
	tagLimit = Tag(2) | Required
)

// oldMessage is a message as one release has it, and newMessage is the same in the next.
// Each has a field after its extensions, as a value that is nested in another does.
type oldMessage struct {
	id, last uint64
	skipped  bool
}

func (m *oldMessage) Encode(w *Writer) {
	w.Uint(m.id)
	w.EndExtensions()
	w.Uint(m.last)
}

func (m *oldMessage) Decode(r *Reader) {
	m.id, m.skipped, m.last = r.Uint(), r.Extensions(nil), r.Uint()
}

type newMessage struct {
	id, last, limit uint64
	hint            string
}

func (m *newMessage) Encode(w *Writer) {
	w.Uint(m.id)
	if m.hint != "" {
		w.Extension(tagHint, func() { w.Text(m.hint) })
	}
	if m.limit != 0 {
		w.Extension(tagLimit, func() { w.Uint(m.limit) })
	}
	w.EndExtensions()
	w.Uint(m.last)
}

func (m *newMessage) Decode(r *Reader) {
	m.id = r.Uint()
	r.Extensions(func(tag Tag) bool {
		switch tag {
		case tagHint:
			m.hint = r.Text()
		case tagLimit:
			m.limit = r.Uint()
		default:
			return false
		}
		return true
	})
	m.last = r.Uint()
}

func TestExtensionsBetweenReleases(t *testing.T) {
	full := newMessage{id: 1, last: 2, limit: 300, hint: "near"}
	var same, fromOld newMessage
	if err := Unmarshal(Marshal(&full), &same); err != nil || same != full {
		t.Errorf("new to new: %+v, %v", same, err)
	}
	if err := Unmarshal(Marshal(&oldMessage{id: 1, last: 2}), &fromOld); err != nil || fromOld != (newMessage{id: 1, last: 2}) {
		t.Errorf("old to new: %+v, %v", fromOld, err)
	}
	var old oldMessage
	if err := Unmarshal(Marshal(&newMessage{id: 1, last: 2, hint: "near"}), &old); err != nil || old != (oldMessage{1, 2, true}) {
		t.Errorf("an ignorable extension, new to old: %+v, %v", old, err)
	}
	if err := Unmarshal(Marshal(&full), &old); !errors.Is(err, ErrTooNew) {
		t.Errorf("a required extension, new to old: %v", err)
	}
}

func TestDamagedExtensionsAreMalformed(t *testing.T) {
	whole := Marshal(&newMessage{id: 1, last: 2, limit: 300, hint: "near"})
	inputs := [][]byte{
		{1, byte(tagLimit), 2, 0, 0, 0, 5, 5, 0, 2}, // a body that is longer than its field
		{1, byte(tagLimit), 0, 0, 0, 0, 5, 0, 2},    // and one that is shorter
	}
	for n := range whole {
		inputs = append(inputs, whole[:n])
	}
	for _, input := range inputs {
		if err := Unmarshal(input, new(newMessage)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%v: %v", input, err)
		}
	}
}

func roundTrip(w *Writer, m *newMessage) {
	w.Buf = w.Buf[:0]
	m.Encode(w)
	m.Decode(NewReader(w.Buf))
}

func TestExtensionsAllocateNothing(t *testing.T) {
	w, m := Writer{Buf: make([]byte, 64)}, newMessage{id: 1, limit: 7}
	if n := testing.AllocsPerRun(100, func() { roundTrip(&w, &m) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkExtensions(b *testing.B) {
	var w Writer
	b.Run("no list", func(b *testing.B) {
		for b.Loop() {
			w.Buf = w.Buf[:0]
			w.Uint(1)
			w.Uint(2)
			r := Reader{buf: w.Buf}
			r.Uint()
			r.Uint()
		}
	})
	for name, m := range map[string]*newMessage{"empty list": {id: 1}, "one": {id: 1, limit: 7}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				roundTrip(&w, m)
			}
		})
	}
}

func TestAnyMessageCanGainTrailingExtensions(t *testing.T) {
	for tag, want := range map[Tag]error{tagHint: nil, tagLimit: ErrTooNew} {
		w := Writer{Buf: Marshal(&oldMessage{id: 1, last: 2})}
		w.Extension(tag, func() { w.Uint(7) })
		var m oldMessage
		if err := Unmarshal(w.Buf, &m); !errors.Is(err, want) || m.last != 2 {
			t.Errorf("extension %#x: %+v, %v", tag, m, err)
		}
		for _, damaged := range [][]byte{w.Buf[:len(w.Buf)-1], append(Marshal(&m), 0), append(Marshal(&m), "some text"...)} {
			if err := Unmarshal(damaged, &m); !errors.Is(err, ErrMalformed) {
				t.Errorf("%v: %v", damaged, err)
			}
		}
	}
}
