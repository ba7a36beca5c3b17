package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// KeyType returns the type of key of the collection that has a name, or zero if none has.
func (c Client) KeyType(ctx context.Context, name string) (schema.Type, error) {
	def, err := c.Describe(ctx, name)
	if errors.Is(err, failure.NotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return def.Schema.Key.Type, nil
}

// ImportBindingBans is ImportBans for a source whose keys have some type, which is zero if that is not known. It imports
// every ban that binds its key in the collection, and then fails if there are others, as it does each time that it is repeated.
func (c Client) ImportBindingBans(ctx context.Context, name string, source ban.Source, from schema.Type) (int, error) {
	to, err := c.KeyType(ctx, name)
	if err != nil {
		return 0, err
	}
	if to == 0 { // The name's next holder is checked when it takes the name.
		return c.ImportBans(ctx, name, source)
	}
	unbound, err := source.Unbound(ctx, from, to, c.BansOf(name))
	if err != nil {
		return 0, err
	}
	if to == schema.String && from == 0 && len(unbound) > 0 { // It may be a ban of "", which must not be left out.
		copied, err := c.ImportBans(ctx, name, source)
		return copied, errors.Join(err, fmt.Errorf(`a ban of 0 or "" now binds "" in %q; if the integer was meant, ban "0" there`, name))
	}
	copied, err := c.ImportBans(ctx, name, source.WithoutBansOf(unbound))
	if err != nil || len(unbound) == 0 {
		return copied, err
	}
	cause := `bans of strings are kept only as digests, and bind integers only if they are numbers of up to 11 characters`
	if to == schema.String {
		cause = `a ban of 0 would bind "" and not "0"`
	}
	return copied, fmt.Errorf("%q has another type of key, so the bans of %d keys were not copied: %s. The others were. Ban those keys in %[1]q yourself", name, len(unbound), cause)
}
