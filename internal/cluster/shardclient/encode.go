package shardclient

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// Encode implements codec.Encoder.
func (f *Forwarded) Encode(w *codec.Writer) {
	w.Uint64(uint64(f.Holder))
	for _, d := range f.durations() {
		w.Int(int64(*d))
	}
	w.Bool(f.Confirm)
	w.Byte(byte(f.BanMode))
	w.Bool(f.Bans != nil)
	w.Bool(f.Edits != nil)
	encodeRetry(w, &f.Retry)
	f.Condition.Encode(w)
	encodeNumbers(w, f.Expiries)
	for i := range f.Parts {
		if f.Bans != nil {
			ban.Encode(w, f.Bans[i])
		}
		if f.Edits != nil {
			f.Edits[i].Encode(w)
		}
		keysOnly := f.Retry.DryRun && !f.isTakedown(i)
		w.Bool(keysOnly)
		if keysOnly {
			schema.EncodeKeys(w, f.Parts[i].Rows.Keys)
		} else {
			f.Parts[i].Encode(w)
		}
	}
	if f.Audit != "" {
		w.Extension(forwardedAudit, func() { w.Text(string(f.Audit)) })
	}
}

// forwardedAudit is an extension of a Forwarded, which must therefore end its message.
const forwardedAudit = codec.Tag(1) | codec.Required

// Decode implements codec.Decoder.
func (f *Forwarded) Decode(r *codec.Reader) {
	*f = Forwarded{Holder: protocol.Holder(r.Uint64())}
	for _, d := range f.durations() {
		*d = time.Duration(r.Int())
	}
	f.Confirm, f.BanMode = r.Bool(), protocol.BanMode(r.Byte())
	hasBans, hasEdits := r.Bool(), r.Bool()
	decodeRetry(r, &f.Retry)
	f.Condition.Decode(r)
	f.Expiries = decodeNumbers[hlc.Timestamp](r)
	f.Parts = make([]schema.Write, len(f.Expiries))
	for i := range f.Parts {
		if hasBans {
			f.Bans = append(f.Bans, ban.Decode(r))
		}
		if hasEdits {
			f.Edits = append(f.Edits, protocol.DecodeEdit(r))
		}
		if keysOnly := r.Bool(); keysOnly {
			keys := schema.DecodeKeys(r)
			f.Parts[i].Rows = schema.Rows{Keys: keys, Attrs: make([][]byte, len(keys))}
		} else {
			f.Parts[i].Decode(r)
		}
	}
	r.TrailingExtensions(func(tag codec.Tag) bool {
		if tag != forwardedAudit {
			return false
		}
		f.Audit = audit.Cause(r.Text())
		return true
	})
}

func (f *Forwarded) durations() [5]*time.Duration {
	return [...]*time.Duration{&f.Started, &f.Reading, &f.Age, &f.ResentAge, &f.SentAge}
}

func encodeRetry(w *codec.Writer, x *Retry) {
	w.Raw(x.ID[:])
	w.Raw(x.Name[:])
	w.Uint(uint64(x.Expiry))
	w.Uint(uint64(x.Sent))
	guard := protocol.Guard{Fingerprint: x.Fingerprint, GuardFlags: x.GuardFlags}
	guard.Encode(w)
}

func decodeRetry(r *codec.Reader, x *Retry) {
	copy(x.ID[:], r.Take(len(x.ID)))
	copy(x.Name[:], r.Take(len(x.Name)))
	x.Expiry, x.Sent = hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint())
	var guard protocol.Guard
	guard.Decode(r)
	x.Fingerprint, x.GuardFlags = guard.Fingerprint, guard.GuardFlags
}

// Encode implements codec.Encoder.
func (o *Outcome) Encode(w *codec.Writer) {
	encodeNumbers(w, o.Times)
	encodeNumbers(w, o.LogEpochs)
	schema.EncodeKeys(w, o.Skipped)
	EncodeError(w, o.Err)
	o.Status.Encode(w)
}

// Decode implements codec.Decoder.
func (o *Outcome) Decode(r *codec.Reader) {
	*o = Outcome{Times: decodeNumbers[hlc.Timestamp](r), LogEpochs: decodeNumbers[uint64](r), Skipped: schema.DecodeKeys(r), Err: DecodeError(r)}
	o.Status.Decode(r)
}

// sentinels are the errors that callers match. Their positions are sent, so add new ones at the end.
var sentinels = []error{ErrSuperseded, ErrTwins, ErrBanned, ErrDropped, ErrClosed, ErrResend, ErrTicket, ErrRedefined, ErrNothingReplicated, ErrStalled, ErrCopied}

// EncodeError writes an error, which may be nil, with its text, its code and whichever of this package's errors it matches.
func EncodeError(w *codec.Writer, err error) {
	w.Bool(err != nil)
	if err == nil {
		return
	}
	w.Byte(byte(failure.CodeOf(err)))
	w.Byte(byte(failure.ReasonOf(err)))
	w.Text(err.Error())
	var matches uint64
	for i, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			matches |= 1 << i
		}
	}
	w.Uint(matches)
	banned := &BannedError{}
	errors.As(err, &banned)
	schema.EncodeKeys(w, banned.Keys)
	stale := &StaleError{}
	errors.As(err, &stale)
	encodeNumbers(w, stale.Shards)
}

// DecodeError reads what EncodeError wrote.
func DecodeError(r *codec.Reader) error {
	if !r.Bool() {
		return nil
	}
	code, reason := failure.Code(r.Byte()), failure.Reason(r.Byte())
	return &decodedError{code.WithReason(reason, r.Text()), r.Uint(), BannedError{Keys: schema.DecodeKeys(r)}, decodeNumbers[int](r)}
}

type decodedError struct {
	error
	matches uint64 // a bit for each of sentinels
	banned  BannedError
	stale   []int
}

func (e *decodedError) Unwrap() []error {
	switch {
	case len(e.banned.Keys) > 0:
		return []error{e.error, &e.banned}
	case len(e.stale) > 0:
		return []error{e.error, &StaleError{e.stale}}
	}
	return []error{e.error}
}

func (e *decodedError) Is(target error) bool {
	i := slices.Index(sentinels, target)
	return i >= 0 && e.matches&(1<<i) != 0
}

func encodeNumbers[T ~uint64 | int](w *codec.Writer, numbers []T) {
	w.Count(len(numbers))
	for _, n := range numbers {
		w.Uint(uint64(n))
	}
}

func decodeNumbers[T ~uint64 | int](r *codec.Reader) []T {
	numbers := make([]T, r.Count(1))
	for i := range numbers {
		numbers[i] = T(r.Uint())
	}
	return numbers
}
