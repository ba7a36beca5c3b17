package blob

import (
	"cmp"
	"context"
)

// DeleteAll tries to delete each of some objects until ctx ends, and returns the first error.
// An object that the store refuses to delete, as under a legal hold, therefore holds up no other.
func DeleteAll(ctx context.Context, store Store, objects []Object) (first error) {
	for _, object := range objects {
		if ctx.Err() != nil {
			return cmp.Or(first, ctx.Err())
		}
		first = cmp.Or(first, store.Delete(ctx, object.Name))
	}
	return first
}
