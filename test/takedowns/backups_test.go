package takedowns

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

const backupPlace = "backups"

type backup struct {
	of           *collection
	name, folder string // the collection's name then, and the backup's own
	made         moment
	rows         rows
}

func (h *history) backUp() {
	name, c := h.served()
	if h.oneIn(4) {
		c = pick(h, h.live())
		name = c.name
	}
	want, before := h.step("back up %s", name), h.backupFolders(c.name)
	h.mustRun("backup", name, backupPlace)
	made := slices.DeleteFunc(h.backupFolders(c.name), func(folder string) bool { return slices.Contains(before, folder) })
	if len(made) != 1 {
		h.t.Fatalf("the backup made these folders: %q", made)
	}
	h.backups = append(h.backups, &backup{c, c.name, made[0], h.now, maps.Clone(c.rows)})
	h.succeeded["backup"]++
	h.settle(want)
}

func (h *history) backupFolders(name string) (folders []string) {
	entries, _ := os.ReadDir(filepath.Join(h.folder, backupPlace, name)) // There is none before the first backup.
	for _, entry := range entries {
		if entry.IsDir() {
			folders = append(folders, entry.Name())
		}
	}
	return folders
}

// nameForCopy returns the plain name if that is free, and otherwise a new one.
func (h *history) nameForCopy() string {
	if h.holders[plainName] == nil {
		return plainName
	}
	return h.newName()
}

// restore never consents to a gap, so it must know every takedown or refuse.
func (h *history) restore() {
	if len(h.backups) == 0 {
		return
	}
	b, name := pickRecent(h, h.backups), h.nameForCopy()
	want := h.step("restore the backup of step %d as %s", b.made, name)
	_, status := h.run("restore", b.name, backupPlace, "--backup", b.folder, "--as", name)
	if status == refused {
		h.expectFree(name)
		h.settle(want)
		return
	}
	c := h.add(name)
	c.backup, c.served = b, name == plainName
	for key, r := range b.rows {
		want.must(c, key, r)
		if b.of.deleted[key] > b.made {
			want.must(c, key, row{})
		} else if h.mayHold(b, name, key, status) {
			want.may(c, key, row{})
		}
	}
	h.succeeded["restore"]++
	h.settle(want)
	for key := range b.rows {
		if c.rows[key] == (row{}) {
			c.removed[key] = h.now
		}
	}
}

// mayHold reports whether a restore may leave a row out. Status 0 allows only for takedowns in a collection that has had the backup's name or the target's.
func (h *history) mayHold(b *backup, target string, key int64, status int) bool {
	return h.everBanned(key) || slices.ContainsFunc(h.all, func(c *collection) bool {
		if c == b.of && !c.names[target] {
			return c.removed[key] > b.made
		}
		return c.removed[key] != 0 && (c.names[target] || c.names[b.name] || status == leftOut)
	})
}

// release asks for some rows that a restored copy lacks. That lists them anew, unless they were taken down in the copy itself.
func (h *history) release() {
	lacks := func(c *collection) rows {
		if c.backup == nil {
			return nil
		}
		lacking := maps.Clone(c.backup.rows)
		maps.DeleteFunc(lacking, func(key int64, _ row) bool { return c.rows[key] != row{} })
		return lacking
	}
	copies := slices.DeleteFunc(h.live(), func(c *collection) bool { return len(lacks(c)) == 0 })
	if len(copies) == 0 {
		return
	}
	c := pick(h, copies)
	keys, command := some(h, lacks(c), 2), []string{"restore", c.backup.name, backupPlace, "--as", c.name}
	want, before := h.step("release in %s: %v", c.name, keys), len(c.rows)
	for _, key := range keys {
		command = append(command, "--release", fmt.Sprint(key))
	}
	_, status := h.run(command...)
	for _, key := range keys {
		if status != refused && c.deleted[key] == 0 {
			want.may(c, key, row{c.backup.rows[key].value, h.now})
		}
	}
	h.settle(want)
	h.succeeded["release"] += len(c.rows) - before
}
