package catalog

import "testing"

func TestTheHistoryTellsTwoImportsOfOneFileApart(t *testing.T) {
	exported := &Collection{ID: 1, Name: "c", Notes: map[string]string{NoteCreated: "5", "schema": "{}"}}
	first, second := exported.ImportedAt(6), exported.ImportedAt(7)
	for want, def := range map[uint64]*Collection{5: exported, 6: &first, 7: &second} {
		h := History{last: map[ID]*Collection{}}
		h.add(h.version+1, &Catalog{Collections: []*Collection{def}})
		if got := uint64(h.last[1].Created()); got != want {
			t.Errorf("it was created at %d, and not at %d", want, got)
		}
		if !def.SameNotes(exported) {
			t.Error("an interrupted import could not be resumed")
		}
	}
	if exported.SameNotes(&Collection{Notes: map[string]string{NoteCreated: "6", "schema": "{}"}}) {
		t.Error("another collection passes for the exported one")
	}
}
