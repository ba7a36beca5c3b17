package takedowns

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

type bulkJob struct{ JobID, State, Reason, LeftOutKeys string }

// bulkImport loads an export into a new collection. That has the plain name if it is free, and sometimes frees it first.
func (h *history) bulkImport() {
	exports := slices.DeleteFunc(slices.Clone(h.files), func(f file) bool { return !f.readAt.IsZero() || len(f.rows) == 0 })
	if len(exports) == 0 {
		return
	}
	if c := h.holders[plainName]; c != nil && c != h.holders[alias] && h.oneIn(2) {
		h.drop(c)
	}
	f, c := pickRecent(h, exports), h.create(h.nameForCopy())
	c.served = c.name == plainName
	want := h.step("bulk import of %s into %s", f.name, c.name)
	named := h.keysLeftOut(h.runBulkJob(c.name, f.name))
	for _, key := range slices.Sorted(maps.Keys(f.rows)) {
		overruled, mayBeDown := h.down[c.name][key] > f.read, h.everBanned(key) || h.removedAfter(key, f.read) || slices.Contains(h.repeated, key)
		switch {
		case overruled && !named[key]:
			h.t.Fatalf("key %d was taken down since the export, and the job does not say that it left it out", key)
		case named[key] && mayBeDown:
			want.must(c, key, row{})
		default:
			want.must(c, key, f.rows[key])
		}
	}
	h.succeeded["bulk import"]++
	h.settle(want)
}

// runBulkJob returns a job that has completed.
func (s *site) runBulkJob(collection, file string) (job bulkJob) {
	s.t.Helper()
	data, err := os.ReadFile(filepath.Join(s.folder, file))
	s.check(err)
	folder := filepath.Join(s.Dir, "store", "imports")
	s.check(os.MkdirAll(folder, 0o700))
	s.check(os.WriteFile(filepath.Join(folder, file), data, 0o600))
	started, err := s.callImport("create", map[string]any{"collectionName": collection, "files": [][]string{{"imports/" + file}}})
	s.check(err)
	s.eventually(func() error {
		job, err = s.callImport("describe", map[string]any{"jobId": started.JobID})
		if err == nil && job.State != "Completed" && job.State != "Failed" {
			err = fmt.Errorf("the job is %+v", job)
		}
		return err
	})
	if job.State != "Completed" {
		s.t.Fatalf("the job is %+v", job)
	}
	return job
}

func (s *site) callImport(route string, request map[string]any) (bulkJob, error) {
	body, err := json.Marshal(request)
	s.check(err)
	response, err := http.Post("http://"+s.Gateways[0]+"/v2/vectordb/jobs/import/"+route, "application/json", bytes.NewReader(body))
	s.check(err)
	defer response.Body.Close()
	var reply struct {
		Code    int
		Message string
		Data    bulkJob
	}
	s.check(json.NewDecoder(response.Body).Decode(&reply))
	if reply.Code != 0 {
		return bulkJob{}, errors.New(reply.Message)
	}
	return reply.Data, nil
}

func (s *site) keysLeftOut(job bulkJob) map[int64]bool {
	keys := map[int64]bool{}
	if job.LeftOutKeys == "" {
		return keys
	}
	lists, err := filepath.Glob(filepath.Join(s.Dir, "store", job.LeftOutKeys, "*.jsonl"))
	s.check(err)
	for _, list := range lists {
		data, err := os.ReadFile(list)
		s.check(err)
		for text := range bytes.Lines(data) {
			var line struct{ Key int64 }
			s.check(json.Unmarshal(text, &line))
			keys[line.Key] = true
		}
	}
	return keys
}
