package failure

import "errors"

// Reason says more exactly than a Code why something failed, for a caller that acts on that. Like
// a Code it is an error, for use with %w and errors.Is, and it keeps its identity across the network.
type Reason uint8

// The reasons. Their numbers are sent, and a node ignores one that it does not know.
const (
	// VectorsUnreadable means that a query node failed a read for want of the object store.
	VectorsUnreadable Reason = 1
	// NotPinned means that a node lacks the snapshot of an iterator.
	NotPinned Reason = 10
)

var reasons = map[Reason]string{
	VectorsUnreadable: "cannot read vectors from the object store",
	NotPinned:         "this gateway does not have it",
}

func (r Reason) Error() string { return reasons[r] }

// ReasonOf returns the outermost reason in err, or zero if there is none.
func ReasonOf(err error) Reason {
	reason, _ := errors.AsType[Reason](err)
	return reason
}
