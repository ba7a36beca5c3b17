package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
)

// Bug 1840: the empty string was shown as 0, which names another row.
func TestTheEmptyKeyIsNotShownAsZero(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"local", "remote"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			options := small
			options.Env = []string{"TIDEWATER_READ_REPLICA=" + layout}
			s, place, ctx := start(t, options), t.TempDir(), t.Context()
			prints := func(want, out string) {
				t.Helper()
				if !strings.Contains(out, want) {
					t.Fatalf("%q lacks %q", out, want)
				}
			}
			open := func(name string) *client.Collection[string] {
				c, err := client.Open[string](ctx, s.client, name)
				s.check(err)
				return c
			}
			c, err := client.Create[string](ctx, s.client, client.Spec{Name: "listings", Dim: 4, Shards: 2})
			s.check(err)
			empty, zero := client.Row[string]{Key: "", Vector: row(0, 1).Vector}, client.Row[string]{Key: "0", Vector: row(0, 2).Vector}
			s.check(second(c.Insert(ctx, empty, zero)))

			s.run("backup", "listings", place)
			restore := []string{"restore", "listings", place, "--as"}
			s.run(append(restore, "staging")...)
			s.refuses(`held no row with the key ""`, append(restore, "staging", "--release=")...)
			s.check(second(open("staging").Delete(ctx, "", "0")))
			prints("\"\"\tdeleted in staging", s.run(append(restore, "copy", "--dry-run", "--list-held")...))
			prints("  \"\"\n  \"0\"\n", s.exits(heldForOthers, append(restore, "copy")...))
			prints("\"\"\tdeleted in staging", s.run(append(restore, "copy", "--list-held")...))
			prints("Released 1 rows", s.run(append(restore, "copy", "--release=")...))
			if left := s.run(append(restore, "copy", "--list-held")...); !strings.HasPrefix(left, "\"0\"\t") || strings.Count(left, "\n") != 1 {
				t.Fatalf("the rows that are still held are %q", left)
			}

			const data = `"data": [{"id": "", "vector": [1, 2, 3, 4]}]`
			read, err := c.Get(ctx, []string{""}, client.Options{})
			s.check(err)
			s.check(second(c.Insert(ctx, empty)))
			s.post("entities/upsert", fmt.Sprintf(`%s, "if_unchanged_since": "%d"`, data, read.Snapshot), `"changedIds":[""]`, `read them again: \"\"`)
			s.run("ban", "listings", "", "--reason", "a test")
			s.post("entities/upsert", data, `"bannedIds":[""]`, `lifted: \"\"`)
			prints(`Key "" is no longer banned`, s.run("unban", "listings", "", "--reason", "a test"))
		})
	}
}
