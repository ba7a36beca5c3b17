package ops

import (
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A collection that takes another's name, or becomes its successor, gets some of what that one has.
// A user must not be able to read or change through the one what it may not in the other.

// PermitHeir fails unless a call may have heir take a name from its last holder, and so get that one's bans and lifts.
// A user who has no right to the bans of either may do that. The refusal does not name the holder.
func (l *Layer) PermitHeir(c *Call, holder, heir *catalog.Collection) error {
	switch {
	case l.Has(c, Delete, holder) != l.Has(c, Delete, heir):
		return l.reported(c, errBansPass(c, Delete))
	case l.Has(c, Unban, holder) && !l.Has(c, Unban, heir):
		return l.reported(c, errBansPass(c, Unban))
	}
	return nil
}

func errBansPass(c *Call, need Privilege) error {
	return failure.Denied.Errorf("user %q needs %v on both collections, since this call gives one the bans and lifts of the other", c.Principal.User(), need)
}

// PermitSuccessor fails unless a call may have a collection forward its takedowns. The
// successor's rows are then deleted with it, and a copy there takes its values from the original.
func (l *Layer) PermitSuccessor(c *Call, original, successor *catalog.Collection) error {
	if c == nil {
		return nil
	}
	for _, need := range []Privilege{Query, Delete} {
		if err := l.PermitFor(c, need, c.Collection, original); err != nil {
			return err
		}
	}
	return l.PermitHeir(c, original, successor)
}
