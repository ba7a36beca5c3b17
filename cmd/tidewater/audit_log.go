package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

func auditLogCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit-log",
		Short: "List changes of schema and operators' actions, or rejected credentials",
		Args:  cobra.NoArgs,
	}
	since := cmd.Flags().Duration("since", 24*time.Hour, "how far back to go")
	// --rejected shows who has been calling with bad credentials. It is off because those calls are kept in a list of their own, and
	// the usual question is who changed something. Give it to trace a misconfigured client or an intruder. See journal/log/audit-log.md.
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
	if e.Cluster != "" {
		text += ", in cluster " + e.Cluster
	}
	if e.Reason != "" {
		text += fmt.Sprintf(", for the reason %q", e.Reason)
	}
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
