package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// checkKeyType refuses to give a name to a collection with another type of key, while the name has a ban in force that
// cannot be converted exactly. If the catalog no longer knows the name's type, the bans' digests tell it.
func (g *Gateway) checkKeyType(ctx context.Context, before *catalog.Catalog, name string, to *catalog.Collection) error {
	last, known := before.KeyTypeOf(name)
	if known && last == to.Schema.Key.Type || !known && to.Origin != nil {
		return nil
	}
	inexact, err := g.BanSource(name).Inconvertible(ctx, to.Schema.Key.Type, known)
	if errors.Is(err, blob.ErrDamaged) && !known {
		return nil // The shards that can read their bans still serve, and the others report the damage.
	}
	if err != nil {
		return errBansUnread(name, err)
	}
	if inexact == 0 {
		return nil
	}
	cause := fmt.Sprintf("its bans of string keys, %d in all, are kept only as digests and would not bind integers", inexact)
	if to.Schema.Key.Type == schema.String {
		cause = `its ban of the key 0 would bind "" and not "0"`
	}
	return failure.Invalid.Errorf("the name %q cannot pass to a collection with another type of key, because %s. "+
		"Keep the type, or use a new name and ban the keys there", name, cause)
}
