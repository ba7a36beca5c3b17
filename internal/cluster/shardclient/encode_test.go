package shardclient

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// setScalars gives a value to every number and flag in v.
func setScalars(v reflect.Value, n *int) {
	*n++
	switch {
	case !v.CanSet():
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			setScalars(v.Field(i), n)
		}
	case v.Kind() == reflect.Array:
		setScalars(v.Index(0), n)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(*n))
	case v.CanUint():
		v.SetUint(uint64(*n))
	}
}

// A field of Write that is not encoded would be lost on a gateway that has no replica.
func TestEveryFieldOfAWriteIsForwarded(t *testing.T) {
	var sent, got Forwarded
	setScalars(reflect.ValueOf(&sent).Elem(), new(int))
	sent.Retry.CheckFirst = false // The gateway acts on that itself.
	sent.Parts, sent.Expiries = []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}, []hlc.Timestamp{5}
	sent.Bans = [][]ban.Record{(&ban.Order{}).Records(sent.Parts[0].Deletes)}
	sent.Edits, sent.Audit = []*protocol.Edit{nil}, "delete"
	write := reflect.ValueOf(sent.Write)
	for i := range write.NumField() {
		if write.Field(i).IsZero() {
			t.Errorf("give %s a value in this test", write.Type().Field(i).Name)
		}
	}
	if err := codec.Unmarshal(codec.Marshal(&sent), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent\n%+v\nand got\n%+v, %v", sent, got, err)
	}
}

func TestErrorsKeepTheirIdentityWhenForwarded(t *testing.T) {
	declared := 0
	files, _ := filepath.Glob("*.go")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		declared += len(regexp.MustCompile(`(?m)^var Err[A-Z]`).FindAll(text, -1))
	}
	if declared != len(sentinels) {
		t.Errorf("the package exports %d errors, and sentinels lists %d", declared, len(sentinels))
	}
	banned := new(Call).noteBanned(0, []schema.Key{{Str: "a"}})
	doubted := &Forwarding{doubts: 1}
	for _, sent := range []error{&StaleError{[]int{2}}, banned, doubted.GiveUp(banned), ErrDropped, doubted.GiveUp(ErrDropped), doubted.GiveUp(ErrClosed), new(link).errSuperseded(ErrTwins)} {
		var got Outcome
		if err := codec.Unmarshal(codec.Marshal(&Outcome{Err: sent}), &got); err != nil || got.Err.Error() != sent.Error() {
			t.Fatalf("%v became %v, %v", sent, got.Err, err)
		}
		for _, target := range append([]error{failure.Unknown, failure.Unavailable, failure.Invalid}, sentinels...) {
			if errors.Is(got.Err, target) != errors.Is(sent, target) {
				t.Errorf("%q: whether it matches %q has changed", sent, target)
			}
		}
		stale, _ := errors.AsType[*StaleError](sent)
		if after, _ := errors.AsType[*StaleError](got.Err); !reflect.DeepEqual(stale, after) {
			t.Errorf("the stale shards %v became %v", stale, after)
		}
		before, _ := errors.AsType[*BannedError](sent)
		if after, _ := errors.AsType[*BannedError](got.Err); !reflect.DeepEqual(before, after) {
			t.Errorf("the banned keys %v became %v", before, after)
		}
	}
}
