package paging

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// An entry lasts for one generation at least, and for two at most.
	generationBytes = 16 << 20
	generationTime  = 5 * time.Minute
	entryBytes      = 128 // beside its value
)

type memoryKey = [sha256.Size]byte

// Memory is what a gateway remembers of the pages that it has served, for clients that send
// too little back. It is bounded, and safe for concurrent use. The zero value is empty.
type Memory struct {
	mu           sync.Mutex // guards the rest
	newer, older map[memoryKey][]byte
	bytes        int       // in newer
	began        time.Time // when newer was empty
}

func (m *Memory) get(key memoryKey) ([]byte, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.expire()
	value, known := m.newer[key]
	if !known {
		value, known = m.older[key]
	}
	return value, known
}

func (m *Memory) put(key memoryKey, value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.expire()
	m.bytes += entryBytes + cap(value) - cap(m.newer[key])
	m.newer[key] = value
}

func (m *Memory) getKeys(key memoryKey) []schema.Key {
	encoded, _ := m.get(key)
	if encoded == nil {
		return nil
	}
	return schema.DecodeKeys(codec.NewReader(encoded))
}

// putKeys remembers some keys, or none if they are too long.
func (m *Memory) putKeys(key memoryKey, keys []schema.Key) {
	size := 0
	for _, key := range keys {
		size += len(key.Str)
	}
	var w codec.Writer
	if size <= generationBytes/4 {
		schema.EncodeKeys(&w, keys)
	}
	m.put(key, w.Buf)
}

func (m *Memory) expire() {
	age := time.Since(m.began)
	if age > 2*generationTime {
		m.newer = nil
	}
	if age > generationTime || m.bytes > generationBytes {
		m.newer, m.older, m.bytes, m.began = map[memoryKey][]byte{}, m.newer, 0, time.Now()
	}
}

// RetainedPage returns the page at an offset, given an exact search's hits up to that page's end. The name
// tells it from other searches with the same query. If the earlier pages were served from here, the
// page has the best rows that they did not show, so that writes in between neither repeat a row nor skip one.
func (m *Memory) RetainedPage(name []byte, q *read.Request, hits []read.Hit, offset, size int) []read.Hit {
	query := codec.FloatBytes(q.Vector)
	if q.Page != nil && q.Page.Like != nil {
		query = codec.Marshal(q.Page.Like)
	}
	if q.Field != nil {
		query = slices.Concat(query, codec.Marshal(q.Field))
	}
	key := sha256.Sum256(slices.Concat(name, query))
	shown := m.getKeys(key)
	shown = shown[:min(len(shown), offset)]
	hits = without(hits, shown)
	unseen := offset - len(shown) // rows of pages that were not asked for here
	page := hits[min(unseen, len(hits)):min(unseen+size, len(hits))]
	if unseen == 0 {
		m.putKeys(key, append(shown, keysOf(page)...))
	}
	return page
}
