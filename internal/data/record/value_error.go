package record

import "fmt"

// ValueError is a fault of one value. Its text may quote the value, so it must not be kept where erasure does not reach.
type ValueError struct {
	// Place names the column or the field, and quotes nothing of the row.
	Place string
	Cause error
}

func (e *ValueError) Error() string { return e.Place + ": " + e.Cause.Error() }

func (e *ValueError) Unwrap() error { return e.Cause }

func errInColumn(name string, cause error) error {
	return &ValueError{fmt.Sprintf("column %q", name), cause}
}

func errInField(name string, cause error) error {
	return &ValueError{fmt.Sprintf("field %q", name), cause}
}
