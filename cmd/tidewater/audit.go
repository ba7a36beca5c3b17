package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const auditTime = "2006-01-02T15:04:05.000Z"

// erasureScope follows any answer that has a mark of erasure.
const erasureScope = "Erasure covers the rows in the object store, and running nodes' disks follow within minutes.\n" +
	"It does not cover backups, exports, other clusters, or the filters of deletes that a restored collection keeps."

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit COLLECTION [KEY...]",
		Short: "Show who took keys down and why, when they were hidden, and when their bytes were erased",
		Long: "Show every delete and ban of some keys, in every collection that has had the name, and which collections still have them.\n" +
			"It fails if the answer may be incomplete.",
		Args: cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a JSON object for each key")
	file := cmd.Flags().String("keys", "", "a `file` with a key on each line, or - for standard input")
	// --unrelated lets a key be reported as erased although another collection, such as a table of sellers, has a row with the same key.
	// It is off because a copy of the listing could otherwise go unnoticed. Give it for collections whose keys you know to
	// mean something else. See journal/log/what-the-audit-log-proves.md.
	unrelated := cmd.Flags().StringSlice("unrelated", nil, "do not look in these `collections`, whose keys stand for other things")
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		keys, err := keysToAudit(cmd, args[1:], *file)
		if err != nil {
			return err
		}
		var warnings []string
		anyErased := false
		for some := range slices.Chunk(keys, admin.MaxAuditKeys) {
			found, err := gateway.AuditKeys(cmd.Context(), admin.AuditRequest{Collection: args[0], Keys: some, Unrelated: *unrelated})
			if err != nil {
				return err
			}
			for _, a := range found {
				anyErased = anyErased || slices.ContainsFunc(a.Takedowns, func(t admin.Takedown) bool { return !t.Erased.IsZero() })
				if !*asJSON {
					showKeyAudit(cmd, a, len(keys) > 1)
				} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(a); err != nil {
					return err
				}
			}
			warnings = append(warnings, found[0].Warnings...)
		}
		if anyErased && !*asJSON {
			say(cmd, "%s", erasureScope)
		}
		return incomplete(warnings)
	})
	return cmd
}

func keysToAudit(cmd *cobra.Command, args []string, file string) ([]string, error) {
	keys := args
	if file != "" {
		lines, err := readLines(cmd, file)
		if err != nil {
			return nil, err
		}
		keys = slices.Concat(keys, lines)
	}
	if len(keys) == 0 {
		return nil, errors.New("name some keys, or give --keys a file that has some")
	}
	for _, key := range keys {
		if !utf8.ValidString(key) || len(key) > schema.MaxString {
			return nil, fmt.Errorf("a key has up to %d bytes of UTF-8, unlike %.80q", schema.MaxString, key)
		}
	}
	return keys, nil
}

// readLines returns the lines that are not empty. The text is UTF-8, unless it has the byte order mark of UTF-16.
func readLines(cmd *cobra.Command, file string) (_ []string, err error) {
	var text []byte
	if file == "-" {
		text, err = io.ReadAll(cmd.InOrStdin())
	} else {
		text, err = os.ReadFile(file)
	}
	if err != nil {
		return nil, err
	}
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s is not text; save it as UTF-8", file)
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' }), nil
}

func incomplete(warnings []string) error {
	if len(warnings) == 0 {
		return nil
	}
	return errors.New(strings.Join(slices.Compact(slices.Sorted(slices.Values(warnings))), "\n"))
}

func showKeyAudit(cmd *cobra.Command, a admin.KeyAudit, oneOfMany bool) {
	if oneOfMany {
		say(cmd, "Key %q", a.Key)
		defer say(cmd, "")
	}
	if len(a.Takedowns) == 0 {
		say(cmd, "No takedown of key %q in %s is on record. This cluster's records begin at %s.", a.Key, a.Collection, a.Since.Format(auditTime))
	}
	for _, t := range a.Takedowns {
		showTakedown(cmd, t, len(a.StillIn) > 0)
	}
	for _, t := range a.Misses {
		text := fmt.Sprintf("A call found no row, at %s, by %s", t.Hidden.Format(auditTime), cmp.Or(t.Caller, "an unknown caller"))
		if t.Reason != "" {
			text += fmt.Sprintf(": %q", t.Reason)
		}
		say(cmd, "%s", text)
	}
	for _, b := range a.Bans {
		say(cmd, "Ban %s", b.ID)
		say(cmd, "  made:    %s by %s: %q", b.Time.UTC().Format(auditTime), b.Caller, b.Reason)
		if b.Lifted == nil {
			say(cmd, "  lifted:  no")
		} else {
			say(cmd, "  lifted:  %s by %s: %q", b.Lifted.Time.UTC().Format(auditTime), b.Lifted.Caller, b.Lifted.Reason)
		}
	}
	for _, h := range a.StillIn {
		if h.Unread == "" {
			say(cmd, "The key STILL HAS A ROW in %s (%s).", h.Collection, h.Link)
		} else {
			say(cmd, "The key MAY STILL HAVE A ROW in %s (%s), which cannot be read: %s.", h.Collection, h.Link, h.Unread)
		}
	}
	if slices.ContainsFunc(a.StillIn, func(h admin.RowHolder) bool { return h.Link == admin.NoLink }) {
		say(cmd, "A collection with no known link may be a rebuild. If its keys stand for other things, name it with --unrelated.")
	}
	for _, cluster := range slices.Sorted(maps.Keys(a.RestoredLogs)) {
		say(cmd, "The records of cluster %s are from a backup, and end at %s.", cluster, a.RestoredLogs[cluster].Format(auditTime))
	}
}

func showTakedown(cmd *cobra.Command, t admin.Takedown, hasRow bool) {
	if t.RowUnknown {
		say(cmd, "Taken down by %s, if the key then had a row, which is not on record", t.Action)
	} else {
		say(cmd, "Taken down by %s", t.Action)
	}
	in := cmp.Or(t.In, fmt.Sprint("collection ", t.Collection))
	if t.Cluster != "" {
		in += " of cluster " + t.Cluster
	}
	say(cmd, "  in:      %s", in)
	say(cmd, "  who:     %s", cmp.Or(t.Caller, "not recorded"))
	if t.Reason != "" {
		say(cmd, "  why:     %q", t.Reason)
	}
	say(cmd, "  hidden:  %s (timestamp %d)", t.Hidden.Format(auditTime), uint64(t.Timestamp))
	switch {
	case !t.Erased.IsZero():
		say(cmd, "  erased:  %s from this collection's files, and no collection has the key now", t.Erased.Format(auditTime))
	case !t.Cleared.IsZero():
		say(cmd, "  bytes:   left this one collection's files at %s, but see below", t.Cleared.Format(auditTime))
	case t.Cluster != "":
		say(cmd, "  bytes:   still in that cluster's files when it was backed up")
	case hasRow:
		say(cmd, "  bytes:   still in this collection's files")
	default:
		say(cmd, "  erased:  not yet")
	}
}
