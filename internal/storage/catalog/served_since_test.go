package catalog

import "testing"

// Bug 1102. The next holder's logs were idle, so they date its taking of the name before the drop.
func TestANameThatPassesAfterADropDoesNotShortenTheDroppedHoldersTenure(t *testing.T) {
	dropped := &Collection{ID: 2, Name: "c"}
	dropped.MarkDropped(217)
	c := &Catalog{Moves: []Move{{Name: "c", Version: 7, At: 274, Taken: 200}}}
	if since := c.ServedSince(dropped, "c", 13); since != 13 {
		t.Errorf("it has served since %d, want 13", since)
	}
	dropped.Naming.NamedIn = 8 // That move was its own taking.
	if since := c.ServedSince(dropped, "c", 13); since != 200 {
		t.Errorf("it has served since %d, want 200", since)
	}
}
