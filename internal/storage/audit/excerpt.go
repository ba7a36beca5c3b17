package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	excerptVersion = 1
	// excerptBytes ends an excerpt, and exportBytes bounds the files that are being read for the next.
	excerptBytes, exportBytes = 16 << 20, 64 << 20
)

var clusterID = regexp.MustCompile(`^[\w-]{1,64}$`)

// Excerpt is some of one collection's records, as a backup holds them.
type Excerpt struct {
	// Of always has its Cluster. Its Through is zero in all but the collection's last excerpt.
	Of Holder
	// Created tells the collection from another with its ID, in a store that was rolled back. It is zero if it is not known.
	Created hlc.Timestamp
	// Exported is when the excerpt was made.
	Exported hlc.Timestamp
	// Events are the actions on it.
	Events []Event

	files []excerptFile
}

// excerptFile is a file of the log. Its stream lacks the collection's folder.
type excerptFile struct {
	file
	kind string
	data []byte
}

// Marshal returns e as a file, which has no checksum of its own.
func (e *Excerpt) Marshal() ([]byte, error) {
	head, err := json.Marshal(e)
	w := codec.Writer{}
	w.Byte(excerptVersion)
	w.Text(string(head))
	w.Count(len(e.files))
	for _, f := range e.files {
		w.Text(f.kind)
		w.Text(f.stream)
		for _, n := range []uint64{uint64(f.tier), uint64(f.after), uint64(f.through), uint64(f.indexBytes), f.indexSum} {
			w.Uint(n)
		}
		w.Text(string(f.data))
	}
	return w.Buf, err
}

// UnmarshalExcerpt is the reverse of Marshal. It checks every file.
func UnmarshalExcerpt(data []byte) (*Excerpt, error) {
	r, e := codec.NewReader(data), &Excerpt{}
	if v := r.Byte(); v != excerptVersion {
		return nil, failure.Invalid.Errorf("the excerpt of the audit log has version %d, and this program reads only %d", v, excerptVersion)
	}
	err := json.Unmarshal([]byte(r.Text()), e)
	for range r.Count(8) {
		f := excerptFile{kind: r.Text()}
		f.stream, f.tier = r.Text(), int(r.Uint())
		f.after, f.through, f.indexBytes, f.indexSum = hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint()), int(r.Uint()), r.Uint()
		f.data = []byte(r.Text())
		f.size = int64(len(f.data))
		e.files = append(e.files, f)
	}
	if err != nil || r.Finish() != nil || !clusterID.MatchString(e.Of.Cluster) || e.Of.Shards <= 0 || slices.ContainsFunc(e.files, excerptFile.isDamaged) {
		return nil, failure.Invalid.Errorf("the excerpt of the audit log is damaged")
	}
	return e, nil
}

var shardStream = regexp.MustCompile(`^\d+-of-\d+/$`)

func (f excerptFile) isDamaged() bool {
	knownStream := f.kind == erasuresKind && f.stream == "" || f.kind == deletesKind && shardStream.MatchString(f.stream)
	if !knownStream || f.tier < 0 || f.tier >= tiers || f.indexBytes <= 0 {
		return true
	}
	_, err := f.decode(nil, f.data)
	return err != nil
}

// Export sends the records of one of the log's collections, in excerpts that have head's fields. The last also
// has its Events and its Through, raised to cover the records. Export names the damaged files, which it leaves out.
func (l Log) Export(ctx context.Context, c Collection, head Excerpt, send func(*Excerpt) error) (damaged []string, _ error) {
	var mu sync.Mutex // guards next, size and newest
	next, size, newest := Excerpt{Of: Holder{Collection: head.Of.Collection}, Created: head.Created}, 0, hlc.Timestamp(0)
	add := func(f excerptFile) error {
		mu.Lock()
		defer mu.Unlock()
		next.files, size, newest = append(next.files, f), size+len(f.data), max(newest, f.through)
		if size < excerptBytes {
			return nil
		}
		err := send(&next)
		next.files, size = nil, 0
		return err
	}
	room := semaphore.NewWeighted(exportBytes)
	for _, kind := range []string{erasuresKind, deletesKind} {
		_, lost, err := l.gather(ctx, c.folder(kind), 0, func(ctx context.Context, f file) ([]record, error) {
			if err := room.Acquire(ctx, min(f.size, exportBytes)); err != nil {
				return nil, err
			}
			defer room.Release(min(f.size, exportBytes))
			data, err := l.Store.Get(ctx, f.object())
			if err == nil {
				_, err = f.decode(nil, data)
			}
			if err != nil {
				return nil, err
			}
			f.stream = strings.TrimPrefix(f.stream, c.folder(kind))
			return nil, add(excerptFile{f, kind, data})
		})
		if err != nil {
			return nil, err
		}
		damaged = append(damaged, lost...)
	}
	head.files = next.files
	if head.Of.Through == hlc.Max {
		head.Of.Through = max(head.Exported, newest)
	}
	return damaged, send(&head)
}

// Import adds an excerpt's records to the log as those of a collection, which a look-up by a name finds
// once the last excerpt is in. It may be repeated.
func (l Log) Import(ctx context.Context, e *Excerpt, as Holder, name string) error {
	puts, putting := newRequests(ctx)
	for _, f := range e.files {
		f.stream = as.folder(f.kind) + f.stream
		puts.Go(func() error {
			err := l.Store.Put(putting, f.object(), f.data)
			if err != nil && !errors.Is(err, blob.ErrExists) {
				return fmt.Errorf("adding to the audit log: %w", err)
			}
			return nil
		})
	}
	if err := puts.Wait(); err != nil || e.Of.Through == 0 {
		return err
	}
	events := slices.Clone(e.Events)
	for i := range events {
		events[i].Cluster = as.Cluster
	}
	if len(events) > 0 {
		if err := l.addEvents(ctx, actionStream, events...); err != nil {
			return err
		}
	}
	return l.addHolder(ctx, name, as)
}
