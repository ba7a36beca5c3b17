//go:build !linux

package disk

import (
	"errors"
	"os"
)

// Preallocate sets space aside only on Linux.
func Preallocate(string, int64) error { return errors.ErrUnsupported }

func allocate(string, int64) (*os.File, error) { return nil, errors.ErrUnsupported }
