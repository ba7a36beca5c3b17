package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Preallocate sets aside the space for a file to grow to size bytes, and leaves its length as it is.
func Preallocate(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size), file.Close())
}

// allocate returns a file with no name that holds size bytes of dir's file system.
func allocate(dir string, size int64) (*os.File, error) {
	file, err := os.OpenFile(dir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
