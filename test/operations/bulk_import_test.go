package operations

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

type importedRow struct {
	ID     int64     `parquet:"id"`
	Vector []float32 `parquet:"vector,list"`
}

// importedRows returns the rows with the keys from first to before end.
func importedRows(first, end int64, version float32) (list []importedRow) {
	random := rand.New(rand.NewPCG(uint64(first), uint64(version)))
	for key := first; key < end; key++ {
		list = append(list, importedRow{key, []float32{version, random.Float32(), random.Float32(), random.Float32()}})
	}
	return list
}

// upload puts a file in the store's folder of imports, and notes its rows in want.
func (s *site) upload(name string, list []importedRow, want rows) {
	s.t.Helper()
	path := filepath.Join(s.Dir, "store", "imports", name)
	s.check(os.MkdirAll(filepath.Dir(path), 0o777))
	s.check(parquet.WriteFile(path, list, parquet.MaxRowsPerRowGroup(250)))
	for _, r := range list {
		want[r.ID] = r.Vector[0]
	}
}

type importJob struct {
	JobID, State, Reason                          string
	Progress, TotalRows, ImportedRows, BannedRows int
}

// importCall returns the reply of a REST route, and the message of its error.
func (s *site) importCall(route string, request map[string]any) (importJob, string) {
	s.t.Helper()
	body, err := json.Marshal(request)
	s.check(err)
	response, err := s.caller.HTTP().Post("https://"+s.Gateways[0]+"/v2/vectordb/jobs/import/"+route, "application/json", bytes.NewReader(body))
	if err != nil {
		return importJob{}, err.Error()
	}
	defer response.Body.Close()
	var reply struct {
		Message string
		Data    importJob
	}
	s.check(json.NewDecoder(response.Body).Decode(&reply))
	return reply.Data, reply.Message
}

func (s *site) tryImport(path string) (id, refusal string) {
	s.t.Helper()
	job, refusal := s.importCall("create", map[string]any{"collectionName": "listings", "files": [][]string{{path}}})
	return job.JobID, refusal
}

func (s *site) startImport(path string) string {
	s.t.Helper()
	id, refusal := s.tryImport(path)
	if refusal != "" {
		s.t.Fatal(refusal)
	}
	return id
}

// awaitImport returns a job once it has a state, and its reason has some text.
func (s *site) awaitImport(id, state, reason string) (job importJob) {
	s.t.Helper()
	s.until(patience, func() []string {
		var refusal string
		job, refusal = s.importCall("describe", map[string]any{"jobId": id})
		if job.State == state && strings.Contains(job.Reason, reason) {
			return nil
		}
		if job.State == "Failed" || job.State == "Completed" {
			s.t.Fatalf("the job ended as %+v, want %s with %q", job, state, reason)
		}
		return []string{job.State, job.Reason, refusal}
	})
	return job
}

// temporaryImportFiles lists the files of imports, apart from the regions that they built.
func (s *site) temporaryImportFiles() []string {
	files, err := filepath.Glob(filepath.Join(s.Dir, "store", "collections", "*", "files", "*-import*"))
	s.check(err)
	return slices.DeleteFunc(files, func(file string) bool { return strings.Contains(filepath.Base(file), "-build-") })
}

func TestABulkImportAppliesWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, small), t.Context()
	c := s.create("listings")
	for _, path := range []string{"cluster-id", "collections/", "imports/../catalog/", "/imports/a.parquet", "imports//a.parquet", "imports/a.csv", ""} {
		if _, refusal := s.tryImport(path); !strings.Contains(refusal, "invalid request") {
			t.Fatalf("the path %q gave %q", path, refusal)
		}
	}
	s.awaitImport(s.startImport("imports/none.parquet"), "Failed", "no data file")

	want, list := rows{}, importedRows(0, 3000, 1)
	s.upload("good.parquet", list, want)
	bad := importedRows(5000, 7000, 2)
	bad[1700].Vector[1] = float32(math.NaN())
	s.upload("bad.parquet", bad, rows{})
	s.awaitImport(s.startImport("imports/"), "Failed", "imports/bad.parquet: row 1701")
	s.check(os.Truncate(filepath.Join(s.Dir, "store", "imports", "bad.parquet"), 9000))
	s.awaitImport(s.startImport("imports/"), "Failed", "imports/bad.parquet: not a readable Parquet file")
	s.expect("listings", rows{})

	s.awaitImport(s.startImport("imports/good.parquet"), "Completed", "")
	s.expect("listings", want)
	for i := 0; i < len(list); i += 30 {
		found, err := c.Search(ctx, list[i].Vector, 1, client.Options{Level: client.Strong})
		if err != nil || len(found.Hits) != 1 || found.Hits[0].Key != list[i].ID {
			t.Fatalf("a search for the vector of row %d gave %+v, %v", i, found, err)
		}
	}
	if _, refusal := s.tryImport("imports/good.parquet"); !strings.Contains(refusal, "empty collection") {
		t.Fatalf("a second import gave %q", refusal)
	}

	_, err := c.Insert(ctx, row(1, 7), row(9000, 7))
	s.check(err)
	_, err = c.Delete(ctx, 2)
	s.check(err)
	s.check(c.Flush(ctx))
	maps.Copy(want, rows{1: 7, 9000: 7})
	delete(want, 2)
	s.expect("listings", want)

	place := t.TempDir()
	s.run("backup", "listings", place)
	s.run("restore", "listings", place, "--as", "copy")
	s.expect("copy", want)

	// Identical vectors must still be divided among regions.
	s.post("collections/drop", `"dbName": ""`, `"code":0`)
	s.create("listings")
	for i := range list {
		list[i].Vector = []float32{1, 2, 3, 4}
	}
	want = rows{}
	s.upload("alike.parquet", list, want)
	delete(want, 2) // The name's earlier holder took it down.
	s.awaitImport(s.startImport("imports/alike.parquet"), "Completed", "")
	s.expect("listings", want)
	s.until(patience, s.temporaryImportFiles)
}

