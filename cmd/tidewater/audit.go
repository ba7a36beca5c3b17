package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

const auditTime = "2006-01-02T15:04:05.000Z"

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit COLLECTION KEY",
		Short: "Show who took a key down and why, when it was hidden, and when its bytes were erased",
		Long:  "Show every delete and ban of a key, in every collection that has had the name. It fails if the answer may be incomplete.",
		Args:  cobra.ExactArgs(2),
	}
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		found, err := gateway.AuditKey(cmd.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		if *asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(found)
		} else {
			showKeyAudit(cmd, found)
		}
		return cmp.Or(err, incomplete(found.Warnings))
	})
	return cmd
}

func incomplete(warnings []string) error {
	if len(warnings) == 0 {
		return nil
	}
	return errors.New(strings.Join(warnings, "\n"))
}

func showKeyAudit(cmd *cobra.Command, a admin.KeyAudit) {
	if len(a.Takedowns) == 0 {
		say(cmd, "No takedown of key %q in %s is on record. Records older than %s have expired.", a.Key, a.Collection, a.Since.Format(time.RFC3339))
	}
	for _, t := range a.Takedowns {
		say(cmd, "Taken down by %s", t.Action)
		say(cmd, "  who:     %s", cmp.Or(t.Caller, "not recorded"))
		if t.Reason != "" {
			say(cmd, "  why:     %q", t.Reason)
		}
		say(cmd, "  hidden:  %s (timestamp %d)", t.Hidden.Format(auditTime), uint64(t.Timestamp))
		if t.Erased.IsZero() {
			say(cmd, "  erased:  not yet")
		} else {
			say(cmd, "  erased:  %s, the row from this collection's files; running nodes' disks follow within minutes", t.Erased.Format(auditTime))
		}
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
}

func auditLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit-log",
		Short: "List changes of schema and operators' actions, or rejected credentials",
		Args:  cobra.NoArgs,
	}
	since := cmd.Flags().Duration("since", 24*time.Hour, "how far back to go")
	rejected := cmd.Flags().Bool("rejected", false, "list the calls that were rejected for their credentials")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON object for each event, with its request")
	operate(cmd, func(node admin.Client, _ []string) error {
		found, err := node.AuditEvents(cmd.Context(), *since, *rejected)
		for _, e := range found.Events {
			if *asJSON {
				err = cmp.Or(err, json.NewEncoder(cmd.OutOrStdout()).Encode(e))
			} else {
				say(cmd, "%s", describeEvent(e))
			}
		}
		return cmp.Or(err, incomplete(found.Warnings))
	})
	cmd.AddCommand(auditRetentionCommand())
	return cmd
}

func describeEvent(e audit.Event) string {
	text := fmt.Sprintf("%s  %s  %s", e.Time.Format(auditTime), e.Caller, e.Action)
	if e.Collection != "" {
		text += fmt.Sprintf(" %q", e.Collection)
	}
	text += fmt.Sprintf(" on %s: %s", e.Node, e.Outcome)
	if e.Count > 1 {
		text += fmt.Sprintf(" %d times", e.Count)
	}
	return text
}

func auditRetentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention [DURATION]",
		Short: "Show or set how long the audit log keeps a record; it is 2160h, or 90 days, unless set",
		Args:  cobra.MaximumNArgs(1),
	}
	operate(cmd, func(node admin.Client, args []string) error {
		var set *time.Duration
		if len(args) > 0 {
			wanted, err := time.ParseDuration(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a time in hours, minutes or seconds, such as 8760h", args[0])
			}
			set = &wanted
		}
		retention, err := node.AuditRetention(cmd.Context(), set)
		if err == nil {
			say(cmd, "%v", retention)
		}
		return err
	})
	return cmd
}
