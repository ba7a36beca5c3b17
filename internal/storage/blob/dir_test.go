package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// platter is what would be left of a dirStore after a power cut: each file's bytes
// and each folder's names, as they were when it was last synced.
type platter struct {
	t       *testing.T
	store   dirStore
	files   []syncedFile
	names   map[string]bool
	failing func(fs.FileInfo) bool
}

type syncedFile struct {
	info fs.FileInfo
	data string
}

var errSync = errors.New("the sync failed")

func newPlatter(t *testing.T) *platter {
	store, err := openDir(t.TempDir())
	must(t, err)
	p := &platter{t: t, store: store.(dirStore), names: map[string]bool{}}
	p.store.sync = p.sync
	return p
}

func (p *platter) sync(f *os.File) error {
	info, err := f.Stat()
	must(p.t, err)
	if p.failing != nil && p.failing(info) {
		return errSync
	}
	if !info.IsDir() {
		data, err := os.ReadFile(f.Name())
		p.files = append(p.files, syncedFile{info, string(data)})
		return err
	}
	entries, err := os.ReadDir(f.Name())
	for _, e := range entries {
		p.names[filepath.Join(f.Name(), e.Name())] = true
	}
	return err
}

func (p *platter) wantDurable(name, data string) {
	p.t.Helper()
	for path := p.store.path(name); path != p.store.root; path = filepath.Dir(path) {
		if !p.names[path] {
			p.t.Errorf("a power cut would lose the name %s", path)
		}
	}
	info, err := os.Stat(p.store.path(name))
	must(p.t, err)
	for _, f := range p.files {
		if os.SameFile(f.info, info) && f.data == data {
			return
		}
	}
	p.t.Errorf("a power cut would lose the bytes of %s", name)
}

func TestAPutSurvivesAPowerCut(t *testing.T) {
	p := newPlatter(t)
	for _, name := range []string{"top", "a/b/c", "a/b/d"} {
		must(t, p.store.Put(t.Context(), name, []byte(name)))
		p.wantDurable(name, name)
	}
}

func TestAPutThatCannotSyncFails(t *testing.T) {
	p := newPlatter(t)
	p.failing = func(info fs.FileInfo) bool { return !info.IsDir() }
	wantError(t, p.store.Put(t.Context(), "a/b", []byte("x")), errSync)
	_, err := p.store.Get(t.Context(), "a/b")
	wantError(t, err, ErrNotFound) // no name may lead to bytes that are not safe

	p.failing = fs.FileInfo.IsDir
	wantError(t, p.store.Put(t.Context(), "a/b", []byte("x")), errSync)
	_, err = p.store.Get(t.Context(), "a/b")
	wantError(t, err, errSync) // nor may a reader act on a name that is not
}

func TestWhoeverFindsAnUnfinishedPutFinishesIt(t *testing.T) {
	ctx := t.Context()
	for name, find := range map[string]func(Store){
		"Get":    func(s Store) { _, err := s.Get(ctx, "a/b"); must(t, err) },
		"ReadAt": func(s Store) { must(t, s.ReadAt(ctx, "a/b", make([]byte, 1), 0)) },
		"Put":    func(s Store) { wantError(t, s.Put(ctx, "a/b", []byte("y")), ErrExists) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlatter(t)
			draft := p.store.path(drafts + "/left")
			must(t, errors.Join(p.store.writeSynced(draft, []byte("x")), p.store.link(draft, "a/b")))
			find(p.store)
			p.wantDurable("a/b", "x")
		})
	}
}

func TestListPassesOverLostAndFound(t *testing.T) {
	root := t.TempDir()
	store, err := openDir(root)
	if err == nil {
		err = store.Put(t.Context(), lostAndFound+"/recovered", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	if objects, err := store.List(t.Context(), ""); err != nil || len(objects) > 0 {
		t.Fatalf("the store lists %v: %v", objects, err)
	}
}

func TestDirDoesNotAcknowledgeAPutThatWasDamagedOnItsWay(t *testing.T) {
	opened, err := openDir(t.TempDir())
	must(t, err)
	store, flipped := opened.(dirStore), false
	store.sync = func(f *os.File) error {
		if !flipped { // The first file to be synced is the draft.
			flipped = true
			_, err := f.WriteAt([]byte{'r' ^ 1}, 0)
			must(t, err)
		}
		return f.Sync()
	}
	if store.Put(t.Context(), "delta", []byte("rows")) != nil {
		return // The caller still has the rows.
	}
	data, err := store.Get(t.Context(), "delta")
	if err != nil || string(data) != "rows" {
		t.Fatalf("the put succeeded, but the object reads as %q: %v", data, err)
	}
}

func TestDirChecksAllOfALargePut(t *testing.T) {
	opened, err := openDir(t.TempDir())
	must(t, err)
	store, data := opened.(dirStore), make([]byte, 2*readBackStep+1)
	must(t, store.Put(t.Context(), "whole", data))
	for name, damage := range map[string]func(*os.File) error{
		"cut":     func(f *os.File) error { return f.Truncate(int64(len(data) - 1)) },
		"flipped": func(f *os.File) error { _, err := f.WriteAt([]byte{1}, int64(len(data)-1)); return err },
	} {
		store.sync = func(f *os.File) error {
			_ = damage(f) // It fails for a folder.
			return nil
		}
		if store.Put(t.Context(), name, data) == nil {
			t.Errorf("a put whose last byte was %s succeeded", name)
		}
		if _, err := store.Get(t.Context(), name); !errors.Is(err, ErrNotFound) {
			t.Errorf("an object whose last byte was %s took its name: %v", name, err)
		}
	}
}

// Bug 530.
func TestDirDoesNotAcknowledgeADeleteThatIsNotSynced(t *testing.T) {
	p := newPlatter(t)
	names := []string{"a/b/first", "a/b/last"} // The folders go with the last.
	for _, name := range names {
		must(t, p.store.Put(t.Context(), name, []byte("erased")))
	}
	p.failing = fs.FileInfo.IsDir
	for _, name := range names {
		if err := p.store.Delete(t.Context(), name); !errors.Is(err, errSync) {
			t.Errorf("deleting %s while no folder can be synced gave %v", name, err)
		}
	}
}
