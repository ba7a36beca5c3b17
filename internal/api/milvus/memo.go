package milvus

import "sync"

// memoSize is far more than the collections, or the sets of search parameters,
// that are in use at once.
const memoSize = 1024

// memo remembers the results of a pure function, and forgets them all when full.
type memo[K comparable, V any] struct {
	mu     sync.RWMutex // guards values
	values map[K]V
}

func (m *memo[K, V]) get(key K, compute func(K) (V, error)) (V, error) {
	m.mu.RLock()
	value, ok := m.values[key]
	m.mu.RUnlock()
	if ok {
		return value, nil
	}
	value, err := compute(key)
	if err != nil {
		return value, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.values == nil || len(m.values) == memoSize {
		m.values = make(map[K]V)
	}
	m.values[key] = value
	return value, nil
}
