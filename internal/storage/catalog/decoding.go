package catalog

import "reflect"

// DecodesLike reports whether every write means the same under two definitions of one collection.
// It lists what cannot matter, so a field that is added to Collection counts until it is listed.
func (c *Collection) DecodesLike(other *Collection) bool {
	if c.Epoch == other.Epoch {
		return true
	}
	if !c.HasForcesOf(other) { // Its rows must say that they were listed after the force.
		return false
	}
	like := *c
	like.Epoch, like.ChangedIn, like.LastRemovals = other.Epoch, other.ChangedIn, other.LastRemovals
	like.Name, like.Naming, like.FormerKeys = other.Name, other.Naming, other.FormerKeys
	like.Shards, like.Indexes, like.Released = other.Shards, other.Indexes, other.Released
	return reflect.DeepEqual(&like, other)
}
