// Package blob is the object store: a directory, or an S3 bucket.
//
// Invariant: an object is written once, appears whole or not at all, and is
// durable when Put returns. S3 checks every upload against its digest, and a
// directory reads every file back.
package blob

import (
	"context"
	"errors"
)

var (
	// ErrNotFound means that no object has the name.
	ErrNotFound = errors.New("no such object")
	// ErrShort means that the object ends before the range that ReadAt was asked for does.
	ErrShort = errors.New("the object is too short")
	// ErrExists means that Put found the name taken.
	ErrExists = errors.New("object already exists")
)

// Store holds objects under slash-separated names. It is safe for concurrent
// use, by several processes too.
type Store interface {
	// Put creates an object, or returns ErrExists. Of any number of racing
	// Puts, one at most succeeds. After another error the outcome is unknown.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns a whole object.
	Get(ctx context.Context, name string) ([]byte, error)
	// ReadAt fills p from the object, starting at offset, or returns an error.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	// List returns the objects at any depth under folder, which ends in a
	// slash, sorted by name.
	List(ctx context.Context, folder string) ([]Object, error)
	// Delete removes an object. It is not an error if there is none.
	Delete(ctx context.Context, name string) error
}

// Object describes one stored object.
type Object struct {
	Name string
	Size int64
}
