package ban

import (
	"context"
	"crypto/rand"
	"path"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A collection keeps its ledger whatever it is called. When it gives up any other name, it leaves a link
// to that ledger under the name, so that the name's next holder inherits the bans however much later it comes.

const linksFolder = "links/"

// Link notes that the bans of l's name include those in another ledger.
func (l Ledger) Link(ctx context.Context, other string) error {
	return l.store.Put(ctx, l.folder+linksFolder+rand.Text()+"/"+other, []byte{fileVersion})
}

// Links returns the names of the linked ledgers. Call clear once a collection that holds the name has all their records.
func (l Ledger) Links(ctx context.Context) (others []string, clear func() error, err error) {
	objects, err := l.store.List(ctx, l.folder+linksFolder)
	for _, object := range objects {
		others = append(others, path.Base(object.Name))
	}
	return others, func() error { return blob.DeleteAll(ctx, l.store, objects) }, err
}

// LinksExcept returns a function that removes the links which l has now, apart from those to one ledger.
func (l Ledger) LinksExcept(ctx context.Context, kept string) (clear func() error, err error) {
	objects, err := l.store.List(ctx, l.folder+linksFolder)
	objects = slices.DeleteFunc(objects, func(o blob.Object) bool { return path.Base(o.Name) == kept })
	return func() error { return blob.DeleteAll(ctx, l.store, objects) }, err
}

func isLink(nameInFolder string) bool { return strings.HasPrefix(nameInFolder, linksFolder) }
