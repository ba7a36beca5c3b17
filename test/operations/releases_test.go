package operations

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/ports"
)

// Each archive in testdata/releases is what one release stored: its nodes' folders, its object store, a backup and an export.
// Add one for every release, with
//
//	go test -run TestRecordARelease -release NAME -program PATH
var (
	release = flag.String("release", "", "the name under which TestRecordARelease records what -program stores")
	program = flag.String("program", "", "that release's tidewater program")
)

func archiveOf(release string) string { return filepath.Join("testdata/releases", release+".tar.gz") }

func tar(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("tar: %v\n%s", err, out)
	}
}

// onRecordedPorts returns the options for a cluster in dir. A node's folder belongs to its address, so these clusters
// take turns on one block of ports, which lies below those that other clusters are given.
func onRecordedPorts(t *testing.T, dir string) local.Options {
	const block, layout = 7040, `{"meta": [7044], "stream": [7048], "query": [7052], "index": [7056], "gateway": [7060]}`
	var turn ports.Claims
	s := &site{t: t}
	s.until(patience, func() []string {
		turn.Claim(block)
		if len(turn) == 0 {
			return []string{"another user of " + ports.Loopback(block)}
		}
		return nil
	})
	t.Cleanup(turn.Release)
	s.check(os.WriteFile(filepath.Join(dir, "ports.json"), []byte(layout), 0o644))
	options := small
	options.Dir = dir
	return options
}

// recordedRows is how many rows the recorded collection begins with. It then changes in three rounds: the first is
// compacted and backed up, the second is sealed, and the third is only in the logs.
const recordedRows = 1500

// roundOfChanges returns the keys that a round deletes, and those that it writes with its number as their version.
func roundOfChanges(round int64) (deleted, written []int64) {
	for key := round; key < recordedRows; key += 10 {
		deleted, written = append(deleted, key), append(written, key+3, key+recordedRows)
	}
	return deleted, written
}

// recorded returns the rows with the writes of the first rounds, and the deletes of the first deleteRounds.
func recorded(rounds, deleteRounds int64) rows {
	want := rows{}
	for key := range int64(recordedRows) {
		want[key] = 0
	}
	for round := int64(1); round <= deleteRounds; round++ {
		deleted, written := roundOfChanges(round)
		for _, key := range deleted {
			delete(want, key)
		}
		for _, key := range written {
			if round <= rounds {
				want[key] = float32(round)
			}
		}
	}
	return want
}

func (s *site) playRound(c *client.Collection[int64], round int64) {
	deleted, written := roundOfChanges(round)
	var batch []client.Row[int64]
	for _, key := range written {
		batch = append(batch, row(key, float32(round)))
	}
	_, err := c.Insert(s.t.Context(), batch...)
	s.check(err)
	_, err = c.Delete(s.t.Context(), deleted...)
	s.check(err)
}

// insertNew gives the collection with auto IDs three more rows, and returns how many it then has.
func (s *site) insertNew(version float32) int64 {
	c, err := client.Open[int64](s.t.Context(), s.client, "auto")
	s.check(err)
	_, _, err = c.InsertNew(s.t.Context(), row(0, version), row(0, version), row(0, version))
	s.check(err)
	all, err := c.Count(s.t.Context(), client.Options{Level: client.Strong})
	s.check(err)
	return all.Count
}

// recordRename leaves a collection that was renamed from "draft" to "final", with a ban and a backup under each name.
func (s *site) recordRename() {
	s.fill(s.create("draft"), 4)
	s.run("ban", "draft", "1", "--reason", "counterfeit")
	s.run("backup", "draft", filepath.Join(s.Dir, "backups"))
	s.check(s.client.Rename(s.t.Context(), "draft", "final"))
	s.check(s.client.CreateAlias(s.t.Context(), "live", "final"))
	s.run("ban", "live", "2", "--reason", "counterfeit")
	s.run("backup", "live", filepath.Join(s.Dir, "backups"))
}

