package view

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A data file's name records its birth: the number of the newest view when the
// job that writes it began. That is what lets one view condemn files that it has
// never heard of, such as those that a paused job has yet to write.

// FileFolder returns where a collection's data files are kept in the store.
func FileFolder(id catalog.ID) string { return id.Folder() + "files/" }

// FilePrefix returns how the files of one attempt at a job must be named. The
// attempt is a random number, so no two attempts ever share a name.
func FilePrefix(id catalog.ID, born Number, attempt uint64) string {
	return fmt.Sprintf("%s%d-%016x", FileFolder(id), born, attempt)
}

// baseSuffix ends the name of a base file that records its region's lineage. Earlier ones end in ".base" alone.
const baseSuffix = ".v2.base"

// BaseFile returns the name of the base file of a job's i-th region.
func BaseFile(prefix string, i int) string { return fmt.Sprintf("%s-%d%s", prefix, i, baseSuffix) }

// PredatesLineage reports whether the region was written before base files recorded how their centroids
// had moved. Some of its rows may then lie where no route leads, until it is compacted.
func (r *Region) PredatesLineage() bool {
	return strings.HasSuffix(r.File, ".base") && !strings.HasSuffix(r.File, baseSuffix)
}

// Born returns the birth of a file named by FilePrefix.
func Born(id catalog.ID, file string) (born Number, ok bool) {
	name, ok := strings.CutPrefix(file, FileFolder(id))
	digits, _, _ := strings.Cut(name, "-")
	n, err := strconv.ParseUint(digits, 10, 64)
	return Number(n), ok && err == nil
}

// Files returns the set of files that v names.
func (v *View) Files() map[string]bool {
	files := make(map[string]bool, len(v.Regions)+len(v.Deltas))
	for _, r := range v.Regions {
		files[r.File] = true
	}
	for _, d := range v.Deltas {
		files[d.File] = true
	}
	for _, c := range v.Checkpoints {
		files[c.File] = true
	}
	return files
}

// FilesSince returns the files that v names and prev does not.
func (v *View) FilesSince(prev *View) (files []string) {
	for before, after := range v.Pairs(prev) {
		if after != nil && (before == nil || before.File != after.File) {
			files = append(files, after.File)
		}
	}
	for before, after := range pairs(prev.Deltas, v.Deltas) {
		if after != nil && (before == nil || before.File != after.File) {
			files = append(files, after.File)
		}
	}
	for before, after := range pairs(prev.Checkpoints, v.Checkpoints) {
		if before == nil {
			files = append(files, after.File)
		}
	}
	return files
}

// Condemns returns those of files that neither v nor any later view can name.
// They may be deleted once no view before v is being served.
func (v *View) Condemns(files []string) (condemned []string) {
	named := v.Files()
	for _, file := range files {
		if born, ok := Born(v.Collection, file); ok && born < v.Cutoff && !named[file] {
			condemned = append(condemned, file)
		}
	}
	return condemned
}
