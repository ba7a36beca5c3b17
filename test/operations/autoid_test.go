package operations

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/client"
)

// Rows without keys must not all be stored under the key 0 (bug 267).
func TestTheGoClientWritesRowsWithAutoIDs(t *testing.T) {
	t.Parallel()
	s := valueSite{site: start(t, small)}
	s.rest("collections/create", map[string]any{"collectionName": "auto", "dimension": 4, "autoID": true}, nil)
	c, err := client.Open[int64](t.Context(), s.client, "auto")
	s.check(err)
	keys, _, err := c.InsertNew(t.Context(), row(0, 1), row(0, 2))
	s.check(err)
	_, err = c.Insert(t.Context(), row(keys[1], 3))
	s.check(err)
	if _, err := c.Insert(t.Context(), row(keys[0], 4), row(0, 5)); !errors.Is(err, client.ErrRefused) {
		t.Errorf("rows with and without keys in one call give %v", err)
	}
	s.expect("auto", rows{keys[0]: 1, keys[1]: 3})

	same := row(0, 6)
	for range 3 {
		_, err := c.Insert(t.Context(), same)
		s.check(err)
	}
	if all, err := c.Count(t.Context(), client.Options{}); err != nil || all.Count != 5 {
		t.Errorf("five rows were confirmed, and there are %d: %v", all.Count, err)
	}
}
