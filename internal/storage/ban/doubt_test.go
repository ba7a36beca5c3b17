package ban

import (
	"errors"
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func bansAt(at hlc.Timestamp, keys ...int64) (records []Record) {
	order := Order{ID: ID(at), Note: Note{Time: at}}
	for _, key := range keys {
		records = append(records, order.Records([]schema.Key{{Int: key}})...)
	}
	return records
}

// Bug 1302.
func TestOnlyTheLostRecordsMakeUpForALoss(t *testing.T) {
	lost, older, newer := bansAt(20, 1, 2), bansAt(10, 3, 4, 5), bansAt(30, 6, 7, 8)
	for name, c := range map[string]struct {
		added         [][]Record
		uncheckable   bool // the tally is an earlier release's
		whole, before bool // before: the records are added before the loss
	}{
		"older bans":                     {added: [][]Record{older}},
		"newer bans":                     {added: [][]Record{newer}},
		"some of the lost, and others":   {added: [][]Record{lost[:1], newer}},
		"the lost, in parts":             {added: [][]Record{lost[:1], lost[1:]}, whole: true},
		"newer bans, and then the lost":  {added: [][]Record{newer, lost}, whole: true},
		"the lost, and then older bans":  {added: [][]Record{lost, older}, whole: true},
		"the lost, with no checksum":     {added: [][]Record{lost}, uncheckable: true},
		"bans that came before the loss": {added: [][]Record{older}, before: true},
	} {
		for _, elsewhere := range []bool{false, true} {
			if elsewhere && (c.before || name == "the lost, and then older bans") {
				continue // The first is no case, and in the second nothing has settled the doubt in between.
			}
			t.Run(fmt.Sprintf("%s, elsewhere=%v", name, elsewhere), func(t *testing.T) {
				ctx, store := t.Context(), blob.NewMemory()
				check := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatal(err)
					}
				}
				l, target := NewLedger(store, "c"), NewLedger(store, "c")
				if elsewhere {
					target = NewLedger(store, "imports")
				}
				check(l.Add(ctx, lost))
				files, err := store.List(ctx, Folder)
				check(err)
				if c.uncheckable {
					check(l.putTally(ctx, "", All, len(lost), []byte{fileVersion}))
				} else {
					check(l.Tally(ctx, All, len(lost), ChecksumOf(lost...)))
				}
				if !c.before {
					check(blob.DeleteAll(ctx, store, files))
				}
				for _, records := range c.added {
					check(target.AddAndCompact(ctx, records))
				}
				if c.before {
					check(blob.DeleteAll(ctx, store, files))
				}
				err = l.CheckAbandoned(ctx, Concat(l.Source(), target.Source()))
				if c.whole != (err == nil) || !c.whole && !errors.Is(err, ErrLost) {
					t.Errorf("the check gives %v", err)
				}
			})
		}
	}
}
