package sealed

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/role/query/image"
)

// Each loaded region has three local files, whose names differ only in these suffixes.
const (
	originalsSuffix = ".originals"
	imageSuffix     = ".image"
	livenessSuffix  = imageSuffix + image.LivenessSuffix
)

// newPath returns the name of a new region's files, without a suffix.
func (h *Host) newPath() string { return filepath.Join(h.dir, fmt.Sprintf("%016x", rand.Uint64())) }

// foundImages lists the images that an earlier process left in the host's folder.
type foundImages struct {
	mu      sync.Mutex // guards the map and its values
	byFile  map[string]*foundImage
	crowded atomic.Bool // see Host.StartedFull
}

type foundImage struct {
	path    string // without a suffix
	claimed bool   // by Restore, whose region then owns the files
}

func removeFiles(path string) error {
	return errors.Join(os.RemoveAll(path+imageSuffix), os.RemoveAll(path+originalsSuffix), os.RemoveAll(path+livenessSuffix))
}

// FindImages looks for the images of an earlier process, and deletes everything else in the folder.
// It must be called before any region is loaded.
func (h *Host) FindImages() error {
	entries, err := os.ReadDir(h.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return os.RemoveAll(h.dir)
	}
	h.images.crowded.Store(h.MeasureDisk().ForInserts() < 0)
	found, kept := map[string]*foundImage{}, map[string]bool{}
	for _, entry := range entries {
		path, isImage := strings.CutSuffix(filepath.Join(h.dir, entry.Name()), imageSuffix)
		if !isImage {
			continue
		}
		header, err := image.ReadHeader(path + imageSuffix)
		if err == nil && found[header.File] == nil {
			found[header.File] = &foundImage{path: path}
			kept[path+imageSuffix], kept[path+originalsSuffix], kept[path+livenessSuffix] = true, true, true
		}
	}
	for _, entry := range entries {
		if path := filepath.Join(h.dir, entry.Name()); !kept[path] {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	h.images.mu.Lock()
	defer h.images.mu.Unlock()
	h.images.byFile = found
	return err
}

// StartedFull reports whether FindImages found the disk nearly full. The images should then
// be deleted wherever the store has their rows, so that a restart makes room.
func (h *Host) StartedFull() bool { return h.images.crowded.Load() }

// HasImage reports whether an image was found for the region with a base file, and has not been dropped.
// The region may have been restored from it already.
func (h *Host) HasImage(file string) bool {
	h.images.mu.Lock()
	defer h.images.mu.Unlock()
	return h.images.byFile[file] != nil
}

// HasImages reports whether HasImage is true of any file.
func (h *Host) HasImages() bool {
	h.images.mu.Lock()
	defer h.images.mu.Unlock()
	return len(h.images.byFile) > 0
}

// DropImages forgets the images of the base files that keep rejects, and deletes those that no region has claimed.
func (h *Host) DropImages(keep func(file string) bool) (err error) {
	var unclaimed []string
	h.images.mu.Lock()
	for file, found := range h.images.byFile {
		if keep(file) {
			continue
		}
		delete(h.images.byFile, file)
		if !found.claimed {
			unclaimed = append(unclaimed, found.path)
		}
	}
	h.images.mu.Unlock()
	for _, path := range unclaimed {
		err = errors.Join(err, removeFiles(path))
	}
	return err
}

// unclaimed returns what claim would now.
func (f *foundImages) unclaimed(file string) (path string, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found := f.byFile[file]
	if found == nil || found.claimed {
		return "", false
	}
	return found.path, true
}

// claim gives the caller the files of an image. Each is given once, so a region that is loaded afresh never meets the same fault.
func (f *foundImages) claim(file string) (path string, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found := f.byFile[file]
	if found == nil || found.claimed {
		return "", false
	}
	found.claimed = true
	return found.path, true
}
