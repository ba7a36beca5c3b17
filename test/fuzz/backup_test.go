package fuzz

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// command runs the program against the cluster, as an operator would. It also returns what that printed.
func (c *caller) command(args ...string) (*outcome, string) {
	ctx, cancel := context.WithTimeout(c.round.ctx, callTimeout)
	defer cancel()
	o := &outcome{sent: c.round.now()}
	gateway := pick(c.Rand, c.round.cluster.WithRole("gateway")...)
	out, err := exec.CommandContext(ctx, *binary, append(args, "--node", gateway.StatusURL)...).CombinedOutput()
	// A restore warns if it cannot know of every delete, which in a healthy cluster it can. It may warn only of held rows.
	if err != nil || strings.Count(string(out), "WARNING") > strings.Count(string(out), "rows are held for") {
		o.err = fmt.Errorf("%v: %s", err, out)
	}
	c.finish(o, "tidewater "+strings.Join(args, " "))
	return o, string(out)
}

func (c *caller) backupAndRestore() error { return c.copyCollection("backup", "restore") }

func (c *caller) exportAndImport() error { return c.copyCollection("export", "import") }

// copyCollection saves the collection, changes it a little, and loads what it saved,
// either beside the original or after dropping it. It checks the copy, and then carries
// on with the copy in place of the original.
func (c *caller) copyCollection(save, load string) error {
	source, definition := c.model, c.model.settings()
	dir, err := os.MkdirTemp(c.round.cluster.Dir, save)
	if err != nil {
		return err
	}
	place := filepath.Join(dir, source.name)
	saved, _ := c.command(save, source.name, place)
	err = saved.failure()
	for i := c.IntN(6); i > 0 && err == nil; i-- {
		err = pick(c.Rand, c.upsert, c.deleteKeys, c.deleteKeys, c.deleteByFilter, c.bulkInsert, c.compact, c.changeVectorIndex)()
	}
	name, beside := source.name, oneIn(c.Rand, 2)
	if beside {
		name = c.name + "_copy"
		if name == source.name {
			name = c.name + "_a"
		}
	} else if err == nil {
		err = c.drop()
	}
	if err != nil {
		return err
	}

	args := []string{"import", name, place}
	if !beside { // The model does not follow an import that leaves out the name's takedowns.
		args = append(args, "--as-of", "now")
	}
	if load == "restore" {
		args = []string{"restore", source.name, place, "--as", name}
	}
	var loaded *outcome
	var printed string
	err = c.whileProbing(name, func() error {
		loaded, printed = c.command(args...)
		return loaded.failure()
	})
	if err == nil && beside {
		err = c.drop()
	}
	if err != nil {
		return err
	}
	w := strong(saved)
	if load == "restore" { // which leaves out the rows that have been deleted since
		w.deletesFrom, w.deletesTo = loaded.sent, c.round.now()
		takenDown := c.applyLateDeletes(source, w, name)
		if strings.Contains(printed, "WARNING") {
			err = c.releaseRelisted(args, source.name, name, takenDown)
		}
		if err != nil {
			return err
		}
	} else {
		c.lateDeletes = nil // An import links nothing.
	}
	if err := c.adopt(name, definition, source, w); err != nil {
		return err
	}
	c.lateDeletes = slices.DeleteFunc(c.lateDeletes, func(d lateDelete) bool { return c.model.rows[d.key] == nil })
	if load == "restore" && beside {
		c.noteLateDeletes(source, loaded)
	}
	c.startBackground()
	return errors.Join(c.describe(), c.describeIndexes(), os.RemoveAll(dir))
}

// lateDelete is a delete that the original took while it was being restored under another name, too late
// for the copy. It still counts if the rows are ever restored under the original's name again.
type lateDelete struct {
	deletion
	name string
	key  any
}

// noteLateDeletes finds the deletes in a source that its copy, which is now the model, may have missed.
func (c *caller) noteLateDeletes(source *model, restored *outcome) {
	for key := range c.model.rows {
		for _, v := range source.rows[key] {
			for _, d := range v.deletions {
				if d.call.ended >= restored.sent {
					c.lateDeletes = append(c.lateDeletes, lateDelete{d, source.name, key})
				}
			}
		}
	}
}

// applyLateDeletes marks the rows of a backup that must not return under a name: those that have a
// late delete there, and have not been written since. The window w is the backup's. It returns their keys, as text.
func (c *caller) applyLateDeletes(source *model, w window, name string) map[string]bool {
	marked := map[string]bool{}
	var remaining []lateDelete
	for _, d := range c.lateDeletes {
		versions := source.rows[d.key]
		// The first version is the one that the source was restored with.
		possible, _ := w.visible(versions)
		if !slices.Contains(possible, versions[0]) {
			continue
		}
		if d.name == name {
			versions[0].deletions = append(versions[0].deletions, d.deletion)
			marked[fmt.Sprint(d.key)] = true
			continue
		}
		d.certain = d.certain && len(possible) == 1
		remaining = append(remaining, d)
	}
	c.lateDeletes = remaining
	return marked
}

// releaseRelisted releases the rows that a restore has held only for deletes under the target's
// name, other than those that must stay down. They were written again in the source after those deletes.
func (c *caller) releaseRelisted(restore []string, source, target string, takenDown map[string]bool) error {
	if source == target {
		return errors.New("a restore in place holds rows in doubt")
	}
	listed, lines := c.command(slices.Concat(restore, []string{"--list-held"})...)
	if err := listed.failure(); err != nil {
		return err
	}
	var flags []string
	for line := range strings.Lines(lines) {
		key, reasons, _ := strings.Cut(line, "\t")
		if text, err := strconv.Unquote(key); err == nil {
			key = text
		}
		if !takenDown[key] && strings.Count(reasons, "deleted in ") == strings.Count(reasons, "deleted in "+target+" ") {
			flags = append(flags, "--release="+key)
		}
	}
	if len(flags) == 0 {
		return nil
	}
	released, _ := c.command(slices.Concat(restore, flags)...)
	return released.failure()
}

// adopt reads all of a copy, checks it against its source, and makes it the model.
func (c *caller) adopt(name string, definition settings, source *model, w window) error {
	c.model = newModel(name, source.spec)
	c.model.changes[0].settings = definition
	everything := selection{fields: []string{"*"}}
	k, result := c.queryCall(everything)
	o := c.send(k)
	rows, err := result()
	if err := errors.Join(o.failure(), err); err != nil {
		return err
	}
	if w.deletesTo < source.doubtful {
		if err := source.checkQuery(w, everything, rows); err != nil {
			return fmt.Errorf("the copy differs from its source: %w", err)
		}
	}
	c.model.put(&outcome{text: "the copy"}, rows)
	if source.spec.autoID {
		c.model.autoIDs = convert(rows, func(row object) any { return row[keyField] })
	}
	return nil
}
