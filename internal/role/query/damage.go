package query

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// damageReportEvery is the pause between reports, which are repeated because one may be lost or the coordinator may change.
	damageReportEvery = 500 * time.Millisecond
	// damageMemory is how long a file counts as damaged after a read of it last failed.
	damageMemory = 30 * time.Second
	// mendingPatience bounds a starting node's wait for a file that cannot be mended.
	// By then the cluster's status has shown file_damaged for some time.
	mendingPatience = 30 * time.Second
)

// damage says when reads of a file first and last failed.
type damage struct{ first, last time.Time }

// noteDamage records the damaged files that err names, apart from those that the store need not have had yet.
// Every load and every application of deltas passes its error here.
func (f *follower) noteDamage(err error, uploading ...string) {
	for _, file := range segment.DamagedFiles(err) {
		if slices.Contains(uploading, file) {
			continue
		}
		met := damage{first: time.Now(), last: time.Now()}
		if known, ok := f.damagedFiles.Load(file); ok {
			met.first = known.(damage).first
		}
		f.damagedFiles.Store(file, met)
	}
}

// recentDamage returns the files that the follower has lately failed to read, and forgets the older ones.
func (f *follower) recentDamage() (files []string) {
	for file, met := range f.damagedFiles.Range {
		if time.Since(met.(damage).last) < damageMemory {
			files = append(files, file.(string))
		} else {
			f.damagedFiles.CompareAndDelete(file, met)
		}
	}
	return files
}

// unmended returns the recently damaged files that v, which may be nil, still names.
func (f *follower) unmended(v *view.View) []string {
	files := f.recentDamage()
	if len(files) == 0 || v == nil {
		return nil
	}
	named := v.Files()
	return slices.DeleteFunc(files, func(file string) bool { return !named[file] })
}

// reportDamage tells the coordinator of unmended files until ctx ends. It does not wait to be asked: an idle collection gets no Prepare.
func (s *Server) reportDamage(ctx context.Context) {
	for wait.Sleep(ctx, damageReportEvery) == nil {
		for id, f := range s.allFollowers() {
			s.node.ReportDamage(ctx, id, f.unmended(s.node.State.View(id)))
		}
	}
}

// awaitsMending reports whether the node has lately learnt of rows that may exist only on the query nodes.
func (s *Server) awaitsMending() bool {
	for id, f := range s.allFollowers() {
		for _, file := range f.unmended(s.node.State.View(id)) {
			if met, ok := f.damagedFiles.Load(file); ok && time.Since(met.(damage).first) < mendingPatience {
				return true
			}
		}
	}
	return false
}
