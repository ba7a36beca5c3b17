package milvus

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// Each page of an iterator is compiled under the current definition, and read at the first page's snapshot.
// So a page is refused if its name, its metric or one of its fields meant something else at that snapshot.

// maxChangeLead is how far ahead of the logs the time of a change may be. Any later one is from a wrong clock.
const maxChangeLead = 2 * time.Second

// redefinedAt returns when a page last changed its meaning. Mentions are the texts in which it may name fields.
func (s *server) redefinedAt(ctx context.Context, c *collection, o *options, mentions []string) (at hlc.Timestamp) {
	if o.collectionID == 0 { // An ID is better evidence, and has been checked.
		at = c.Created()
	}
	if o.collectionID == 0 && c.Naming.NamedIn != 0 {
		for _, move := range s.gateway.Catalog(ctx).MovesOf(c.fullName) {
			if move.From != c.ID {
				at = max(at, move.At)
			}
		}
	}
	for _, text := range mentions {
		for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			at = max(at, c.RedefinedAt(word))
		}
	}
	return at
}

// checkPageDefinition refuses a later page whose snapshot precedes its definition. A first page waits until its snapshot cannot.
func (s *server) checkPageDefinition(ctx context.Context, c *collection, page *gateway.Page, o *options, outputs []string, mentions ...string) error {
	if page == nil {
		return nil
	}
	changed := s.redefinedAt(ctx, c, o, slices.Concat(outputs, mentions))
	for changed != 0 && page.Snapshot <= changed {
		now, err := s.gateway.Now(ctx, c.ID)
		switch {
		case err != nil || changed > now.Add(maxChangeLead):
			return err
		case page.Snapshot != 0:
			return invalid("since this iterator began, %q has passed to another collection, or its metric or a field that the iterator names has changed; "+
				"start a new iterator", c.Name)
		case now > changed:
			return nil
		}
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
