package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func reasonFlag(cmd *cobra.Command) *string {
	reason := cmd.Flags().String("reason", "", "why, for the record; it is kept for ever")
	_ = cmd.MarkFlagRequired("reason") // It fails only if there is no such flag.
	return reason
}

func banCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ban COLLECTION KEY...",
		Short: "Delete rows, and refuse every write of their keys until they are unbanned",
		Args:  cobra.MinimumNArgs(2),
	}
	reason := reasonFlag(cmd)
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		keys, _, err := parseKeysOf(cmd.Context(), gateway, args[0], args[1:])
		if err != nil {
			return err
		}
		id, err := gateway.Ban(cmd.Context(), args[0], keys, *reason)
		if err == nil {
			say(cmd, "Banned %d keys, as ban %v.", len(keys), id)
		}
		return err
	})
	return cmd
}

func unbanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unban COLLECTION KEY...",
		Short: "Lift the bans of some keys, so that they may be written again",
		Long:  "Lift the bans that some keys have now. Their rows do not come back until they are written again.",
		Args:  cobra.MinimumNArgs(2),
	}
	reason := reasonFlag(cmd)
	named := cmd.Flags().StringSlice("ban", nil, "lift only the bans with these IDs")
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		ctx, collection := cmd.Context(), args[0]
		keys, keyType, err := parseKeysOf(ctx, gateway, collection, args[1:])
		if err != nil {
			return err
		}
		ids, err := ban.ParseIDs(*named)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("ban") {
			found, err := gateway.FindBans(ctx, collection, keys)
			if err != nil {
				return err
			}
			ids = idsInForce(slices.Concat(found...))
		}
		after, err := gateway.Unban(ctx, collection, keys, ids, *reason)
		if err != nil {
			return err
		}
		for i := range keys {
			key := keys[i].Spell(keyType)
			if left := idsInForce(after[i]); len(left) > 0 {
				say(cmd, "Key %v is still banned, by %v.", key, left)
			} else if len(after[i]) > 0 {
				say(cmd, "Key %v is no longer banned.", key)
			} else {
				say(cmd, "Key %v has never been banned.", key)
			}
		}
		return nil
	})
	return cmd
}

func idsInForce(bans []ban.Ban) (ids []ban.ID) {
	for _, b := range bans {
		if b.Lift == nil {
			ids = append(ids, b.ID)
		}
	}
	return ids
}

// parseKeysOf reads arguments as keys of a collection.
func parseKeysOf(ctx context.Context, gateway admin.Client, collection string, args []string) ([]schema.Key, schema.Type, error) {
	def, err := gateway.Describe(ctx, collection)
	if err != nil {
		return nil, 0, err
	}
	keys := make([]schema.Key, len(args))
	for i, arg := range args {
		if def.Schema.Key.Type != schema.String {
			keys[i].Int, err = strconv.ParseInt(arg, 10, 64)
			if err != nil {
				return nil, 0, fmt.Errorf("the keys of %q are 64-bit integers, unlike %.80q", collection, arg)
			}
		} else if !utf8.ValidString(arg) || len(arg) > schema.MaxString {
			return nil, 0, fmt.Errorf("a key has up to %d bytes of UTF-8, unlike %.80q", schema.MaxString, arg)
		} else {
			keys[i].Str = arg
		}
	}
	return keys, def.Schema.Key.Type, nil
}

func bansCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bans", Short: "List bans, and exchange them between collections and clusters"}
	// Cobra checks the arguments only of a command that can run.
	cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(listBansCommand(), syncBansCommand(), copyBansCommand())
	return cmd
}

func listBansCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list COLLECTION [KEY...]",
		Short: "Show the bans of some keys, or of all, and who lifted any",
		Long:  "Show the bans of some keys, or of all. Only digests are stored, so a text key is shown only if you name it.",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a JSON object for each ban")
	show := func(b ban.Ban, key *schema.Key) {
		shown := b.Describe(key)
		if *asJSON {
			line, _ := json.Marshal(shown) // It cannot fail.
			say(cmd, "%s", line)
			return
		}
		subject := "digest " + shown.Digest
		if shown.Key != nil {
			subject = fmt.Sprintf("key %#v", shown.Key)
		}
		text := fmt.Sprintf("%s: ban %s, made %s", subject, shown.ID, describeNote(b.Made))
		if b.Lift != nil {
			text += "; lifted " + describeNote(b.Lift)
		}
		say(cmd, "%s", text)
	}
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		if len(args) == 1 {
			return gateway.ListBans(cmd.Context(), args[0], func(b ban.Ban) { show(b, nil) })
		}
		keys, _, err := parseKeysOf(cmd.Context(), gateway, args[0], args[1:])
		if errors.Is(err, failure.NotFound) {
			keys, err = keysOfEitherType(args[1:]), nil
		}
		if err != nil {
			return err
		}
		found, err := gateway.FindBans(cmd.Context(), args[0], keys)
		for i, bans := range found {
			for _, b := range bans {
				show(b, &keys[i])
			}
		}
		return err
	})
	return cmd
}

func describeNote(n *ban.Note) string {
	return fmt.Sprintf("%s by %s: %q", n.Time.Time().UTC().Format(time.RFC3339), n.Caller, n.Reason)
}

// keysOfEitherType reads arguments as keys of a dropped collection.
func keysOfEitherType(args []string) (keys []schema.Key) {
	for _, arg := range args {
		keys = append(keys, schema.Key{Str: arg})
		if n, err := strconv.ParseInt(arg, 10, 64); err == nil {
			keys = append(keys, schema.Key{Int: n})
		}
	}
	return keys
}

func syncBansCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync PLACE [COLLECTION...]",
		Short: "Exchange bans with a directory or an s3:// URL, such as the place of your backups",
		Long: "Give the place the cluster's bans and lifts, and the cluster those of the place, and delete the rows that are\n" +
			"then banned. Run it in each cluster against one place. Collections are matched by name, and the default is all.",
		Args: cobra.MinimumNArgs(1),
	}
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		ctx, names := cmd.Context(), args[1:]
		place, err := blob.OpenPlace(args[0])
		if err != nil {
			return err
		}
		if len(names) == 0 {
			ours, oursErr := gateway.BanNames(ctx)
			theirs, theirsErr := ban.Names(ctx, place)
			if err := errors.Join(oursErr, theirsErr); err != nil {
				return err
			}
			names = slices.Compact(slices.Sorted(slices.Values(append(ours, theirs...))))
		}
		var failures []error
		for _, name := range names {
			sent, sendErr := gateway.SaveBans(ctx, name, place)
			received, receiveErr := gateway.ImportBindingBans(ctx, name, ban.NewLedger(place, name).Source(), 0)
			if err := errors.Join(sendErr, receiveErr, gateway.CheckImportedBans(ctx, name, received)); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, err))
			} else {
				say(cmd, "%s: sent %d bans and lifts, and received %d.", name, sent, received)
			}
		}
		return errors.Join(failures...)
	})
	return cmd
}

func copyBansCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "copy FROM TO",
		Short: "Give one collection the bans and lifts of another, and delete the rows that are then banned",
		Args:  cobra.ExactArgs(2),
	}
	atGateway(cmd, func(gateway admin.Client, args []string) error {
		names, err := gateway.BanNames(cmd.Context())
		if err != nil {
			return err
		}
		for _, name := range args {
			if !slices.Contains(names, name) {
				return fmt.Errorf("there is no collection %q, and no bans under that name", name)
			}
		}
		from, err := gateway.KeyType(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		copied, err := gateway.ImportBindingBans(cmd.Context(), args[1], gateway.BansOf(args[0]), from)
		if err == nil {
			say(cmd, "Copied %d bans and lifts.", copied)
			err = gateway.CheckBans(cmd.Context(), args[0])
		}
		return err
	})
	return cmd
}
