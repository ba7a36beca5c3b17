package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// Open returns the store at location: a directory's path, or a URL such as
//
//	s3://bucket/prefix?endpoint=http://10.0.0.1:8333&region=us-east-1
//
// Repeating endpoint spreads requests over several servers of one store;
// leaving it out means Amazon's. Keys come from the usual AWS variables and
// files. A missing directory or bucket is created.
func Open(location string) (Store, error) {
	scheme, _, _ := strings.Cut(location, "://")
	switch {
	case location == "":
		return nil, errors.New("no object store given: name a directory or an s3:// URL")
	case Folder(location) != "":
		return openDir(Folder(location))
	case scheme == "s3":
		return openS3(location)
	}
	return nil, fmt.Errorf("object store scheme %q is unknown: name a directory or an s3:// URL", scheme)
}

// OpenPlace is Open for a place for backups. It creates no bucket, and takes a missing one for an error and not for an empty one.
func OpenPlace(location string) (Store, error) {
	store, err := Open(location)
	if s, ok := store.(*s3Store); ok {
		s.mustExist = true
	}
	return store, err
}

// Folder returns the directory that location names, or "" if it is another kind of store.
func Folder(location string) string {
	path := strings.TrimPrefix(location, "file://")
	if strings.Contains(path, "://") {
		return ""
	}
	return path
}

// checkName refuses names that stores would disagree on, or that would leave
// a directory. Names that start with a dot are the stores' own.
func checkName(name string) error {
	if !fs.ValidPath(name) || name[0] == '.' {
		return fmt.Errorf("invalid object name %q", name)
	}
	return nil
}

// checkFolder accepts a name followed by a slash, or "" for the whole store.
func checkFolder(folder string) error {
	if name, ok := strings.CutSuffix(folder, "/"); folder != "" && (!ok || checkName(name) != nil) {
		return fmt.Errorf("invalid folder name %q", folder)
	}
	return nil
}

func notFound(name string) error { return fmt.Errorf("%w: %s", ErrNotFound, name) }
func exists(name string) error   { return fmt.Errorf("%w: %s", ErrExists, name) }

func byName(a, b Object) int { return strings.Compare(a.Name, b.Name) }