func TestTheNamesAndBansOf9c5d3a5OpenWhole(t *testing.T) {
	t.Parallel()
	s := start(t, onRecordedPorts(t, unpack(t, "9c5d3a5")))
	want, backups := rows{0: 0, 3: 0}, filepath.Join(s.Dir, "backups")
	s.expect("final", want)
	s.fill(s.create("next"), 4)
	s.check(s.client.DropAlias(t.Context(), "live"))
	s.says(fmt.Sprint(s.client.CreateAlias(t.Context(), "live", "next")), "2 in all: 1, 2")
	s.delete("next", 1, 2)
	s.check(s.client.CreateAlias(t.Context(), "live", "next"))
	s.drop("final")
	s.run("restore", "draft", backups)
	s.run("restore", "final", backups)
	for _, name := range []string{"next", "draft", "final"} {
		s.expect(name, want)
		s.expectBanned(s.open(name), 1, 2)
	}
}

func TestRecordARelease(t *testing.T) {
	if *release == "" {
		t.Skip("pass -release and -program")
	}
	options := onRecordedPorts(t, t.TempDir())
	options.Binary = *program
	s := valueSite{site: start(t, options)}
	s.createAwkward("awkward")
	s.writeGo("awkward", awkwardRows())
	s.run("export", "awkward", filepath.Join(s.Dir, "awkward.parquet"))
	s.rest("collections/create", map[string]any{"collectionName": "auto", "dimension": 4, "autoID": true}, nil)
	s.insertNew(1)
	s.fill(s.create("dropped"), 10)
	s.check(s.client.Drop(t.Context(), "dropped"))

	s.recordRename()

	c, backups := s.create("listings"), filepath.Join(s.Dir, "backups")
	s.fill(c, recordedRows)
	s.playRound(c, 1)
	s.check(c.Flush(t.Context()))
	s.check(c.Compact(t.Context()))
	s.run("backup", "listings", backups)
	s.run("restore", "listings", backups, "--as", "copy")
	s.playRound(c, 2)
	s.check(c.Flush(t.Context()))
	s.WithRole("meta")[0].Kill() // so that nothing more is sealed
	s.playRound(c, 3)
	s.expect("listings", recorded(3, 3))
	for _, n := range s.Nodes {
		n.Kill()
	}
	tar(t, "-czf", archiveOf(*release), "-C", s.Dir, "--sparse", "--owner=0", "--group=0", "--numeric-owner",
		"--exclude=./logs", "--exclude=./cluster.json", "--exclude=./ports.json", ".")
}

func unpack(t *testing.T, release string) string {
	dir := t.TempDir()
	tar(t, "-xzf", archiveOf(release), "-C", dir)
	return dir
}

func TestTheClustersOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"624ed7e", "ef1d3e8", "9c5d3a5", "ca3a802a", "9f9d0494"} {
		t.Run(release, func(t *testing.T) {
			options := onRecordedPorts(t, unpack(t, release))
			s := valueSite{site: start(t, options)}
			s.expect("listings", recorded(3, 3))
			s.expect("copy", recorded(1, 1))
			s.expectRows("awkward", s.readGo("awkward", "id >= -2**63"), awkwardRows())
			if count := s.insertNew(2); count != 6 {
				t.Errorf("the collection with auto IDs has %d rows, and was given 6", count)
			}
			s.refuses("not found", "export", "dropped", filepath.Join(t.TempDir(), "dropped.parquet"))

			s.run("restore", "listings", filepath.Join(s.Dir, "backups"), "--as", "restored")
			s.expect("restored", recorded(1, 3))

			c, err := client.Open[int64](t.Context(), s.client, "listings")
			s.check(err)
			s.playRound(c, 4)
			s.check(c.Flush(t.Context()))
			s.check(c.Compact(t.Context()))
			s.Stop()
			start(t, options).expect("listings", recorded(4, 4))
		})
	}
}

// This is also the migration from 5685f9e, whose folders and store are refused.
func TestTheBackupsAndExportsOfEarlierReleasesLoadIntoANewCluster(t *testing.T) {
	t.Parallel()
	s := valueSite{site: start(t, small)}
	for _, release := range []string{"5685f9e", "624ed7e", "ef1d3e8", "9c5d3a5", "ca3a802a", "9f9d0494"} {
		dir := unpack(t, release)
		s.run("restore", "listings", filepath.Join(dir, "backups"), "--as", "listings_"+release, "--accept-missing-takedowns")
		s.expect("listings_"+release, recorded(1, 1))
		s.run("import", "awkward_"+release, filepath.Join(dir, "awkward.parquet"))
		s.expectRows(release, s.readGo("awkward_"+release, "id >= -2**63"), awkwardRows())
	}
}
