package disk

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 691. A transfer of part of a block stands in for one of 4 KiB on a file system with larger blocks.
func TestADurableFileOutlivesARefusedAlignment(t *testing.T) {
	f, err := OpenDurable(filepath.Join(t.TempDir(), "log"), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.File.WriteAt([]byte("entry"), 1); !errors.Is(err, unix.EINVAL) {
		t.Skip("this file system needs no alignment")
	}
	if _, err := f.WriteAt([]byte("entry"), 1); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, 5)
	if _, err := f.ReadAt(got, 1); err != nil || string(got) != "entry" {
		t.Errorf("read %q: %v", got, err)
	}
	if flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); err != nil || flags&durableFlags == 0 {
		t.Errorf("its writes are no longer synced: flags %x, %v", flags, err)
	}
}