func TestABulkImportKeepsTakedownsThroughCrashes(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 1, Query: 2, Index: 2, Env: []string{"TIDEWATER_FAILPOINTS=1"}}), t.Context()
	c := s.create("listings")
	indexers, coordinator := s.WithRole("index"), s.WithRole("meta")[0]
	restart := func(n *local.Node) {
		n.Kill()
		s.check(s.Launch(n))
		s.check(s.AwaitReady(ctx, n))
	}
	want := rows{}
	s.upload("parts/part-2.parquet", slices.Concat(importedRows(0, 3000, 1), importedRows(100, 200, 2)), want)
	s.upload("parts/part-10.parquet", importedRows(2500, 4000, 3), want)
	takeDown := func(banned, deleted int64) {
		_, err := c.Ban(ctx, "counterfeit", banned)
		s.check(err)
		_, err = c.Delete(ctx, deleted)
		s.check(err)
		delete(want, banned)
		delete(want, deleted)
	}
	takeDown(150, -1)

	for _, n := range indexers {
		s.setFailpoint(n, "import/build", "fail")
	}
	id := s.startImport("imports/parts/")
	takeDown(10, 11)
	job := s.awaitImport(id, "Importing", "import/build")
	if job.Progress == 0 || job.Progress == 100 || job.TotalRows != 4600 || len(s.temporaryImportFiles()) == 0 {
		t.Fatalf("before its last stage the job is %+v, with the files %v", job, s.temporaryImportFiles())
	}
	if again := s.startImport("imports/parts/"); again != id {
		t.Fatalf("repeating the call made job %s beside %s", again, id)
	}
	s.post("entities/insert", `"data": [{"id": 9000, "vector": [1, 0, 0, 0]}]`, "until bulk import")
	s.post("entities/search", `"data": [[1, 0, 0, 0]]`, "until bulk import")
	s.post("entities/delete", `"filter": "id > 5"`, "until bulk import")
	s.post("bans/create", `"filter": "id > 5", "reason": "fraud"`, "until bulk import")
	s.refuses("until bulk import", "export", "listings", filepath.Join(t.TempDir(), "rows.parquet"))
	for key := int64(20); key < 40; key += 2 {
		takeDown(key, key+1)
		s.check(c.Flush(ctx))
	}

	restart(coordinator)
	s.awaitImport(id, "Importing", "import/build")
	takeDown(2600, 2601)
	restart(s.WithRole("gateway")[0])
	s.setFailpoint(coordinator, "import/published", "fail")
	s.setFailpoint(indexers[0], "import/build", "sleep 1h")
	s.setFailpoint(indexers[1], "import/build", "sleep 200ms")
	s.until(patience, func() []string {
		if now, _ := s.importCall("describe", map[string]any{"jobId": id}); now.Progress <= job.Progress {
			return []string{"the first region"}
		}
		return nil
	})
	indexers[0].Kill()
	s.awaitImport(id, "Importing", "import/published")
	restart(coordinator)

	job = s.awaitImport(id, "Completed", "")
	if job.Progress != 100 || job.TotalRows != 4600 || job.BannedRows < 2 || job.ImportedRows < len(want) || job.ImportedRows >= 4000 {
		t.Errorf("the job is %+v", job)
	}
	s.expect("listings", want)
	s.until(patience, s.temporaryImportFiles)
}
