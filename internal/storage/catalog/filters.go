package catalog

import (
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// A restored collection stores the filters of its deletes, since they cannot find the rows that its restore held.
// Later restores of those rows need them too, so they outlast a drop. Their folder's name says when the collection opened.

const filterFolderFormat = "filters/%d/"

// FilterFolder returns where a restored collection's filters are stored.
func (c *Collection) FilterFolder() string {
	return c.ID.Folder() + fmt.Sprintf(filterFolderFormat, uint64(c.Origin.Opened))
}

// FilterLife runs from a restore. It outlasts the record of the collection's changes, which a release needs too.
func (c *Catalog) FilterLife() time.Duration { return c.EffectiveHorizon(time.Now()) + 24*time.Hour }

// KeepsFilter reports whether an object of a collection is a filter whose life has yet to end.
func (c *Catalog) KeepsFilter(id ID, object string, now time.Time) bool {
	var opened uint64
	_, err := fmt.Sscanf(object, id.Folder()+filterFolderFormat, &opened)
	return err == nil && now.Sub(hlc.Timestamp(opened).Time()) < c.FilterLife()
}
