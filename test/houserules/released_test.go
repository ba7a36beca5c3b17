package houserules

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/types"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/golden"
)

var freeze = flag.Bool("freeze", false, "record the messages of the cluster versions that are being released")

func releasedFile(v compat.Version) string { return fmt.Sprintf("testdata/wire-%d.released", v) }

func hasRecord(v compat.Version) bool {
	_, err := os.Stat(releasedFile(v))
	return err == nil
}

// The flag -update does not touch the record of a released version, so the only way to change a message is to add a version.
func TestReleasedMessagesChangeOnlyWithTheClusterVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it links a program")
	}
	current := slices.Concat(describeMessages(t), encodeSamples(t))
	released := compat.Newest
	for !*freeze && released > compat.Oldest && !hasRecord(released) {
		released-- // The newest versions are unreleased. Every earlier one must have its record.
	}
	for v := compat.Oldest; v <= released; v++ {
		if *freeze && !hasRecord(v) {
			text := strings.Join(slices.Sorted(slices.Values(current)), "\n") + "\n"
			if err := os.WriteFile(releasedFile(v), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		for _, problem := range departures(golden.Read(t, releasedFile(v)), current, v < compat.Newest) {
			t.Errorf("version %d has been released (see docs/reference/formats.md), and %s", v, problem)
		}
	}
}

// departures lists what the current messages may not do to those of a released version. Even with a later version, they may only gain things.
func departures(released, current []string, hasLaterVersion bool) (problems []string) {
	for _, old := range released {
		if !slices.ContainsFunc(current, func(line string) bool { return extends(line, old) }) {
			problems = append(problems, "this may never change: "+old)
		}
	}
	for _, line := range current {
		if !hasLaterVersion && !slices.Contains(released, line) {
			problems = append(problems, "this needs a new cluster version: "+line)
		}
	}
	return problems
}

// extends reports whether a line has all that an older one has. A sample fills every field, so its bytes change with any that is added.
func extends(line, old string) bool {
	if name, _, isSample := strings.Cut(old, " encodes as "); isSample {
		return strings.HasPrefix(line, name+" encodes as ")
	}
	name, oldFields, isStruct := strings.Cut(strings.TrimSuffix(old, "}"), " {")
	fields, sameName := strings.CutPrefix(strings.TrimSuffix(line, "}"), name+" {")
	if !isStruct || !sameName {
		return line == old
	}
	kept := strings.Split(fields, "; ")
	return oldFields == "" || !slices.ContainsFunc(strings.Split(oldFields, "; "), func(field string) bool { return !slices.Contains(kept, field) })
}

// encodeSamples returns a line with the bytes of a sample of each binary message, since an encoder can change while its struct does not.
func encodeSamples(t *testing.T) []string {
	var imports, samples string
	for _, path := range []string{"cluster/protocol", "cluster/replicarpc", "cluster/shardclient", "data/read"} {
		pkg := loadPackage(t, path)
		imports += fmt.Sprintf("import %q\n", pkg.Path())
		for _, name := range pkg.Scope().Names() {
			object, isType := pkg.Scope().Lookup(name).(*types.TypeName)
			if !isType || !object.Exported() {
				continue
			}
			encode := types.NewMethodSet(types.NewPointer(object.Type())).Lookup(nil, "Encode")
			if encode != nil && strings.HasSuffix(shortName(encode.Type()), "*codec.Writer)") {
				samples += fmt.Sprintf("new(%s.%s),", pkg.Name(), name)
			}
		}
	}
	dir := t.TempDir()
	list, overlay := filepath.Join(dir, "list.go"), filepath.Join(dir, "overlay.json")
	replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{"testdata/samples/list.go": list}})
	for file, text := range map[string]string{list: "package main\n" + imports + "var messages = []any{" + samples + "}", overlay: string(replacements)} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var stderr strings.Builder
	run := exec.Command("go", "run", "-overlay", overlay, "./testdata/samples")
	run.Stderr = &stderr
	out, err := run.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &stderr)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func TestWhatMayChangeAfterARelease(t *testing.T) {
	const message, kind, sample = "protocol.Seal {After uint64; File string}", "transport.Kind KindSeal = 7", "protocol.Seal encodes as 0102"
	for name, c := range map[string]struct {
		current                   []string
		sameVersion, laterVersion bool // whether it is allowed
	}{
		"nothing":         {[]string{message, kind, sample}, true, true},
		"a new field":     {[]string{"protocol.Seal {After uint64; File string; More int}", kind, sample}, false, true},
		"a new kind":      {[]string{message, kind, sample, "transport.Kind KindMore = 8"}, false, true},
		"other bytes":     {[]string{message, kind, "protocol.Seal encodes as 0201"}, false, true},
		"a removed field": {[]string{"protocol.Seal {After uint64}", kind, sample}, false, false},
		"another type":    {[]string{"protocol.Seal {After int; File string}", kind, sample}, false, false},
		"another number":  {[]string{message, "transport.Kind KindSeal = 8", sample}, false, false},
	} {
		for later, allowed := range map[bool]bool{false: c.sameVersion, true: c.laterVersion} {
			if problems := departures([]string{message, kind, sample}, c.current, later); (problems == nil) != allowed {
				t.Errorf("%s, with a later version %v, gave %q", name, later, problems)
			}
		}
	}
}
